package client

import (
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	maxProbeDuration = 250 * time.Millisecond
	// probePauseFactor limits probes to a fifth of the time.
	probePauseFactor = 4
)

// outage lasts while any abandoned call is unanswered, which covers a hung disk behind
// a live connection too. Meanwhile a call that has no time left fails at once: the kernel queues
// callers behind inode locks, so even expiry.MinTimeout for each in turn would add up to minutes.
type outage struct {
	abandoned map[*call]slog.Attr // the descriptions of those calls
	changed   chan struct{}       // closed when it ends or a dial fails; nil if no probe waits
	nextProbe time.Time
	// hasAbandonedMove: no reply has arrived since a rename or rmdir was abandoned.
	hasAbandonedMove bool
	ignoresNotices   bool                 // see endQueueProgress
	barrier          atomic.Pointer[call] // the ping that follows the latest resent call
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
	return len(c.outage.abandoned) > 0 && !c.IsHard()
}

// isAvailable reports whether a new call may start. Of those that have no time
// left, one at a time briefly waits for an immediate attempt to reconnect, so that
// the first call after the server's return succeeds.
func (c *Client) isAvailable(timeout *expiry.Timeout) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.outage.abandoned) == 0 || timeout.HasTimeLeftLocked() {
		return true
	}
	start := time.Now()
	if c.outage.changed == nil {
		if start.Before(c.outage.nextProbe) {
			return false
		}
		c.outage.changed = make(chan struct{})
		signalchan.Trigger(c.dialTrigger)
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
	timeout.RestartMinTimeoutLocked()
	return len(c.outage.abandoned) == 0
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
	case pending.timeout.IsCanceled:
		if pending.isExcused = true; pending.sentAt.IsZero() {
			c.finishLocked(pending, nil, unix.EINTR)
			return true
		}
	case pending.isBound && !c.timeouts.IsServerSilentLocked(): // a wait for another client says nothing about a server that is still heard
		pending.isExcused = true
		c.logger.Error("call timed out while it waited for another client", c.log.DescribeCall(&pending.request),
			"remedy", "find the silent client with `nelfs status`")
	default:
		c.outage.hasAbandonedMove = c.outage.hasAbandonedMove || mayMoveDirectory(&pending.request) && !pending.sentAt.IsZero()
		c.outage.abandoned[pending] = c.log.LogAbandoned(&pending.request)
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
	description := c.outage.abandoned[pending]
	if delete(c.outage.abandoned, pending); len(c.outage.abandoned) == 0 {
		c.outage.notifyProbe()
		c.refreshDirectoriesLocked() // an abandoned call, or a recall whose refresh has failed, may have moved one
	}
	if pending.request.Op.IsMutation() {
		c.log.LogOutcome(description, pending.reply)
	}
}
