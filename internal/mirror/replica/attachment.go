package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
)

// attachment is a primary's view of a standby, from its Join until it is dropped.
// It outlives connections. Primary.mu guards the fields that change.
type attachment struct {
	primary          *Primary
	token, replicaID uint64
	server           string
	isSuccessor      bool // when it joined
	has32BitTimes    bool
	heardAt          time.Duration
	leaseEnd         time.Duration
	dropCause        error
	health           health.Report

	// The catch-up.
	tracker     *volume.ChangeTracker
	offer       atomic.Pointer[journalOffer]
	roundMu     sync.Mutex // held by a round, before Primary.mu
	roundNumber uint64
	round       treecopy.Changes
	resume      func(volume.Mirror) // set while the volume is paused
	paused      volume.PausedState
	pauseTimer  *time.Timer // of the latest pause

	isAttached, isReady bool
	hasLogStream        atomic.Bool // set with the first sender
	sender              *logSender  // nil until the standby opens a log stream
	unflushedParts      []Part      // in the order of the log; retained until the standby has flushed them
	payloads            payloadQueues
	undoWaits           undoWaits

	flushed, applied standbyProgress // of its log, by the End of a batch, and of its tree

	writingEnd wal.Position  // of the batch that the primary is writing to its own disk, or zero
	writeStart time.Duration // of that batch
}

func (a *attachment) resumeLocked(mirror volume.Mirror) {
	if a.resume != nil {
		a.resume(mirror)
		a.resume, a.paused = nil, volume.PausedState{}
	}
}

// attachLocked ends the pause at position, and ships the log from there on.
func (a *attachment) attachLocked(position wal.Position) {
	a.tracker.Stop()
	a.applied.position = position // the position of no record
	a.resumeLocked(a)
	a.isAttached = true
}

// Ship implements volume.Mirror.
func (a *attachment) Ship(batch *record.ShippedBatch) (wait func() error) {
	p := a.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	end := batch.End
	a.writingEnd, a.writeStart = end, p.volume.ReadClock()
	isFlushed := a.addWaitLocked(&a.flushed, end)
	a.addPartLocked(Part{*batch, true})
	return func() error {
		p.mu.Lock()
		if a.writingEnd == end {
			a.writingEnd = 0
		}
		a.unlockAndWait(&a.flushed, isFlushed)
		return p.volume.Err()
	}
}

// AcceptsEarlyParts implements mirroring.Mirror. A standby that fetches the log would flush each part.
func (a *attachment) AcceptsEarlyParts() bool { return a.hasLogStream.Load() }

// ShipEarly implements mirroring.Mirror.
func (a *attachment) ShipEarly(part *record.ShippedBatch) {
	a.primary.mu.Lock()
	defer a.primary.mu.Unlock()
	a.addPartLocked(Part{*part, false})
}

// addPartLocked may release mu.
func (a *attachment) addPartLocked(part Part) {
	part.Batch.Retain()
	if a.unflushedParts = append(a.unflushedParts, part); a.sender != nil {
		a.primary.sendLocked(a.sender, part)
	} else {
		a.primary.notifyLocked() // for Fetch
	}
}

// noteFlushedLocked records that the standby has flushed the batches that end at or before position.
func (a *attachment) noteFlushedLocked(position wal.Position) {
	count := 0
	for ; count < len(a.unflushedParts) && a.unflushedParts[count].Batch.End <= position; count++ {
		a.unflushedParts[count].Batch.Release()
	}
	a.unflushedParts = slices.Delete(a.unflushedParts, 0, count)
	a.flushed.advance(position, a.primary.volume.ReadClock())
}

// Drop implements volume.Mirror.
func (a *attachment) Drop(cause error) {
	p := a.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	for a.dropCause = cmp.Or(a.dropCause, cause); p.standby == a && p.volume.Err() == nil; {
		p.waitLocked(nil)
	}
}

func (a *attachment) getLagLocked() time.Duration {
	now := a.primary.volume.ReadClock()
	return max(a.flushed.getLag(now), a.payloads.getLag(now))
}

func (a *attachment) isOwnWriteOverdueLocked() bool {
	now := a.primary.volume.ReadClock()
	return a.writingEnd != 0 && a.flushed.position >= a.writingEnd && now-a.writeStart > flushTimeout || a.payloads.isPrimarySyncOverdue(now)
}

// findFaultLocked returns why calls should no longer wait for the standby, or nil.
// Until that is recorded, the fault may pass.
func (a *attachment) findFaultLocked() error {
	p := a.primary
	now, timeout := p.volume.ReadClock(), copySilenceTimeout
	if a.isAttached {
		timeout = silenceTimeout
	}
	switch {
	case a.dropCause != nil:
		return a.dropCause
	case now-a.heardAt > timeout:
		return fmt.Errorf("it was silent for %v", timeout)
	case a.isAttached && p.connectionCounts[a.server] == 0 && now-p.disconnectedAt > disconnectionTimeout:
		return errors.New("it has closed its connections")
	case a.getLagLocked() > flushTimeout:
		return fmt.Errorf("it has not flushed the log within %v; check its disk", flushTimeout)
	case a.applied.getLag(now) > flushTimeout:
		return fmt.Errorf("it has applied no change for %v; check its disk", flushTimeout)
	case a.undoWaits.waiterCount > 0 && now-a.undoWaits.progressedAt > flushTimeout:
		return fmt.Errorf("it has saved none of the data that a write replaces for %v; check its disk", flushTimeout)
	}
	return nil
}
