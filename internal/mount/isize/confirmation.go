package isize

import (
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Action is what gives the kernel an observed size.
type Action int

// The results of ChooseAction.
const (
	KeepSize Action = iota
	// DiscardReplies: the file has returned to this size, and a reply in flight may have another.
	DiscardReplies
	ExtendSize
	ReplaceSize
	ObserveAgain
)

// ChooseAction returns what gives the kernel the observed size, and resetCount, for RecordConfirmation.
func (s *Model) ChooseAction(observed Observation) (Action, uint64) {
	if observed.Attributes == nil {
		return ObserveAgain, 0
	}
	s.nodes.Lock()
	defer s.nodes.Unlock()
	size := observed.Attributes.Size
	limit := s.GetLimitLocked(observed)
	s.tail.announceSize(size)
	switch isCurrent := size <= s.minimum && s.maximum <= limit; {
	case isCurrent && !s.hasPermissionChange && size > 0 && s.MayHaveUnappliedWriteLocked(s.hasPages):
		return ExtendSize, s.resetCount
	case isCurrent && s.modifyTime == observed.Attributes.ModifyTime:
		return KeepSize, s.resetCount
	case isCurrent && !s.hasPermissionChange:
		return DiscardReplies, s.resetCount
	case s.IsOutdatedLocked(observed):
		return ObserveAgain, s.resetCount
	case s.maximum <= limit && !s.hasPermissionChange:
		s.maximum = max(s.maximum, size) // now, so that a smaller reply during the extension counts as a reset
		return ExtendSize, s.resetCount
	default:
		return ReplaceSize, s.resetCount
	}
}

// ChooseExtension reports whether ExtendSize can take the place of ReplaceSize, if permissions do not matter.
func (s *Model) ChooseExtension(observed Observation) bool {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	size := observed.Attributes.Size
	if size == 0 || s.maximum > s.GetLimitLocked(observed) {
		return false
	}
	s.maximum = max(s.maximum, size)
	return true
}

// RecordConfirmation records that i_size was at least attributes.Size, or equal to
// it if isExact. It returns false if a reply since resetCount may have undone that.
func (s *Model) RecordConfirmation(attributes *protocol.Attributes, resetCount uint64, isExact bool) bool {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	size := attributes.Size
	s.maximum = max(s.maximum, size)
	s.nodes.MarkChangedLocked(s.node) // for HasNewerState
	s.confirmedAt = s.nodes.GetClock()
	if s.resetCount != resetCount {
		return false
	}
	s.modifyTime = attributes.ModifyTime
	if s.pendingTruncationCount == 0 && !s.IsResetPending() {
		s.minimum = max(s.minimum, size)
	}
	mayApplyWrite := s.maxWriteEnd > size && monotime.Now()-s.lastWriteTime < ReplyApplyTime
	if isExact && !mayApplyWrite && s.node.Attributes == *attributes {
		s.maximum = size
	}
	if s.node.Attributes.Mode != 0 && s.node.Attributes.Size < size {
		s.node.Attributes = *attributes
	}
	return true
}

// BeginMinimumSize reports whether i_size may be below the observed size, and nothing has lowered it deliberately since.
func (s *Model) BeginMinimumSize(observed Observation) (resetCount uint64, isNeeded bool) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	size := observed.Attributes.Size
	if size <= s.minimum || observed.Clock != s.observedAt || s.IsTruncating.Load() || s.appendOffsets.truncatedAt > observed.Clock {
		return 0, false
	}
	s.maximum = max(s.maximum, size)
	return s.resetCount, true
}

// BeginObservation returns the clock for an Observation. The caller must exclude other confirmations.
func (s *Model) BeginObservation() uint64 {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	s.observedAt = s.nodes.GetClock()
	return s.nodes.GetClock()
}
