// Package deadline finds the start of the oldest system call that waits for a volume.
//
// A system call must end within 30 s of outage from its start, which no request shows: the
// call may have made earlier ones, or waited in the kernel behind others. So
// while the server stalls, the mount looks for the threads that are
// blocked on the volume, and gives the client the start of each one's call.
// See journal/system-call-deadline.md.
//
// Whatever a call waits for ends with some request, and the client expires every request soon after the oldest
// call's timeout. So the bound holds for every kind of wait, given this invariant: the oldest start is not after
// that of any system call in progress on the volume. A call that no scan has found yet has an assumed
// start, and a record is removed only on evidence that its call has ended (inspection.go).
//
// Lock order: Tracker.mu, then a shard of Tracker.activeCounts.
package deadline

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/threadmap"
	"nelmark.example/nelfs/internal/sys/monotime"
)

const (
	maxStallDetectionDelay = expiry.StallTime + time.Second
	// scanDelay precedes each scan of all threads.
	scanDelay = 4 * time.Second
	// queueDrainTime without a stall is assumed to end the calls that no scan has found.
	queueDrainTime = 5 * time.Second
	// maxAssumedAge keeps a scan that is slow from failing calls during a 10 s pause.
	maxAssumedAge = 12 * time.Second
	// maxCallAge restarts the age of a call that no outage has ended: it is making progress.
	maxCallAge = 30 * time.Second
	// maxRepeatCount is how often one call is assumed to make one kind of request on one node.
	maxRepeatCount = 8
	// minRecheckedAge is the age from which a call is inspected again at a READ, which may be for a later page fault.
	minRecheckedAge = expiry.CallTimeout / 2
	// inspectionTimeout bounds the wait for /proc files, which execve can keep locked.
	inspectionTimeout = 200 * time.Millisecond
)

const (
	lookupOpcode                    = 1
	forgetOpcode, batchForgetOpcode = 2, 42
	readOpcode, writeOpcode         = 15, 16
	releaseOpcode, releaseDirOpcode = 18, 29
	lockOpcode                      = 32
	lockWaitOpcode, interruptOpcode = 33, 36
)

type requestKind struct {
	opcode uint32
	nodeID uint64
}

// slowCall is a system call or page fault that a stall has delayed.
type slowCall struct {
	start        time.Time
	invocation   caller.Invocation
	systemCallID caller.SystemCallID // at its latest request
	// isOnVolume: it has made a request, or its arguments name the volume. Otherwise
	// its thread may be blocked on something else, which must not fail calls here.
	isOnVolume                  bool
	isIdentified                bool // invocation is set
	isInspected                 bool // isOnVolume and userTime are set
	isInspecting, hasNewRequest bool
	// mayWaitForLock: an attempt has ended, so the thread may sleep in a request that has no time limit.
	mayWaitForLock bool
	userTime       time.Duration // its thread's, when that was last seen to wait
	requestCounts  map[requestKind]int
}

func (c *slowCall) restart(start time.Time) {
	c.start, c.requestCounts, c.mayWaitForLock = start, map[requestKind]int{}, false
}

// Tracker has the threads that wait for the volume, by their IDs.
type Tracker struct {
	client Client
	device *kernel.Device

	activeCounts threadmap.Map[int] // unanswered requests; locked after mu
	// mayHaveSlowCalls is set before slowCalls gains a call. Until then requests do not take mu.
	mayHaveSlowCalls atomic.Bool

	mu        sync.Mutex
	slowCalls map[uint32]*slowCall // empty unless the server has stalled
	lastStall time.Time
	progress  expiry.Progress // up to which the starts in slowCalls are postponed
	// unscannedSince is the earliest time from which a stall may have delayed a
	// call that slowCalls lacks, or zero. A scan is pending unless it is zero.
	unscannedSince time.Time
}

// Client is the part of expiry.Tracker that reports stalls and enforces the deadline.
type Client interface {
	TakeStall() bool
	GetProgress() *expiry.Progress
	SetOldestStart(start *time.Time)
}

// NewTracker returns an empty table for the volume of client and device.
func NewTracker(client Client, device *kernel.Device) *Tracker {
	return &Tracker{client: client, device: device, slowCalls: map[uint32]*slowCall{}}
}

// hasTimeLimit reports whether a system call with a time limit waits for the request.
func hasTimeLimit(header *fuse.InHeader) bool {
	switch header.Opcode {
	case forgetOpcode, batchForgetOpcode, releaseOpcode, releaseDirOpcode, lockWaitOpcode, interruptOpcode:
		return false
	default:
		return header.Pid != 0
	}
}

