package isize

import (
	"slices"

	"nelmark.example/nelfs/internal/mount/inode"
)

// appendOffsets is the range of i_size since this mount's last resize under the kernel's inode lock, and so of
// the offset of the next append. Its minimum remains a lower bound after a truncation, which makes Model.minimum
// zero. It is a single offset unless another client resizes the file. The node table's lock guards it.
type appendOffsets struct {
	minimum, maximum uint64
	// extendedAt and truncatedAt are inode.Table.clock at this mount's latest such
	// changes, which override the size in the reply to an earlier request.
	extendedAt, truncatedAt uint64
	extendedSize            uint64
	notificationCount       int // of ExtendSize calls in progress

	// An open with O_TRUNC zeroes i_size twice: without the inode lock in fuse_open, and
	// with it in handle_truncate. truncatingOpens has those that may not have returned.
	truncatingOpens []truncatingOpen
}

type truncatingOpen struct {
	handle *inode.Handle
	reset  *Reset
}

func (o truncatingOpen) hasReturned() bool {
	return !o.handle.HasPendingTruncation.Load() || o.reset.hasCallEnded()
}

// addTruncatingOpen records open before its reply. clock is a new value of inode.Table.clock.
func (a *appendOffsets) addTruncatingOpen(open truncatingOpen, clock uint64) {
	a.truncatingOpens = append(slices.DeleteFunc(a.truncatingOpens, truncatingOpen.hasReturned), open)
	a.truncatedAt = clock
	a.setRange(0, 0)
}

func (a *appendOffsets) includeSize(size uint64) {
	a.minimum, a.maximum = min(a.minimum, size), max(a.maximum, size)
}

// recordReply records the size in the reply to an upcall that began at clock.
func (a *appendOffsets) recordReply(size, clock uint64) {
	switch {
	case clock < a.truncatedAt: // the kernel discards it
	case clock < a.extendedAt:
		a.includeSize(max(size, a.extendedSize))
	default:
		a.includeSize(size)
	}
}

func (a *appendOffsets) setRange(minimum, maximum uint64) {
	if a.notificationCount > 0 {
		maximum = max(maximum, a.maximum)
	}
	a.minimum, a.maximum = minimum, maximum
}

// narrowAppendOffsets drops the former sizes. The caller knows that no append is in flight.
func (s *Model) narrowAppendOffsets() {
	a := &s.appendOffsets
	a.truncatingOpens = slices.DeleteFunc(a.truncatingOpens, truncatingOpen.hasReturned)
	if len(a.truncatingOpens) > 0 {
		a.minimum = 0
		return
	}
	a.truncatingOpens = nil
	if minimum, maximum := max(a.minimum, s.minimum), min(a.maximum, s.maximum); minimum <= maximum {
		a.setRange(minimum, maximum)
	}
}

// GetAppendOffsetsLocked returns the bounds of appendOffsets, which are all that a handoff carries.
func (s *Model) GetAppendOffsetsLocked() (minimum, maximum uint64) {
	return s.appendOffsets.minimum, s.appendOffsets.maximum
}

// Restore is the inverse of GetAppendOffsetsLocked for a new model. The size becomes unknown.
func (s *Model) Restore(minAppendOffset, maxAppendOffset uint64) {
	s.markUnknown()
	s.appendOffsets.setRange(minAppendOffset, maxAppendOffset)
}

// RecordOpenedSize narrows the append offsets if the open that has confirmed the size has the only handle.
func (s *Model) RecordOpenedSize() {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	if len(s.node.Handles) == 1 {
		s.narrowAppendOffsets()
	}
}

// RecordTruncation resets the append offsets for a reply on which the kernel sets i_size to size under the inode lock.
func (s *Model) RecordTruncation(size uint64) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	s.nodes.AdvanceClockLocked()
	s.appendOffsets.truncatedAt = s.nodes.GetClock()
	s.appendOffsets.setRange(size, size)
	s.narrowAppendOffsets()
}

// RecordExtension updates the append offsets for the reply to a write or fallocate, on which the kernel raises i_size
// to at least end.
func (s *Model) RecordExtension(end uint64) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	a := &s.appendOffsets
	if end > a.minimum {
		s.nodes.AdvanceClockLocked()
		a.extendedAt, a.extendedSize = s.nodes.GetClock(), end
		a.setRange(end, max(a.maximum, end))
	}
	s.narrowAppendOffsets()
}

// CountNotification adds delta to the notifications in progress, of which one raises i_size to size.
func (s *Model) CountNotification(size uint64, delta int) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	a := &s.appendOffsets
	a.maximum = max(a.maximum, size)
	a.notificationCount += delta
}
