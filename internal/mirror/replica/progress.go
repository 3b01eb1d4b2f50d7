package replica

import (
	"cmp"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/wal"
)

// standbyProgress is how far the standby has flushed or applied the log, and who waits for more. Primary.mu guards it.
type standbyProgress struct {
	position   wal.Position
	waits      []positionWait // by ascending position, all above position
	advancedAt time.Duration  // when position last grew, or fell behind
}

// positionWait is shared by all who wait for one position. Thousands may wait at once, so progress wakes only those that it ends.
type positionWait struct {
	position wal.Position
	done     chan struct{}
}

// advance raises the position, and ends the waits up to it.
func (s *standbyProgress) advance(position wal.Position, now time.Duration) {
	if position <= s.position {
		return
	}
	s.position, s.advancedAt = position, now
	for len(s.waits) > 0 && s.waits[0].position <= position {
		close(s.waits[0].done)
		s.waits = s.waits[1:]
	}
}

// getLag returns for how long some wait has seen no progress.
func (s *standbyProgress) getLag(now time.Duration) time.Duration {
	if len(s.waits) == 0 {
		return 0
	}
	return now - s.advancedAt
}

// addWaitLocked returns a channel that is closed once progress reaches position or the standby is detached, or nil if either has happened.
func (a *attachment) addWaitLocked(progress *standbyProgress, position wal.Position) (done <-chan struct{}) {
	if position <= progress.position {
		return nil
	}
	if len(progress.waits) == 0 {
		progress.advancedAt = a.primary.volume.ReadClock()
	}
	index, isPresent := slices.BinarySearchFunc(progress.waits, position, func(wait positionWait, position wal.Position) int {
		return cmp.Compare(wait.position, position)
	})
	if !isPresent {
		progress.waits = slices.Insert(progress.waits, index, positionWait{position, make(chan struct{})})
	}
	return progress.waits[index].done
}

// unlockAndWait releases Primary.mu, and blocks until done, a result of addWaitLocked, is closed or the volume stops.
func (a *attachment) unlockAndWait(progress *standbyProgress, done <-chan struct{}) {
	p := a.primary
	sender, isOnlyWait := a.sender, len(progress.waits) == 1
	if p.mu.Unlock(); done == nil {
		return
	}
	if isOnlyWait {
		sender.pollUntil(done)
	}
	select {
	case <-done:
	case <-p.volume.Done():
	}
}

// WaitUntilApplied implements mirroring.Mirror.
func (a *attachment) WaitUntilApplied(position wal.Position) {
	a.primary.mu.Lock()
	a.unlockAndWait(&a.applied, a.addWaitLocked(&a.applied, position))
}

// noteAppliedLocked records that the standby's tree has the records up to position.
func (a *attachment) noteAppliedLocked(position wal.Position) {
	a.applied.advance(position, a.primary.volume.ReadClock())
}
