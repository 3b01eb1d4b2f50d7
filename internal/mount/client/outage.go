package client

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	maxProbeDuration = 250 * time.Millisecond
	// probePauseFactor limits probes to a fifth of the time.
	probePauseFactor = 4
)

// outage lasts while any abandoned call is unanswered, which covers a hung disk behind
// a live connection too. Meanwhile a call that has no time left fails at once: the kernel queues
// callers behind inode locks, so even minTimeout for each in turn would add up to minutes.
type outage struct {
	abandonedCount int
	changed        chan struct{} // closed when it ends or a dial fails; nil if no probe waits
	nextProbe      time.Time
	// hasAbandonedMove: no reply has arrived since a rename or rmdir was abandoned.
	hasAbandonedMove bool
	ignoresNotices   bool // see endQueueProgress
	limit            systemCallLimit
	kills            killWatch
	progress         atomic.Pointer[Progress] // written under Client.mu
	barrier          atomic.Pointer[call]     // the ping that follows the latest resent call
}

func (o *outage) notifyProbe() {
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// IsInOutage reports whether a call has timed out and is still unanswered. It is false on a hard mount.
func (c *Client) IsInOutage() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.outage.abandonedCount > 0 && !c.IsHard()
}

// isServerSilentLocked has meaning only while a call is unanswered, since an idle connection carries few pings.
func (c *Client) isServerSilentLocked() bool { return time.Since(c.lastHeard) > maxFrameGap }

// hasTimeLeftLocked takes minTimeout from a call that starts in an outage, and reports whether it may wait at all.
// A request without a thread belongs to a background task or follows one that has waited, and does not wait for a silent server.
func (t *callTimeout) hasTimeLeftLocked() bool {
	if !t.isHardLocked() && (t.call.request.IsOverdue() || t.threadID == 0 && t.client.isServerSilentLocked()) {
		return false
	}
	now := time.Now()
	t.expiry = now
	return t.updateExpiryLocked().After(now)
}

// isAvailable reports whether a new call may start. Of those that have no time
// left, one at a time briefly waits for an immediate attempt to reconnect, so that
// the first call after the server's return succeeds.
func (c *Client) isAvailable(timeout *callTimeout) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.outage.abandonedCount == 0 || timeout.hasTimeLeftLocked() {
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
	timeout.expiry = time.Now().Add(minTimeout)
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
	case pending.timeout.isCanceled:
		if pending.isExcused = true; pending.sentAt.IsZero() {
			c.finishLocked(pending, nil, unix.EINTR)
			return true
		}
	case pending.isBound && !c.isServerSilentLocked(): // a wait for another client says nothing about a server that is still heard
		pending.isExcused = true
		c.logger.Error("call timed out while it waited for another client", c.describeCallLocked(&pending.request),
			"remedy", "find the silent client with `nelfs status`")
	default:
		c.outage.abandonedCount++
		c.outage.hasAbandonedMove = c.outage.hasAbandonedMove || mayMoveDirectory(&pending.request) && !pending.sentAt.IsZero()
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
