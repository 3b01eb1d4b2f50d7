package expiry

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A system call may make several requests, and wait in the kernel behind those of others. So a request expires
//
//   - CallTimeout after the start of its own system call, or
//   - QueuedCallTimeout after the start of the oldest one, which may be waiting for this one's kernel locks.
//
// On a hard mount it expires only once its thread has been killed. See journal/hard-mounts.md.

const (
	// CallTimeout is how long a call waits for a server that makes no progress.
	CallTimeout = 25 * time.Second
	// DeadlineMargin is the least time before its timeout at which a mutation may last start on the server.
	DeadlineMargin = time.Second
	// StallTime is the age at which an unanswered call counts as stalled.
	StallTime = time.Second
	// MinTimeout is what a call gets while a system call is already overdue. A
	// server that answers within it is slow, and not unreachable.
	MinTimeout = DeadlineMargin + time.Second
	// QueuedCallTimeout leaves the oldest system call time to end by its own timeout, and the mount time to notice that.
	QueuedCallTimeout = CallTimeout + 2500*time.Millisecond
)

// Start is when a call began, and the server's progress until then.
type Start struct {
	Time     time.Time
	Progress *Progress // nil if no progress postpones the timeout
}

// NewStart returns the start of a call that begins now.
func (tr *Tracker) NewStart() Start { return Start{time.Now(), tr.GetProgress()} }

// Timeout follows one call's expiry, which moves only later once a deadline
// has been sent for it, because the server may start a mutation until then.
type Timeout struct {
	expired chan struct{}

	tracker  *Tracker
	request  *protocol.Request
	call     Call
	threadID uint32 // the request's waiting thread, or zero
	mayWait  bool   // without a limit, on a hard mount
	timer    *time.Timer
	stallAt  time.Time
	state    atomic.Int32
	// Tracker.mu guards these once the call or the timer has started. They are final after the expiry.
	Start      Start
	expiry     time.Time
	hasExpired bool
	IsKilled   bool
	IsCanceled bool // it has expired early, since its thread was killed and it can have no effect
	IsDetached bool // the call waits for another client
}

const (
	timeoutRunning = iota
	timeoutStalled
	timeoutStopped
)

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// GetExpired returns a channel that is closed at the expiry. Only a call that
// sleeps needs the timer, whose start can wake an idle thread.
func (t *Timeout) GetExpired() <-chan struct{} {
	if t.timer == nil {
		t.expired, t.stallAt = make(chan struct{}), time.Now().Add(StallTime)
		if t.threadID == 0 {
			t.timer = time.AfterFunc(StallTime, t.check)
		} else {
			t.timer = time.AfterFunc(t.tracker.kills.getFirstCheckDelay(), func() {
				t.watchThread()
				t.check()
			})
		}
	}
	return t.expired
}

// WaitFor returns false if the timeout expires before done is closed.
func (t *Timeout) WaitFor(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-t.GetExpired():
		return false
	}
}

// Sleep returns false if the timeout expires within duration.
func (t *Timeout) Sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.GetExpired():
		return false
	}
}

// GetError returns the error of a call that has expired. Only a killed thread gets EINTR.
func (t *Timeout) GetError() error {
	if t.IsKilled {
		return unix.EINTR
	}
	return unix.ETIMEDOUT
}

// getRequestExpiry returns the expiry if no system call is older than the call.
func (t *Timeout) getRequestExpiry() time.Time {
	return t.tracker.GetProgress().PostponeStart(t.Start.Time, t.Start.Progress).Add(CallTimeout)
}

// getSoftExpiryLocked returns the expiry that the system calls in progress allow.
func (t *Timeout) getSoftExpiryLocked() time.Time {
	expiry := t.getRequestExpiry()
	if t.threadID != 0 {
		if start, isKnown := t.tracker.session.FindCallStartLocked(t.threadID); isKnown {
			expiry = getEarlier(expiry, start.Add(CallTimeout))
		}
	}
	if start := t.tracker.oldestStart.Load(); start != nil {
		expiry = getEarlier(expiry, start.Add(QueuedCallTimeout))
	}
	return expiry
}