// BeginRequest implements fusedev.RequestObserver.
func (t *Tracker) BeginRequest(header fuse.InHeader) {
	if !hasTimeLimit(&header) {
		return
	}
	t.addActiveCount(header.Pid, 1)
	if !t.mayHaveSlowCalls.Load() {
		return
	}
	if header.Opcode == readOpcode {
		t.recheckCall(header.Pid)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	call := t.slowCalls[header.Pid]
	if call == nil {
		return
	}
	call.isOnVolume, call.hasNewRequest = true, true
	if (header.Opcode == readOpcode || header.Opcode == writeOpcode) && call.invocation.IsCountedTransfer() {
		return
	}
	previousID := call.systemCallID
	call.systemCallID = caller.NewThread(header.Pid).GetSystemCallID()
	if header.Opcode == lookupOpcode && previousID != 0 && previousID == call.systemCallID && call.invocation.Kind != caller.KindUnknown {
		return // one path has several symlinks in a directory
	}
	kind := requestKind{header.Opcode, header.NodeId}
	if call.requestCounts[kind]++; call.requestCounts[kind] > maxRepeatCount { // a loop of identical calls
		call.restart(time.Now())
	}
}

// recheckCall keeps a page fault from inheriting the age of the thread's last system call, whose end only /proc shows.
func (t *Tracker) recheckCall(id uint32) {
	t.mu.Lock()
	call := t.slowCalls[id]
	isDue := call != nil && !call.isInspecting && !call.invocation.IsFault && time.Since(call.start) >= minRecheckedAge
	if isDue {
		call.isInspecting = true
	}
	t.mu.Unlock()
	if isDue {
		monotime.WaitWithTimeout(func() { t.inspectCall(id, call, time.Now()) }, inspectionTimeout)
	}
}

// FindCallStart implements client.CallInspector.
func (t *Tracker) FindCallStart(threadID uint32) (start time.Time, isKnown bool) {
	if !t.mayHaveSlowCalls.Load() {
		return start, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if call := t.slowCalls[threadID]; call != nil {
		start = call.start
	} else if !t.unscannedSince.IsZero() {
		start = t.getAssumedStartLocked()
	}
	if earliest := caller.GetEarliestCallStart(threadID); !start.IsZero() && earliest.After(start) {
		start = earliest
	}
	return start, time.Since(start) <= maxCallAge
}

// EndRequest implements fusedev.RequestObserver.
func (t *Tracker) EndRequest(header fuse.InHeader) {
	if hasTimeLimit(&header) {
		t.addActiveCount(header.Pid, -1)
	}
}

// BeginLockAttempt gives a lock wait's thread a time limit until end is called, so that the requests of one attempt share it.
func (t *Tracker) BeginLockAttempt(threadID uint32) (end func()) {
	header := fuse.InHeader{Opcode: lockOpcode, Caller: fuse.Caller{Pid: threadID}}
	t.BeginRequest(header)
	return func() {
		if t.EndRequest(header); !t.mayHaveSlowCalls.Load() {
			return
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if call := t.slowCalls[threadID]; call != nil {
			call.mayWaitForLock = true
		}
	}
}

func (t *Tracker) addActiveCount(id uint32, delta int) {
	shard := t.activeCounts.LockShard(id)
	defer shard.Unlock()
	if count := shard.Values[id] + delta; count == 0 {
		delete(shard.Values, id)
	} else {
		shard.Values[id] = count
	}
}

func (t *Tracker) isActive(id uint32) bool {
	shard := t.activeCounts.LockShard(id)
	defer shard.Unlock()
	return shard.Values[id] > 0
}

// UpdateOldestStart updates the slow calls, and gives the client the start of the oldest. It must be called once a second.
func (t *Tracker) UpdateOldestStart() {
	caller.AdvanceTick()
	now, hasStalled := time.Now(), t.client.TakeStall()
	uninspected := map[uint32]*slowCall{}
	t.mu.Lock()
	t.postponeStartsLocked(t.client.GetProgress())
	if hasStalled && t.noteStallLocked(now) {
		t.scheduleScanLocked()
	}
	t.mayHaveSlowCalls.Store(len(t.slowCalls) > 0 || !t.unscannedSince.IsZero())
	for id, call := range t.slowCalls {
		if !call.isInspecting {
			call.isInspecting = true
			uninspected[id] = call
		}
	}
	t.mu.Unlock()
	if len(uninspected) > 0 {
		monotime.WaitWithTimeout(func() { t.inspectCalls(uninspected, now) }, inspectionTimeout)
	}
	t.correctStarts()
	t.client.SetOldestStart(t.findOldestStart())
}

// correctStarts replaces each assumed start that the BPF program shows to be too early.
func (t *Tracker) correctStarts() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, call := range t.slowCalls {
		if earliest := caller.GetEarliestCallStart(id); earliest.After(call.start) {
			call.start = earliest
		}
	}
}

// postponeStartsLocked takes the time in which the server made progress out of the calls' ages.
func (t *Tracker) postponeStartsLocked(progress *expiry.Progress) {
	for _, call := range t.slowCalls {
		if time.Since(call.start) <= maxCallAge { // or else findOldestStart ignores it for good
			call.start = progress.PostponeStart(call.start, &t.progress)
		}
	}
	if !t.unscannedSince.IsZero() {
		t.unscannedSince = progress.PostponeStart(t.unscannedSince, &t.progress)
	}
	t.progress = *progress
}

// noteStallLocked adds the calls that have a request in progress, and reports whether no scan is pending.
func (t *Tracker) noteStallLocked(now time.Time) (needsScan bool) {
	// A scan that is still running must not date new calls back to a stall that is long over.
	if needsScan = t.unscannedSince.IsZero(); needsScan || now.Sub(t.lastStall) > queueDrainTime {
		t.unscannedSince = now.Add(-maxStallDetectionDelay)
	}
	t.lastStall = now
	t.addSlowCallsLocked(nil)
	return needsScan
}

// addQueuedCalls finds the calls that wait in the kernel, and repeats while the server stalls.
func (t *Tracker) addQueuedCalls() {
	queued, scanStart := caller.ListUninterruptible()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.addSlowCallsLocked(queued)
	if scanStart.Sub(t.lastStall) >= maxStallDetectionDelay {
		t.unscannedSince = time.Time{}
		return
	}
	if scanStart.After(t.unscannedSince) {
		t.unscannedSince = scanStart
	}
	t.scheduleScanLocked()
}

func (t *Tracker) scheduleScanLocked() {
	earlierCredit := t.progress.Credit
	time.AfterFunc(scanDelay, func() {
		if !t.postponeScan(earlierCredit) {
			t.addQueuedCalls()
		}
	})
}

// postponeScan reports whether the server's progress since earlierCredit has kept every call that no scan has
// found younger than it is at a first scan. On an overloaded server, the scans would take most of a mount's CPU time.
func (t *Tracker) postponeScan(earlierCredit time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.progress.Credit-earlierCredit < scanDelay/2 || time.Since(t.unscannedSince) >= maxStallDetectionDelay+scanDelay {
		return false
	}
	t.scheduleScanLocked()
	return true
}

// getAssumedStartLocked returns the earliest start of a call that slowCalls lacks.
func (t *Tracker) getAssumedStartLocked() time.Time { return limitAssumedAge(t.unscannedSince) }

func limitAssumedAge(start time.Time) time.Time {
	if earliest := time.Now().Add(-maxAssumedAge); start.Before(earliest) {
		return earliest
	}
	return start
}

// addSlowCallsLocked adds the queued and active calls that it has not seen.
func (t *Tracker) addSlowCallsLocked(queued []uint32) {
	start := t.getAssumedStartLocked()
	t.mayHaveSlowCalls.Store(true)
	ids := slices.Clone(queued)
	t.activeCounts.VisitAll(func(id uint32, _ int) { ids = append(ids, id) })
	for _, id := range ids {
		if t.slowCalls[id] == nil {
			t.slowCalls[id] = &slowCall{isOnVolume: t.isActive(id)}
			t.slowCalls[id].restart(start)
		}
	}
}

// findOldestStart omits page faults: one looks like the next, and each waits only for earlier READs. Since a
// request's expiry never moves earlier, it includes the calls that have not been found or inspected, with an age that fails no request.
func (t *Tracker) findOldestStart() (oldest *time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	include := func(start time.Time) {
		if oldest == nil || start.Before(*oldest) {
			oldest = &start
		}
	}
	if !t.unscannedSince.IsZero() {
		include(t.getAssumedStartLocked())
	}
	for _, call := range t.slowCalls {
		switch {
		case time.Since(call.start) > maxCallAge: // its inspection, which removes it, can be blocked by another file system for ever
		case call.isOnVolume && !call.invocation.IsFault:
			include(call.start)
		case !call.isInspected:
			include(limitAssumedAge(call.start))
		}
	}
	return oldest
}
