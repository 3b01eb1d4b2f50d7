// Package expiry decides when the calls of one session time out. It knows the server's progress, the
// start of the callers' system calls, and which of their threads have been killed.
//
// Invariant: once a deadline has been sent for a mutation, its expiry moves only later.
//
// The package has no lock of its own. A method whose name ends in Locked needs that of the session.
package expiry

import (
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Session is the client whose calls a Tracker times.
type Session interface {
	// IsHard reports whether calls wait for as long as the server is away.
	IsHard() bool
	// GetLastHeardLocked returns when the latest frame arrived.
	GetLastHeardLocked() time.Time
	// GetOverdueTimeLocked is SchedulingDelay.GetOverdueTime for the connection, and zero without one.
	GetOverdueTimeLocked(now time.Time) time.Duration
	// HasAbandonedCallLocked reports whether a call has timed out and is still unanswered.
	HasAbandonedCallLocked() bool
	// FindCallStartLocked returns false unless a stall may have delayed the thread's system call.
	FindCallStartLocked(threadID uint32) (start time.Time, isKnown bool)
	// LogHardWaitLocked is told of a call that only a hard mount keeps waiting.
	LogHardWaitLocked(request *protocol.Request, waitTime time.Duration)
}

// Call is what a Timeout belongs to.
type Call interface {
	// MayHaveEffectLocked reports whether the server may still execute a mutation.
	MayHaveEffectLocked() bool
}

// Tracker is the state that the timeouts of a session's calls share.
type Tracker struct {
	session     Session
	isKilled    func(threadID uint32) bool
	done        <-chan struct{}
	oldestStart atomic.Pointer[time.Time]
	progress    atomic.Pointer[Progress] // written under mu

	mu           sync.Locker // the session's; it guards the rest
	kills        killWatch
	stalledCount int
	hasStalled   bool // a stalled call has ended since TakeStall
	lastStallEnd time.Time
}

// NewTracker returns the tracker of session, which has the lock mu and ends when done is closed.
func NewTracker(session Session, mu sync.Locker, isKilled func(threadID uint32) bool, done <-chan struct{}) *Tracker {
	return &Tracker{session: session, mu: mu, isKilled: isKilled, done: done}
}

// StartTimeout returns a timeout for call, which the caller must stop. Unless mayWait, it expires on a hard mount too.
func (tr *Tracker) StartTimeout(call Call, request *protocol.Request, start Start, mayWait bool) *Timeout {
	t := &Timeout{tracker: tr, call: call, request: request, Start: start, threadID: request.GetWaitingThread(), mayWait: mayWait}
	t.expiry = getEarlier(time.Now().Add(MinTimeout), t.getRequestExpiry())
	return t
}

// SetOldestStart gives the start of the oldest system call that is waiting for
// this volume, or nil if none is known.
func (tr *Tracker) SetOldestStart(start *time.Time) { tr.oldestStart.Store(start) }

// TakeStall reports whether a call with a timeout has been stalled since the previous TakeStall.
func (tr *Tracker) TakeStall() bool {
	tr.mu.Lock()
	defer tr.mu.Unlock()
	hasStalled := tr.hasStalled || tr.stalledCount > 0
	tr.hasStalled = false
	return hasStalled && !tr.session.IsHard()
}

// HasStalledCallLocked reports whether a call has waited for the server for StallTime.
func (tr *Tracker) HasStalledCallLocked() bool { return tr.stalledCount > 0 }

// IsServerSilentLocked has meaning only while a call is unanswered, since an idle connection carries few pings.
func (tr *Tracker) IsServerSilentLocked() bool {
	return time.Since(tr.session.GetLastHeardLocked()) > MaxFrameGap
}

// IsHard is Session.IsHard.
func (tr *Tracker) IsHard() bool { return tr.session.IsHard() }

// IsThreadKilled reports whether a thread waits for request, and has been killed.
func (tr *Tracker) IsThreadKilled(request *protocol.Request) bool {
	return request.GetWaitingThread() != 0 && tr.isKilled(request.GetWaitingThread())
}

// HasWaitExpired reports whether timeout has passed since start, for a wait that depends on
// other calls. On a hard mount it must also have passed without a stalled call.
func (tr *Tracker) HasWaitExpired(start time.Time, timeout time.Duration) bool {
	if time.Since(start) < timeout {
		return false
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	return !tr.session.IsHard() || tr.stalledCount == 0 && !tr.session.HasAbandonedCallLocked() && time.Since(tr.lastStallEnd) >= timeout
}
