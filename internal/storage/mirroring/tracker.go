package mirroring

import (
	"cmp"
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
	// A mutation waits for a copy for at most MaxCopyDelay, and only while its
	// deadline is more than minRemainingTime away. So the limit fails no call.
	MaxCopyDelay = 1300 * time.Millisecond
	// maxStalledDelay replaces MaxCopyDelay once a copy has stalled. N callers make at least N calls in each
	// such delay. If the copy is slower than that, the volume would otherwise stay on one copy while they run.
	maxStalledDelay  = 10 * time.Second
	minRemainingTime = 15 * time.Second
	// A large write may wait delayPerUnit for each dataUnitSize, which is a second for 64 MiB, up to maxStalledDelay. It
	// takes about as long itself, and no pause is possible until the other large writes have ended and are copied.
	delayPerUnit = time.Second / (64 << 20 / dataUnitSize)
	// maxHoldTime is how long large writes can put a pause off.
	maxHoldTime = 2 * maxStalledDelay
	// minPauseUnitCount is how much data any pause is expected to copy.
	minPauseUnitCount = 128 << 20 / dataUnitSize
)

// ChangeTracker collects what changes in a primary while a replica copies it.
// A change is added after it is made, and before its reservation is released.
type ChangeTracker struct {
	link    *Link
	stopped chan struct{}
	stop    func()

	mu       sync.Mutex
	changes  treecopy.Changes
	limit    rate.Limit
	maxDelay time.Duration
	// Each has the whole limit, or half while the other is busy. So no other mutation waits behind a large write.
	calls, dataUnits pacer
	waitStarts       map[*fscall.Call]time.Duration // by Link.Clock
	// writtenUnitCount is the data of the writes in changes.
	writtenUnitCount uint64
	// holdEnd is zero, or the time until which large writes wait as long as they may; see PreparePause.
	holdEnd time.Duration
}

// pacer is the time, by Link.Clock, at which the next unit of work may start.
type pacer time.Duration

// reserve returns the delay before count units. Its debt is bounded, since some calls cannot wait.
func (p *pacer) reserve(now time.Duration, count uint64, limit rate.Limit, maxDelay time.Duration, other pacer) time.Duration {
	if count == 0 || limit == rate.Inf {
		return 0
	} else if time.Duration(other) > now {
		limit /= 2
	}
	start := max(now, time.Duration(*p))
	cost := time.Duration(min(float64(count)/float64(limit), maxDelay.Seconds()) * float64(time.Second))
	*p = pacer(min(start+cost, now+maxDelay))
	return start - now
}

// TrackChanges starts a ChangeTracker. A standby and its successor each have one.
func (l *Link) TrackChanges() *ChangeTracker {
	t := &ChangeTracker{link: l, limit: rate.Inf, maxDelay: MaxCopyDelay, waitStarts: map[*fscall.Call]time.Duration{}, stopped: make(chan struct{})}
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
	if t.limit, t.maxDelay = perSecond, MaxCopyDelay; isStalled {
		t.maxDelay = maxStalledDelay
	}
}

// GetLongestWait returns how long the oldest call that is waiting for the copy has done so, except a write that may wait longer than others.
func (t *ChangeTracker) GetLongestWait() (longest time.Duration) {
	now := t.link.Clock()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, start := range t.waitStarts {
		longest = max(longest, now-start)
	}
	return longest
}

// PreparePause reports whether a pause of timeout can copy the data that is written or being written: it undoes the running
// large writes, and must compare their ranges. Otherwise new large writes wait, until it reports true or for maxHoldTime.
func (t *ChangeTracker) PreparePause(timeout time.Duration) bool {
	now := t.link.Clock()
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.fitsPauseLocked(timeout) || t.holdEnd != 0 && now >= t.holdEnd {
		t.holdEnd = 0
		return true
	}
	t.holdEnd = cmp.Or(t.holdEnd, now+maxHoldTime)
	return false
}

