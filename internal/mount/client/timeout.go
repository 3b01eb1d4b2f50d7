package client

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A system call may make several requests, and wait in the kernel behind those of others. So a request expires
//
//   - CallTimeout after the start of its own system call, or
//   - queuedCallTimeout after the start of the oldest one, which may be waiting for this one's kernel locks.
//
// On a hard mount it expires only once its thread has been killed. See journal/hard-mounts.md.

const (
	// StallTime is the age at which an unanswered call counts as stalled.
	StallTime = time.Second
	// minTimeout is what a call gets while a system call is already overdue. A
	// server that answers within it is slow, and not unreachable.
	minTimeout = deadlineMargin + time.Second
	// queuedCallTimeout leaves the oldest system call time to end by its own timeout, and the mount time to notice that.
	queuedCallTimeout = CallTimeout + 2500*time.Millisecond
)

// CallInspector is a Kernel that knows when its threads' system calls began.
type CallInspector interface {
	// FindCallStart returns false unless a stall may have delayed the thread's call. It
	// runs under the Client's lock, so it must not block or use the Client.
	FindCallStart(threadID uint32) (start time.Time, isKnown bool)
}

// systemCallLimit is the state that the timeouts of all calls share.
type systemCallLimit struct {
	oldestStart atomic.Pointer[time.Time]
	// Client.mu guards these.
	stalledCount int
	hasStalled   bool // a stalled call has ended since TakeStall
	lastStallEnd time.Time
}

// SetOldestStart gives the start of the oldest system call that is waiting for
// this volume, or nil if none is known.
func (c *Client) SetOldestStart(start *time.Time) { c.outage.limit.oldestStart.Store(start) }

// TakeStall reports whether a call with a timeout has been stalled since the previous TakeStall.
func (c *Client) TakeStall() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	limit := &c.outage.limit
	hasStalled := limit.hasStalled || limit.stalledCount > 0
	limit.hasStalled = false
	return hasStalled && !c.IsHard()
}

// callStart is when a call began, and the server's progress until then.
type callStart struct {
	time     time.Time
	progress *Progress
}

func (c *Client) newCallStart() callStart { return callStart{time.Now(), c.GetProgress()} }

// callTimeout follows one call's expiry, which moves only later once a deadline
// has been sent for it, because the server may start a mutation until then.
type callTimeout struct {
	expired chan struct{}

	client   *Client
	call     *call
	threadID uint32 // the request's waiting thread, or zero
	mayWait  bool   // without a limit, on a hard mount
	timer    *time.Timer
	stallAt  time.Time
	state    atomic.Int32
	// Client.mu guards these once the call or the timer has started. They are final after the expiry.
	start      callStart
	expiry     time.Time
	hasExpired bool
	isKilled   bool
	isCanceled bool // it has expired early, since its thread was killed and it can have no effect
	isDetached bool // the call waits for another client
}

const (
	timeoutRunning = iota
	timeoutStalled
	timeoutStopped
)

// startTimeout returns a timeout for pending, which the caller must stop.
func (c *Client) startTimeout(pending *call, start callStart) *callTimeout {
	request := &pending.request
	t := &callTimeout{client: c, call: pending, start: start, threadID: request.GetWaitingThread(), mayWait: !isRepeated(request)}
	t.expiry = getEarlier(time.Now().Add(minTimeout), t.getRequestExpiry())
	pending.timeout = t
	return t
}

// isRepeated reports whether the sender of request repeats it after a timeout, on a hard mount too.
func isRepeated(request *protocol.Request) bool { return request.IsRepeated() || isWriteback(request) }

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// getExpired returns a channel that is closed at the expiry. Only a call that
// sleeps needs the timer, whose start can wake an idle thread.
func (t *callTimeout) getExpired() <-chan struct{} {
	if t.timer == nil {
		t.expired, t.stallAt = make(chan struct{}), time.Now().Add(StallTime)
		if t.threadID == 0 {
			t.timer = time.AfterFunc(StallTime, t.check)
		} else {
			t.timer = time.AfterFunc(t.client.outage.kills.getFirstCheckDelay(), func() {
				t.watchThread()
				t.check()
			})
		}
	}
	return t.expired
}

