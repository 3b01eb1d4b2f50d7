package session

import "time"

// deadlineExtension is a client's promise to report none of its unanswered
// mutations below sequenceLimit as failed before deadline.
type deadlineExtension struct {
	sequenceLimit uint64
	deadline      time.Duration
}

// ExtendDeadlines moves the deadlines of the mutations below sequenceLimit to deadline, unless they are later.
// It ignores a ping that a later one has overtaken on a secondary connection.
func (s *Session) ExtendDeadlines(sequenceLimit uint64, deadline time.Duration) {
	for {
		previous := s.extension.Load()
		if previous != nil && previous.sequenceLimit > sequenceLimit || s.extension.CompareAndSwap(previous, &deadlineExtension{sequenceLimit, deadline}) {
			return
		}
	}
}

// GetDeadline returns the current deadline of the mutation that was sent with sequence and sentDeadline.
func (s *Session) GetDeadline(sequence uint64, sentDeadline time.Duration) time.Duration {
	if extension := s.extension.Load(); extension != nil && sequence < extension.sequenceLimit {
		return max(sentDeadline, extension.deadline)
	}
	return sentDeadline
}
