package mirroring

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// dataUnitSize is how much of a write counts as one mutation against the limit.
	dataUnitSize = 256 << 10
	// A mutation waits for a copy for at most maxCopyDelay, and only while its
	// deadline is more than minRemainingTime away. So the limit fails no call. With the pause
	// of the last round, the delay stays under 2 s.
	maxCopyDelay = 700 * time.Millisecond
	// maxLongDelay replaces maxCopyDelay for a write above 1 MiB, since no pause can copy what a few such writers
	// change in less, and for all calls once a copy has stalled. The volume would otherwise stay on one copy while they run.
	maxLongDelay     = 10 * time.Second
	minRemainingTime = 15 * time.Second
)

// ChangeTracker collects what changes in a primary while a replica copies it.
// A change is added after it is made, and before its reservation is released.
type ChangeTracker struct {
	link    *Link
	stopped chan struct{}
	stop    func()

	mu        sync.Mutex
	changes   treecopy.Changes
	limit     rate.Limit
	isStalled bool
	// Each has the whole limit, so that large writes delay no other mutation.
	calls, dataUnits pacer
}

// pacer is the time, by Link.Clock, at which the next unit of work may start.
type pacer time.Duration

// reserve returns the delay before count units. Its debt is bounded, since some calls cannot wait.
func (p *pacer) reserve(now time.Duration, count uint64, limit rate.Limit, maxDelay time.Duration) time.Duration {
	if count == 0 || limit == rate.Inf {
		return 0
	}
	start := max(now, time.Duration(*p))
	cost := time.Duration(min(float64(count)/float64(limit), maxDelay.Seconds()) * float64(time.Second))
	*p = pacer(min(start+cost, now+maxDelay))
	return start - now
}

// TrackChanges starts a ChangeTracker. A standby and its successor each have one.
func (l *Link) TrackChanges() *ChangeTracker {
	t := &ChangeTracker{link: l, limit: rate.Inf, stopped: make(chan struct{})}
	t.stop = sync.OnceFunc(func() { close(t.stopped) })
	l.trackersMu.Lock()
	defer l.trackersMu.Unlock()
	l.trackers.Store(new(append(slices.Clone(l.listTrackers()), t)))
	return t
}

func (l *Link) listTrackers() []*ChangeTracker {
	if trackers := l.trackers.Load(); trackers != nil {
		return *trackers
	}
	return nil
}

// Stop ends the tracking, and the limit on mutations.
func (t *ChangeTracker) Stop() {
	l := t.link
	l.trackersMu.Lock()
	defer l.trackersMu.Unlock()
	l.trackers.Store(new(slices.DeleteFunc(slices.Clone(l.listTrackers()), func(other *ChangeTracker) bool { return other == t })))
	t.stop()
}

// LimitMutations slows the volume's mutations, for a copy that cannot keep up with them.
// isStalled says that short delays have not been enough.
func (t *ChangeTracker) LimitMutations(perSecond rate.Limit, isStalled bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.limit, t.isStalled = perSecond, isStalled
}

// Take returns the changes since the last call.
func (t *ChangeTracker) Take() (changes treecopy.Changes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changes, t.changes = t.changes, changes
	return changes
}

// reserveDelay returns how long call must wait for the copy.
func (t *ChangeTracker) reserveDelay(call *fscall.Call) time.Duration {
	request, now := call.Request, t.link.Clock()
	t.mu.Lock()
	defer t.mu.Unlock()
	callDelay := maxCopyDelay
	if t.isStalled {
		callDelay = maxLongDelay
	}
	size, allowed := uint64(len(request.Data)), callDelay
	if request.StageID != 0 {
		size, allowed = request.Length, maxLongDelay
	}
	allowed = min(allowed, call.GetDeadline()-now-minRemainingTime)
	return min(max(t.calls.reserve(now, 1, t.limit, callDelay), t.dataUnits.reserve(now, size/dataUnitSize, t.limit, maxLongDelay)), allowed)
}

// WaitForCopy delays a mutation, before it takes any lock, as ChangeTracker.LimitMutations asks.
func (l *Link) WaitForCopy(call *fscall.Call) {
	defer l.CheckClock()
	var slowest *ChangeTracker
	var delay time.Duration
	for _, t := range l.listTrackers() {
		if reserved := t.reserveDelay(call); reserved > delay {
			slowest, delay = t, reserved
		}
	}
	if slowest != nil {
		call.BeforeClientWait()
		defer call.ResumeWork()
		select {
		case <-time.After(delay):
		case <-slowest.stopped:
		case <-l.Lifecycle.Done():
		}
	}
}

// TrackChange adds an intent that has been executed, even if it failed, to the Journal and each ChangeTracker.
// created is its new file, or zero. position is that of its outcome.
func (l *Link) TrackChange(in *record.Intent, created protocol.FileID, position wal.Position) {
	l.CheckClock()
	l.Journal.AddIntent(in, created, position)
	for _, t := range l.listTrackers() {
		t.mu.Lock()
		if t.changes.AddIntent(in, created); in.Op == protocol.OpWrite {
			t.changes.Count += int(in.Length / dataUnitSize)
		}
		t.mu.Unlock()
	}
}

// IsTracking reports whether a replica is copying the tree.
func (l *Link) IsTracking() bool { return len(l.listTrackers()) > 0 }
