package client

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/mount/caller"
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

// callStart is when a call began, and the server's progress until then.
type callStart struct {
	time     time.Time
	progress *Progress
}

func (c *Client) newCallStart() callStart { return callStart{time.Now(), c.GetProgress()} }

// callTimeout follows one call's expiry, which moves only later, because the
// server may start a mutation until the deadline that was sent for it.
type callTimeout struct {
	expired chan struct{}

	client *Client
	start  callStart
	timer  *time.Timer
	state  atomic.Int32
	// waitingThread, if not zero, ends the call by being killed. It is set before the timer starts.
	waitingThread uint32
	// Client.mu guards these once the call or the timer has started.
	expiry     time.Time
	hasExpired bool
	isKilled   bool // it has expired early, since waitingThread was killed
	isDetached bool // the call waits for another client
}

const (
	timeoutRunning = iota
	timeoutStalled
	timeoutStopped
)

// startTimeout returns a timeout that the caller must stop.
func (c *Client) startTimeout(start callStart) *callTimeout {
	t := &callTimeout{client: c, start: start}
	t.expiry = t.getOwnExpiry()
	if c.outage.limit.oldestStart.Load() != nil {
		t.expiry = time.Now().Add(min(minTimeout, time.Until(t.expiry)))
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

// getOwnExpiry returns the expiry if no system call is older than the call.
func (t *callTimeout) getOwnExpiry() time.Time {
	return t.client.GetProgress().PostponeStart(t.start.time, t.start.progress).Add(CallTimeout)
}

// updateExpiryLocked returns the expiry, which is final once the caller has been woken.
func (t *callTimeout) updateExpiryLocked() time.Time {
	limit := t.getOwnExpiry()
	if start := t.client.outage.limit.oldestStart.Load(); start != nil && start.Add(CallTimeout).Before(limit) {
		limit = start.Add(CallTimeout)
	}
	if limit.After(t.expiry) && !t.hasExpired {
		t.expiry = limit
	}
	return t.expiry
}

func (t *callTimeout) check() {
	isKilled := t.waitingThread != 0 && t.state.Load() != timeoutStopped && caller.IsKilled(t.waitingThread)
	t.client.mu.Lock()
	defer t.client.mu.Unlock()
	// A wait for another client is no stall, which would make the mount scan the host's threads.
	isExcused := t.isDetached && time.Since(t.client.lastHeard) < 2*monitorInterval
	if !isExcused && t.state.CompareAndSwap(timeoutRunning, timeoutStalled) {
		t.client.outage.limit.stalledCount++
	} else if t.state.Load() == timeoutStopped {
		return
	}
	if remaining := time.Until(t.updateExpiryLocked()); remaining > 0 && !isKilled {
		if t.state.Load() == timeoutRunning {
			remaining = min(remaining, StallTime/4)
		} else if t.waitingThread != 0 {
			remaining = min(remaining, StallTime)
		}
		time.AfterFunc(remaining, t.check)
		return
	}
	t.isKilled = isKilled
	t.hasExpired = true
	close(t.expired)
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
