package replica

import (
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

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
	heardAt          time.Duration
	leaseEnd         time.Duration
	dropCause        error

	// The catch-up.
	tracker     *volume.ChangeTracker
	roundMu     sync.Mutex // held by a round, before Primary.mu
	roundNumber uint64
	round       treecopy.Changes
	resume      func(volume.Mirror) // set while the volume is paused
	paused      volume.PausedState

	isAttached, isReady bool
	batch               *record.ShippedBatch // the last one
	shippedAt           time.Duration
	isFlushed           bool // batch, by the standby
	isWriting           bool // batch, to the primary's own disk
	payloads            payloadQueues
	undoWaits           undoWaits

	// The standby's tree has the records up to appliedPosition, and replies wait for those up to awaitedPosition.
	appliedPosition, awaitedPosition wal.Position
	progressedAt                     time.Duration // when appliedPosition last grew, or fell behind
}

func (a *attachment) resumeLocked(mirror volume.Mirror) {
	if a.resume != nil {
		a.resume(mirror)
		a.resume, a.paused = nil, volume.PausedState{}
	}
}

// Ship implements volume.Mirror.
func (a *attachment) Ship(batch *record.ShippedBatch) (wait func() error) {
	p := a.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	a.batch, a.shippedAt, a.isFlushed, a.isWriting = batch, p.volume.ReadClock(), false, true
	p.notifyLocked()
	return func() error {
		p.mu.Lock()
		defer p.mu.Unlock()
		for a.isWriting = false; !a.isFlushed && p.standby == a && p.volume.Err() == nil; {
			p.waitLocked(nil)
		}
		return p.volume.Err()
	}
}

// WaitUntilApplied implements volume.Mirror.
func (a *attachment) WaitUntilApplied(position wal.Position) {
	p := a.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	if a.awaitedPosition <= a.appliedPosition {
		a.progressedAt = p.volume.ReadClock()
	}
	for a.awaitedPosition = max(a.awaitedPosition, position); a.appliedPosition < position && p.standby == a && p.volume.Err() == nil; {
		p.waitLocked(nil)
	}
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
	if a.batch == nil || a.isFlushed {
		return a.payloads.getLag(now)
	}
	return max(now-a.shippedAt, a.payloads.getLag(now))
}

func (a *attachment) isOwnWriteOverdueLocked() bool {
	now := a.primary.volume.ReadClock()
	return a.isWriting && a.isFlushed && now-a.shippedAt > flushTimeout || a.payloads.isPrimarySyncOverdue(now)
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
	case a.isAttached && p.connectionCount == 0 && now-p.disconnectedAt > disconnectionTimeout:
		return errors.New("it has closed its connections")
	case a.getLagLocked() > flushTimeout:
		return fmt.Errorf("it has not flushed the log within %v; check its disk", flushTimeout)
	case a.awaitedPosition > a.appliedPosition && now-a.progressedAt > flushTimeout:
		return fmt.Errorf("it has applied no change for %v; check its disk", flushTimeout)
	case a.undoWaits.waiterCount > 0 && now-a.undoWaits.progressedAt > flushTimeout:
		return fmt.Errorf("it has saved none of the data that a write replaces for %v; check its disk", flushTimeout)
	}
	return nil
}