// IsHardLocked reports whether the call waits without a limit.
func (t *Timeout) IsHardLocked() bool { return t.mayWait && !t.IsKilled && t.tracker.session.IsHard() }

// UpdateExpiryLocked returns the expiry, which is final once the caller has been woken.
// On a hard mount it stays CallTimeout ahead, so that each mutation still has a deadline.
func (t *Timeout) UpdateExpiryLocked() time.Time {
	if t.hasExpired {
		return t.expiry
	}
	var limit time.Time
	if t.IsHardLocked() {
		limit = time.Now().Add(CallTimeout)
	} else {
		limit = t.getSoftExpiryLocked()
	}
	if end := t.tracker.GetLateRunEndLocked(); end.After(limit) && !t.IsKilled {
		if limit = end; t.Start.Progress != nil && end.After(t.getRequestExpiry()) { // so that the server's progress postpones it further
			t.Start = Start{end.Add(-CallTimeout), t.tracker.GetProgress()}
		}
	}
	if limit.After(t.expiry) {
		t.expiry = limit
	}
	return t.expiry
}

func (t *Timeout) hasEndedLocked() bool { return t.hasExpired || t.state.Load() == timeoutStopped }

func (t *Timeout) expireLocked() {
	t.hasExpired = true
	close(t.expired)
}

func (t *Timeout) check() {
	tr := t.tracker
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if t.hasEndedLocked() {
		return
	}
	now := time.Now()
	// A wait for another client is no stall, which would make the mount scan the host's threads.
	isExcused := now.Before(t.stallAt) || t.IsDetached && now.Sub(tr.session.GetLastHeardLocked()) < 2*TickInterval
	if !isExcused && t.state.CompareAndSwap(timeoutRunning, timeoutStalled) {
		tr.stalledCount++
	}
	remaining := t.UpdateExpiryLocked().Sub(now)
	if remaining <= 0 {
		t.expireLocked()
		return
	}
	if t.state.Load() == timeoutRunning {
		remaining = min(remaining, max(t.stallAt.Sub(now), StallTime/4))
	}
	if t.state.Load() == timeoutStalled && t.IsHardLocked() && now.After(t.getRequestExpiry()) {
		tr.session.LogHardWaitLocked(t.request, now.Sub(t.Start.Time))
	}
	time.AfterFunc(remaining, t.check)
}

// Stop ends the timeout.
func (t *Timeout) Stop() {
	if t.timer == nil {
		return
	}
	if t.timer.Stop(); t.state.Swap(timeoutStopped) == timeoutStalled {
		t.tracker.mu.Lock()
		defer t.tracker.mu.Unlock()
		t.tracker.stalledCount--
		t.tracker.hasStalled, t.tracker.lastStallEnd = true, time.Now()
	}
}

// HasTimeLeftLocked takes MinTimeout from a call that starts in an outage, and reports whether it may wait at all.
// A request without a thread belongs to a background task or follows one that has waited, and does not wait for a silent server.
func (t *Timeout) HasTimeLeftLocked() bool {
	if !t.IsHardLocked() && (t.request.IsOverdue() || t.threadID == 0 && t.tracker.IsServerSilentLocked()) {
		return false
	}
	now := time.Now()
	t.expiry = now
	return t.UpdateExpiryLocked().After(now)
}

// RestartMinTimeoutLocked gives MinTimeout to a call for which HasTimeLeftLocked was false.
func (t *Timeout) RestartMinTimeoutLocked() { t.expiry = time.Now().Add(MinTimeout) }

// SuspendCreditLocked makes the time from now on count toward the timeout, whatever the server's progress.
func (t *Timeout) SuspendCreditLocked() {
	t.Start = Start{Time: t.tracker.GetProgress().PostponeStart(t.Start.Time, t.Start.Progress)}
}
