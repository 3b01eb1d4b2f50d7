package client

import (
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	maxProbeDuration = 250 * time.Millisecond
	// probePauseFactor limits probes to a fifth of the time.
	probePauseFactor = 4
)

// outage is the state in which new calls fail at once. The kernel queues
// callers behind inode locks, so if each waited for CallTimeout in turn, the
// later ones would block for minutes. It lasts while any abandoned call is
// unanswered, which covers a hung disk behind a live connection too.
type outage struct {
	abandonedCount int
	changed        chan struct{} // closed when it ends or a dial fails; nil if no probe waits
	nextProbe      time.Time
	lastTimeout    time.Time // when the latest call was abandoned
	ignoresNotices bool      // see endQueueProgress
	limit          systemCallLimit
	progress       atomic.Pointer[Progress] // written under Client.mu
	barrier        atomic.Pointer[call]     // the ping that follows the latest resent call
}

func (o *outage) notifyProbe() {
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// waitUntilAvailable reports whether a new call may start. A server that makes
// progress again may need long to reach the abandoned calls, which fails no other.
func (c *Client) waitUntilAvailable(timeout *callTimeout) bool {
	for !c.isAvailable() {
		if !c.isRecovering() {
			return false
		}
		select {
		case <-time.After(maxProbeDuration):
		case <-timeout.getExpired():
			return false
		}
	}
	return true
}

// isRecovering reports whether the server has made progress recently, and since the latest timeout.
func (c *Client) isRecovering() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	progressTime := c.GetProgress().Time
	return progressTime.After(c.outage.lastTimeout) && time.Since(progressTime) < maxProgressGap && time.Since(c.lastHeard) < maxFrameGap
}

// isAvailable reports whether a new call may start. During an outage, one
// caller at a time briefly waits for an immediate attempt to reconnect, so that
// the first call after the server's return succeeds.
func (c *Client) isAvailable() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.outage.abandonedCount == 0 {
		return true
	}
	start := time.Now()
	if c.outage.changed == nil {
		if start.Before(c.outage.nextProbe) {
			return false
		}
		c.outage.changed = make(chan struct{})
		trigger(c.dialTrigger)
	}
	changed := c.outage.changed
	c.mu.Unlock()
	select {
	case <-changed:
	case <-time.After(maxProbeDuration):
	}
	c.mu.Lock()
	if c.outage.changed == changed {
		c.outage.notifyProbe()
	}
	c.outage.nextProbe = time.Now().Add(probePauseFactor * time.Since(start))
	return c.outage.abandonedCount == 0
}

// abandonCall starts an outage, unless the call is excused. It returns false if the call had just finished.
func (c *Client) abandonCall(pending *call) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.calls[pending.request.Tag] != pending {
		return false
	}
	pending.isAbandoned = true
	switch {
	case pending.timeout.isKilled:
		pending.isExcused = true
	case pending.isBound && time.Since(c.lastHeard) < maxFrameGap: // a wait for another client says nothing about a server that is still heard
		pending.isExcused = true
		c.logger.Error("call timed out while it waited for another client", c.describeCallLocked(&pending.request),
			"remedy", "find the silent client with `nelfs status`")
	default:
		c.outage.abandonedCount++
		c.outage.lastTimeout = time.Now()
		c.logAbandonedLocked(pending)
	}
	// Keep only what a retransmission needs, in memory that the caller does not own.
	pending.copyDeferrableDataLocked()
	request := &pending.request
	request.Caller.Groups = slices.Clone(request.Caller.Groups)
	request.Destination, request.Lock = nil, nil
	if request.Flags&protocol.FlagDeferrable == 0 { // otherwise they are copies, and may have to be retained
		request.Change, request.Data = nil, nil
	}
	if request.Handle != nil {
		handle := *request.Handle
		handle.Opener.Groups = slices.Clone(handle.Opener.Groups)
		request.Handle = &handle
	}
	return true
}

func (c *Client) settleAbandonedLocked(pending *call) {
	if c.outage.abandonedCount--; c.outage.abandonedCount == 0 {
		c.outage.notifyProbe()
		c.refreshDirectoriesLocked() // an abandoned call, or a recall whose refresh has failed, may have moved one
	}
	c.logOutcomeLocked(pending)
}
