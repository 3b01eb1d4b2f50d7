package replica

import (
	"cmp"
	"slices"

	"nelmark.example/nelfs/internal/storage/wal"
)

// appliedWait is shared by the replies that wait for the standby's tree to have the record at position.
// Thousands may wait at once, so progress wakes only those that it ends.
type appliedWait struct {
	position wal.Position
	done     chan struct{}
}

// WaitUntilApplied implements mirroring.Mirror.
func (a *attachment) WaitUntilApplied(position wal.Position) {
	p := a.primary
	p.mu.Lock()
	if position <= a.appliedPosition || p.standby != a {
		p.mu.Unlock()
		return
	}
	sender, isOnlyWaiter := a.sender, len(a.appliedWaits) == 0
	if isOnlyWaiter {
		a.progressedAt = p.volume.ReadClock()
	}
	index, isPresent := slices.BinarySearchFunc(a.appliedWaits, position, func(wait appliedWait, position wal.Position) int {
		return cmp.Compare(wait.position, position)
	})
	if !isPresent {
		a.appliedWaits = slices.Insert(a.appliedWaits, index, appliedWait{position, make(chan struct{})})
	}
	done := a.appliedWaits[index].done
	if p.mu.Unlock(); isOnlyWaiter {
		sender.pollUntil(done)
	}
	select {
	case <-done:
	case <-p.volume.Done():
	}
}

// noteAppliedLocked records that the standby's tree has the records up to position.
func (a *attachment) noteAppliedLocked(position wal.Position) {
	if position > a.appliedPosition {
		a.appliedPosition, a.progressedAt = position, a.primary.volume.ReadClock()
		a.endAppliedWaitsLocked(position)
	}
}

func (a *attachment) endAppliedWaitsLocked(position wal.Position) {
	for len(a.appliedWaits) > 0 && a.appliedWaits[0].position <= position {
		close(a.appliedWaits[0].done)
		a.appliedWaits = a.appliedWaits[1:]
	}
}
