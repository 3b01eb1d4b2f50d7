package orphan

import (
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A local disk frees a file's space before the unlink or last close returns. Here the kernel and
// the mount release the file afterwards, so the calls that would notice wait for that.

const (
	// releaseLatency is the time in which a client releases a file that nothing uses.
	releaseLatency = 300 * time.Millisecond
	maxSpaceWait   = 5 * time.Second
	// shortReleaseLatency replaces releaseLatency in a series of waits that has lasted maxSpaceWait.
	shortReleaseLatency = 20 * time.Millisecond
)

// change is the addition or a release of an orphan.
type change struct {
	file protocol.FileID
	time time.Time
}

func (r *Reaper) noteChangeLocked(file protocol.FileID) {
	r.changes = append(r.listRecentChangesLocked(), change{file, time.Now()})
}

func (r *Reaper) listRecentChangesLocked() []change {
	for now := time.Now(); len(r.changes) > 0 && now.Sub(r.changes[0].time) >= releaseLatency; {
		r.changes = r.changes[1:]
	}
	return r.changes
}

func (r *Reaper) hasWorkLocked() bool { return r.isWorking || len(r.added)+len(r.released) > 0 }

// WaitForSpace waits until the files are freed that were unlinked or closed before a call
// which is callAge old. It returns false at once if there can be none. The limits count from
// the call's arrival, so the waits of calls that queue for one file do not add up.
func (r *Reaper) WaitForSpace(callAge time.Duration) (mayHaveFreed bool) {
	arrival := time.Now().Add(-callAge)
	r.mu.Lock()
	mayHaveFreed = r.hasWorkLocked() || len(r.listRecentChangesLocked()) > 0
	r.mu.Unlock()
	if !mayHaveFreed && r.directory.isEmpty() {
		return false
	}
	time.Sleep(r.planWait(callAge, mayHaveFreed))
	r.waitForPendingWork(arrival.Add(maxSpaceWait))
	return true
}

// planWait returns how long a call that is callAge old waits for a release. A client's kernel sends
// the calls for one inode in series, so their waits add up, and must be short unless an orphan has changed.
func (r *Reaper) planWait(callAge time.Duration, hasRecentChange bool) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	now, latency := time.Now(), releaseLatency
	if now.Sub(r.seriesEnd) > releaseLatency {
		r.seriesStart = now
	} else if !hasRecentChange && now.Sub(r.seriesStart) > maxSpaceWait {
		latency = shortReleaseLatency
	}
	wait := max(latency-callAge, 0)
	if end := now.Add(wait); end.After(r.seriesEnd) {
		r.seriesEnd = end
	}
	return wait
}

// WaitForRecentOrphans waits until the files that were just unlinked or released are freed,
// or have stayed in use for releaseLatency. beforeWait runs first, if there are any.
func (r *Reaper) WaitForRecentOrphans(beforeWait func()) {
	deadline := time.Now().Add(maxSpaceWait)
	r.mu.Lock()
	changes, hasWork := r.listRecentChangesLocked(), r.hasWorkLocked()
	r.mu.Unlock()
	if len(changes) == 0 && !hasWork {
		return
	}
	beforeWait()
	for _, recent := range changes {
		for r.directory.Contains(recent.file) && time.Since(recent.time) < releaseLatency {
			time.Sleep(batchInterval)
		}
	}
	r.waitForPendingWork(deadline)
}

// waitForPendingWork waits until deadline for the running round, and for the one that takes the queued files.
func (r *Reaper) waitForPendingWork(deadline time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	lastRound := r.roundCount
	if r.isWorking {
		lastRound++
	}
	if len(r.added)+len(r.released) > 0 {
		lastRound++
	}
	for r.roundCount < lastRound && time.Now().Before(deadline) {
		r.mu.Unlock()
		time.Sleep(batchInterval)
		r.mu.Lock()
	}
}
