package client

import (
	"sync/atomic"
	"time"
)

const (
	// StallTime is the age at which an unanswered call counts as stalled.
	StallTime = time.Second
	// minTimeout is what a call gets while a system call is already overdue. A
	// server that answers within it is slow, and not unreachable.
	minTimeout = deadlineMargin + time.Second
)

// systemCallLimit bounds system calls, each of which may make several calls and
// wait in the kernel for those of others. While the oldest lasts, every call
// times out CallTimeout after that one's start.
type systemCallLimit struct {
	oldestStart atomic.Pointer[time.Time]
	// Client.mu guards these.
	stalledCount int
	hasStalled   bool // a stalled call has ended since TakeStall
}

// SetOldestStart gives the start of the oldest system call that is waiting for
// this volume, or nil if none is known.
func (c *Client) SetOldestStart(start *time.Time) { c.outage.limit.oldestStart.Store(start) }

// TakeStall reports whether a call has been stalled since the previous TakeStall.
func (c *Client) TakeStall() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	limit := &c.outage.limit
	hasStalled := limit.hasStalled || limit.stalledCount > 0
	limit.hasStalled = false
	return hasStalled
}

// callTimeout follows one call's expiry, which moves only later, because the
// server may start a mutation until the deadline that was sent with it.
type callTimeout struct {
	expired chan struct{}

	client  *Client
	pending *call
	timer   *time.Timer
	// ownExpiry is the expiry if no system call is older than the call.
	ownExpiry time.Time
	state     atomic.Int32
}

const (
	timeoutRunning = iota
	timeoutStalled
	timeoutStopped
)

// startTimeout may shorten pending.expiry. The caller must stop the result.
func (c *Client) startTimeout(pending *call) *callTimeout {
	t := &callTimeout{client: c, pending: pending, ownExpiry: pending.expiry}
	if c.outage.limit.oldestStart.Load() != nil {
		pending.expiry = time.Now().Add(min(minTimeout, time.Until(t.ownExpiry)))
		t.extend()
	}
	return t
}

// getExpired returns a channel that is closed at the expiry. Only a call that
// sleeps needs the timer, whose start can wake an idle thread.
func (t *callTimeout) getExpired() <-chan struct{} {
	if t.timer == nil {
		t.expired = make(chan struct{})
		t.timer = time.AfterFunc(StallTime, t.check)
	}
	return t.expired
}

func (t *callTimeout) extend() {
	limit := t.ownExpiry
	if start := t.client.outage.limit.oldestStart.Load(); start != nil && start.Add(CallTimeout).Before(limit) {
		limit = start.Add(CallTimeout)
	}
	if limit.After(t.pending.expiry) {
		t.pending.expiry = limit
	}
}

func (t *callTimeout) check() {
	t.client.mu.Lock()
	defer t.client.mu.Unlock()
	if t.state.CompareAndSwap(timeoutRunning, timeoutStalled) {
		t.client.outage.limit.stalledCount++
	} else if t.state.Load() == timeoutStopped {
		return
	}
	t.extend()
	switch remaining := time.Until(t.pending.expiry); {
	case remaining <= 0:
		close(t.expired)
	case t.pending.expiry.Before(t.ownExpiry): // The oldest system call may end meanwhile.
		time.AfterFunc(min(remaining, deadlineMargin/2), t.check)
	default:
		time.AfterFunc(remaining, t.check)
	}
}

func (t *callTimeout) stop() {
	if t.timer == nil {
		return
	}
	if t.timer.Stop(); t.state.Swap(timeoutStopped) == timeoutStalled {
		t.client.mu.Lock()
		defer t.client.mu.Unlock()
		t.client.outage.limit.stalledCount--
		t.client.outage.limit.hasStalled = true
	}
}
