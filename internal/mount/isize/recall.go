package isize

import (
	"time"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// RecalledSize is a size from the server's latest refresh of a file. It is no
// older than the changes which that refresh is for, or than any lower size in an earlier reply.
type RecalledSize struct {
	Size       uint64 // zero if there is none
	clock      uint64 // inode.Table.clock at its arrival
	ReceivedAt time.Duration
}

// maxRecalledSizeAge is far below the time after which a refresh can have been missed.
const maxRecalledSizeAge = 100 * time.Millisecond

// RecordRecallLocked records the size in a recall, or zero if it has none.
func (s *Model) RecordRecallLocked(size uint64) {
	s.recalled = RecalledSize{size, s.nodes.GetClock(), monotime.Now()}
}

// GetRecalledSize returns the size that TakeRecalledSize has not taken.
func (s *Model) GetRecalledSize() RecalledSize {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	return s.recalled
}

// CheckRecalledSize reports whether a truncation has followed recalled, and whether i_size is at most that size.
func (s *Model) CheckRecalledSize(recalled RecalledSize) (isSuperseded, isCurrent bool) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	return s.appendOffsets.truncatedAt > recalled.clock || s.recalled.Size != 0 && s.recalled.Size < recalled.Size, s.maximum <= recalled.Size
}

// TakeRecalledSize returns the file's attributes with its recalled size, or nil unless raising i_size to that is a refresh.
func (s *Model) TakeRecalledSize() (attributes *protocol.Attributes, _ Attempt) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	recalled := s.recalled
	s.recalled = RecalledSize{}
	if recalled.Size == 0 || s.maximum > recalled.Size || s.confirmedAt > recalled.clock || monotime.Now()-recalled.ReceivedAt > maxRecalledSizeAge {
		return nil, Attempt{}
	}
	s.tail.announceSize(recalled.Size)
	s.maximum = recalled.Size
	attributes = new(s.node.Attributes)
	attributes.Size = recalled.Size
	return attributes, s.BeginAttemptLocked()
}
