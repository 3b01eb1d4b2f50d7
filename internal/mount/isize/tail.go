package isize

import (
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel pads a short READ into the page cache with zeros, and sendfile and
// mappings show them as data once i_size is beyond that READ's end. Data that a READ
// returns beyond i_size counts as padding too: a writeback (iomap_writeback_handle_eof),
// a fallocate or a truncation upwards zeroes it in place.
//
// Invariant: no size reaches the kernel while it has, or is about to get, the
// padding of a READ that ended below that size. So every size is announced first.
// A padded page is then dropped, and a READ in progress is repeated.

// tailState is what the mount knows of a node's page reads and their padding. The node table's lock guards it.
type tailState struct {
	activeReads []*PageRead
	extensions  []*Extension // in progress
	isPadded    bool
	paddedFrom  uint64
	surplusEnd  uint64 // the end of the data that READs may have returned beyond i_size, or zero

	// IsOutdatedLocked means that the pages from outdatedFrom on must be dropped. It is read without the lock.
	isOutdated    atomic.Bool
	outdatedFrom  uint64
	outdatedCount uint64
}

// PageRead is a READ into the page cache that is in progress.
type PageRead struct{ maxAnnouncedSize uint64 }

// announceSize outdates the padding below size, before anything raises i_size to that. ClearOutdatedTail must come between the two.
func (s *tailState) announceSize(size uint64) {
	for _, read := range s.activeReads {
		read.maxAnnouncedSize = max(read.maxAnnouncedSize, size)
	}
	if !s.isPadded || size <= s.paddedFrom {
		return
	}
	if !s.isOutdated.Load() || s.paddedFrom < s.outdatedFrom {
		s.outdatedFrom = s.paddedFrom
	}
	s.isPadded = false
	s.outdatedCount++
	s.isOutdated.Store(true)
}

func (s *tailState) recordPadding(offset uint64) {
	if !s.isPadded || offset < s.paddedFrom {
		s.isPadded, s.paddedFrom = true, offset
	}
}

// BeginPageRead returns the argument for EndPageRead.
func (s *Model) BeginPageRead() *PageRead {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	read := new(PageRead)
	s.tail.activeReads = append(s.tail.activeReads, read)
	return read
}

// EndPageRead returns false if the kernel must not get the reply, and the extensions that must precede it.
func (s *Model) EndPageRead(read *PageRead, in *fuse.ReadIn, reply *protocol.Reply, status fuse.Status) (isCurrent bool, _ []*Extension) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	tail := &s.tail
	tail.activeReads = slices.DeleteFunc(tail.activeReads, func(other *PageRead) bool { return other == read })
	if !status.Ok() {
		return true, nil
	}
	isShort, end := len(reply.Data) < int(in.Size), in.Offset+uint64(len(reply.Data))
	switch minSize := max(s.minimum, s.appendOffsets.minimum, in.Offset); {
	case isShort && end < read.maxAnnouncedSize:
		return false, nil
	case end > minSize:
		tail.recordPadding(minSize)
		tail.surplusEnd = max(tail.surplusEnd, end)
		return true, slices.Clone(tail.extensions)
	case isShort:
		tail.recordPadding(end)
	}
	return true, nil
}

// RecordPadding records that the kernel may have zeroed the bytes from offset to the end of that page.
func (s *Model) RecordPadding(offset uint64) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	s.tail.recordPadding(offset)
}

// TakeSurplusEnd returns and clears the end of the data that READs may have returned beyond i_size.
func (s *Model) TakeSurplusEnd() (end uint64) {
	s.nodes.Lock()
	defer s.nodes.Unlock()
	end, s.tail.surplusEnd = s.tail.surplusEnd, 0
	return end
}

// ClearOutdatedTail calls dropFrom, without the table's lock, if an announced size would expose the padding from that offset on.
func (s *Model) ClearOutdatedTail(dropFrom func(offset uint64)) {
	tail := &s.tail
	if !tail.isOutdated.Load() {
		return
	}
	s.nodes.Lock()
	offset, outdatedCount := tail.outdatedFrom, tail.outdatedCount
	s.nodes.Unlock()
	dropFrom(offset)
	s.nodes.Lock()
	defer s.nodes.Unlock()
	if tail.outdatedCount == outdatedCount {
		tail.isOutdated.Store(false)
	}
}