// HoldLargeWrites starts the wait of PreparePause ahead of that call. It never restarts one, which would put the pause off again.
func (t *ChangeTracker) HoldLargeWrites(timeout time.Duration) {
	now := t.link.Clock()
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.fitsPauseLocked(timeout) {
		t.holdEnd = cmp.Or(t.holdEnd, now+maxHoldTime)
	}
}

func (t *ChangeTracker) fitsPauseLocked(timeout time.Duration) bool {
	maxUnitCount := uint64(minPauseUnitCount)
	if t.limit != rate.Inf {
		maxUnitCount = max(maxUnitCount, uint64(float64(t.limit)*timeout.Seconds()*3/4))
	}
	return t.writtenUnitCount+uint64(t.link.runningUnitCount.Load()) <= maxUnitCount
}

// Take returns the changes since the last call.
func (t *ChangeTracker) Take() (changes treecopy.Changes) {
	t.mu.Lock()
	defer t.mu.Unlock()
	changes, t.changes, t.writtenUnitCount = t.changes, changes, 0
	return changes
}

// reserveDelay returns how long call must wait for the copy. If that is positive, endWait must follow.
func (t *ChangeTracker) reserveDelay(call *fscall.Call) time.Duration {
	request, now := call.Request, t.link.Clock()
	t.mu.Lock()
	defer t.mu.Unlock()
	largeUnitCount, calls := countLargeWriteUnits(request), t.calls
	maxDelay := max(t.maxDelay, min(time.Duration(largeUnitCount)*delayPerUnit, maxStalledDelay))
	delay := max(t.calls.reserve(now, 1, t.limit, t.maxDelay, t.dataUnits),
		t.dataUnits.reserve(now, uint64(len(request.Data))/dataUnitSize+largeUnitCount, t.limit, maxDelay, calls))
	if largeUnitCount > 0 && now < t.holdEnd {
		delay = maxDelay
	}
	if delay = min(delay, maxDelay, call.GetDeadline()-now-minRemainingTime); delay > 0 && maxDelay == t.maxDelay {
		t.waitStarts[call] = now
	}
	return delay
}

func (t *ChangeTracker) endWait(call *fscall.Call) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.waitStarts, call)
}

// countLargeWriteUnits returns zero unless request is a write whose data comes in parts.
func countLargeWriteUnits(request *protocol.Request) uint64 {
	if request.StageID == 0 {
		return 0
	}
	return min(request.Length, protocol.MaxWriteSize) / dataUnitSize
}

// BeginMutation delays a mutation, before it takes any lock, as ChangeTracker.LimitMutations asks. EndMutation must follow.
func (l *Link) BeginMutation(call *fscall.Call) {
	l.waitForCopy(call)
	if unitCount := countLargeWriteUnits(call.Request); unitCount > 0 {
		l.runningUnitCount.Add(int64(unitCount))
	}
	l.CheckClock()
}

// EndMutation follows the attempt that BeginMutation has preceded.
func (l *Link) EndMutation(call *fscall.Call) {
	if unitCount := countLargeWriteUnits(call.Request); unitCount > 0 {
		l.runningUnitCount.Add(-int64(unitCount))
	}
}

func (l *Link) waitForCopy(call *fscall.Call) {
	var slowest *ChangeTracker
	var delay time.Duration
	trackers := l.listTrackers()
	for _, t := range trackers {
		if reserved := t.reserveDelay(call); reserved > delay {
			slowest, delay = t, reserved
		}
	}
	if slowest == nil {
		return
	}
	call.BeforeClientWait()
	select {
	case <-time.After(delay):
	case <-slowest.stopped:
	case <-l.Lifecycle.Done():
	}
	call.ResumeWork()
	for _, t := range trackers {
		t.endWait(call)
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
			t.writtenUnitCount += in.Length / dataUnitSize
		}
		t.mu.Unlock()
	}
}

// IsTracking reports whether a replica is copying the tree.
func (l *Link) IsTracking() bool { return len(l.listTrackers()) > 0 }