// waitFor returns false if the timeout expires before done is closed.
func (t *callTimeout) waitFor(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-t.getExpired():
		return false
	}
}

// sleep returns false if the timeout expires within duration.
func (t *callTimeout) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.getExpired():
		return false
	}
}

// getError returns the error of a call that has expired. Only a killed thread gets EINTR.
func (t *callTimeout) getError() error {
	if t.isKilled {
		return unix.EINTR
	}
	return unix.ETIMEDOUT
}

// getRequestExpiry returns the expiry if no system call is older than the call.
func (t *callTimeout) getRequestExpiry() time.Time {
	return t.client.GetProgress().PostponeStart(t.start.time, t.start.progress).Add(CallTimeout)
}

// getSoftExpiryLocked returns the expiry that the system calls in progress allow.
func (t *callTimeout) getSoftExpiryLocked() time.Time {
	expiry := t.getRequestExpiry()
	if inspector, ok := t.client.kernel.(CallInspector); ok && t.threadID != 0 {
		if start, isKnown := inspector.FindCallStart(t.threadID); isKnown {
			expiry = getEarlier(expiry, start.Add(CallTimeout))
		}
	}
	if start := t.client.outage.limit.oldestStart.Load(); start != nil {
		expiry = getEarlier(expiry, start.Add(queuedCallTimeout))
	}
	return expiry
}

func (t *callTimeout) isHardLocked() bool { return t.mayWait && !t.isKilled && t.client.IsHard() }

// updateExpiryLocked returns the expiry, which is final once the caller has been woken.
// On a hard mount it stays CallTimeout ahead, so that each mutation still has a deadline.
func (t *callTimeout) updateExpiryLocked() time.Time {
	if t.hasExpired {
		return t.expiry
	}
	var limit time.Time
	if t.isHardLocked() {
		limit = time.Now().Add(CallTimeout)
	} else {
		limit = t.getSoftExpiryLocked()
	}
	if end := t.client.getLateRunEndLocked(); end.After(limit) && !t.isKilled {
		if limit = end; t.start.progress != nil && end.After(t.getRequestExpiry()) { // so that the server's progress postpones it further
			t.start = callStart{end.Add(-CallTimeout), t.client.GetProgress()}
		}
	}
	if limit.After(t.expiry) {
		t.expiry = limit
	}
	return t.expiry
}

func (t *callTimeout) hasEndedLocked() bool { return t.hasExpired || t.state.Load() == timeoutStopped }

func (t *callTimeout) expireLocked() {
	t.hasExpired = true
	close(t.expired)
}

func (t *callTimeout) check() {
	c := t.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.hasEndedLocked() {
		return
	}
	now := time.Now()
	// A wait for another client is no stall, which would make the mount scan the host's threads.
	isExcused := now.Before(t.stallAt) || t.isDetached && now.Sub(c.lastHeard) < 2*monitorInterval
	if !isExcused && t.state.CompareAndSwap(timeoutRunning, timeoutStalled) {
		c.outage.limit.stalledCount++
	}
	remaining := t.updateExpiryLocked().Sub(now)
	if remaining <= 0 {
		t.expireLocked()
		return
	}
	if t.state.Load() == timeoutRunning {
		remaining = min(remaining, max(t.stallAt.Sub(now), StallTime/4))
	}
	if t.state.Load() == timeoutStalled && t.isHardLocked() && now.After(t.getRequestExpiry()) {
		c.logHardWaitLocked(&t.call.request, now.Sub(t.start.time))
	}
	time.AfterFunc(remaining, t.check)
}

func (t *callTimeout) stop() {
	if t.timer == nil {
		return
	}
	if t.timer.Stop(); t.state.Swap(timeoutStopped) == timeoutStalled {
		t.client.mu.Lock()
		defer t.client.mu.Unlock()
		t.client.outage.limit.stalledCount--
		t.client.outage.limit.hasStalled, t.client.outage.limit.lastStallEnd = true, time.Now()
	}
}
