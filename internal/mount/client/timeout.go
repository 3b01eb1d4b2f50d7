package client

import (
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// CallTimeout is how long a call waits for a server that makes no progress.
const CallTimeout = expiry.CallTimeout

// CallInspector is a Kernel that knows when its threads' system calls began.
type CallInspector interface {
	// FindCallStart returns false unless a stall may have delayed the thread's call. It
	// runs under the Client's lock, so it must not block or use the Client.
	FindCallStart(threadID uint32) (start time.Time, isKnown bool)
}

// isRepeated reports whether the sender of request repeats it after a timeout, on a hard mount too.
func isRepeated(request *protocol.Request) bool {
	return request.IsRepeated() || writeback.IsWriteback(request)
}

// GetTimeouts returns the tracker of the calls' timeouts.
func (c *Client) GetTimeouts() *expiry.Tracker { return c.timeouts }

// HasWaitExpired is expiry.Tracker.HasWaitExpired.
func (c *Client) HasWaitExpired(start time.Time, timeout time.Duration) bool {
	return c.timeouts.HasWaitExpired(start, timeout)
}

// startTimeout returns a timeout for pending, which the caller must stop.
func (c *Client) startTimeout(pending *call, start expiry.Start) *expiry.Timeout {
	pending.timeout = c.timeouts.StartTimeout(pending, &pending.request, start, !isRepeated(&pending.request))
	return pending.timeout
}

// MayHaveEffectLocked implements expiry.Call.
func (c *call) MayHaveEffectLocked() bool {
	return c.request.Op.IsMutation() && !c.sentAt.IsZero() && !c.isBound
}

// getCommonDeadlineLocked returns a deadline that is valid for every unanswered mutation, or zero.
func (c *Client) getCommonDeadlineLocked(connection *connection) time.Duration {
	var earliest *call
	for _, pending := range c.calls {
		if !pending.request.Op.IsMutation() || pending.isBound { // a detached one is never executed
			continue
		}
		if pending.isAbandoned {
			return 0
		}
		if earliest == nil || pending.timeout.UpdateExpiryLocked().Before(earliest.timeout.UpdateExpiryLocked()) {
			earliest = pending
		}
	}
	if earliest == nil {
		return 0
	}
	return connection.getDeadlineLocked(earliest)
}

// resendLateLocked repeats a mutation that the server read only after its
// deadline. New calls wait until the server has read it, or else a full queue
// could make it late every time.
func (c *Client) resendLateLocked(pending *call) {
	c.resendLocked(pending)
	c.delayNewCallsLocked()
}

// resendLocked sends an answered call again, with a new tag.
func (c *Client) resendLocked(pending *call) {
	delete(c.calls, pending.request.Tag)
	c.registerLocked(pending)
	c.connection.enqueueLocked(pending)
	go c.connection.stream.Flush()
}

// delayNewCallsLocked makes new calls wait until the server has read the requests that were sent.
func (c *Client) delayNewCallsLocked() {
	c.outage.barrier.Store(c.startBoundCallLocked(c.connection, &protocol.Request{Op: protocol.OpPing}))
}

// waitForResentCalls returns false if timeout expires first.
func (c *Client) waitForResentCalls(timeout *expiry.Timeout) bool {
	for ping := c.outage.barrier.Load(); ping != nil && !signalchan.IsClosed(ping.done); ping = c.outage.barrier.Load() {
		if !timeout.WaitFor(ping.done) {
			return false
		}
	}
	return true
}
