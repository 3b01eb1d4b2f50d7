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

// Attempt is the state of a Model before the kernel gets a size. RecordConfirmation compares it with the state afterwards.
type Attempt struct {
	resetCount uint64
	mayBeReset bool // by an earlier reply, which the kernel may apply after that size
}

// BeginAttemptLocked returns the argument for RecordConfirmation.
func (s *Model) BeginAttemptLocked() Attempt { return Attempt{s.resetCount, s.mayBeResetLocked()} }

func (s *Model) mayBeResetLocked() bool { return s.pendingTruncationCount > 0 || s.IsResetPending() }

// ChooseAction returns what gives the kernel the observed size.
func (s *Model) ChooseAction(observed Observation) (Action, Attempt) {
	if observed.Attributes == nil {
		return ObserveAgain, Attempt{}
	}
	s.nodes.Lock()
	defer s.nodes.Unlock()
	size := observed.Attributes.Size
	limit, attempt := s.GetLimitLocked(observed), s.BeginAttemptLocked()
	s.tail.announceSize(size)
	switch isCurrent := size <= s.minimum && s.maximum <= limit; {
	case isCurrent && !s.hasPermissionChange && size > 0 && s.MayHaveUnappliedWriteLocked(s.hasPages):
		return ExtendSize, attempt
	case isCurrent && s.modifyTime == observed.Attributes.ModifyTime:
		return KeepSize, attempt
	case isCurrent && !s.hasPermissionChange:
		return DiscardReplies, attempt
	case s.IsOutdatedLocked(observed):
		return ObserveAgain, attempt
	case s.maximum <= limit && !s.hasPermissionChange:
		s.maximum = max(s.maximum, size) // now, so that a smaller reply during the extension counts as a reset
		return ExtendSize, attempt
	default:
		return ReplaceSize, attempt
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
// it if isExact. It returns false if a reply since attempt may have undone that.
func (s *Model) RecordConfirmation(attributes *protocol.Attributes, attempt Attempt, isExact bool) bool {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	size := attributes.Size
	s.maximum = max(s.maximum, size)
	s.nodes.MarkChangedLocked(s.node) // for HasNewerState
	s.confirmedAt = s.nodes.GetClock()
	if s.resetCount != attempt.resetCount {
		return false
	}
	s.modifyTime = attributes.ModifyTime
	if !attempt.mayBeReset && !s.mayBeResetLocked() {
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
func (s *Model) BeginMinimumSize(observed Observation) (_ Attempt, isNeeded bool) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	size := observed.Attributes.Size
	if size <= s.minimum || observed.Clock != s.observedAt || s.IsTruncating.Load() || s.appendOffsets.truncatedAt > observed.Clock {
		return Attempt{}, false
	}
	s.maximum = max(s.maximum, size)
	return s.BeginAttemptLocked(), true
}

// BeginObservation returns the clock for an Observation. The caller must exclude other confirmations.
func (s *Model) BeginObservation() uint64 {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	s.observedAt = s.nodes.GetClock()
	return s.nodes.GetClock()
}
