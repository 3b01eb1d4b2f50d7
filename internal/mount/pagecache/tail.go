package pagecache

import (
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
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
	lastTimeout atomic.Pointer[readTimeout] // needs no lock
	activeReads []*pageRead
	extensions  []*extension // in progress
	isPadded    bool
	paddedFrom  uint64
	surplusEnd  uint64 // the end of the data that READs may have returned beyond i_size, or zero

	// isOutdated means that the pages from outdatedFrom on must be dropped. It is read without the lock.
	isOutdated    atomic.Bool
	outdatedFrom  uint64
	outdatedCount uint64
}

// pageRead is a READ into the page cache that is in progress.
type pageRead struct{ maxAnnouncedSize uint64 }

// announceSize outdates the padding below size, before anything raises i_size to that. DropOutdatedTail must come between the two.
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

// DropOutdatedTail drops the padding that an announced size would expose. It waits
// for writeback, so neither a writeback nor a truncation may call it.
func (m *Manager) DropOutdatedTail(file *inode.Node) {
	tail := &getSize(file).tail
	if !tail.isOutdated.Load() {
		return
	}
	m.nodes.Lock()
	offset, outdatedCount := tail.outdatedFrom, tail.outdatedCount
	m.nodes.Unlock()

	cache, _, _ := m.getFilePages(file)
	cache.mu.Lock()
	m.invalidateLocked(cache, file, pageRange{offset: offset})
	cache.mu.Unlock()

	m.nodes.Lock()
	defer m.nodes.Unlock()
	if tail.outdatedCount == outdatedCount {
		tail.isOutdated.Store(false)
	}
}

// ReadPages is readPagesOnce, repeated while its reply ends below a size that was announced
// meanwhile, or may be older than the pages that an open has kept, and once after overdue recalls.
func (m *Manager) ReadPages(source *inode.Handle, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	cache, _, _ := m.getFilePages(source.Node)
	defer cache.trackRead(in)()
	for hasYielded := false; ; {
		read, openCount := m.beginPageRead(source.Node), cache.beginVersionedRead()
		reply, status := m.readPagesOnce(source, in, request, output)
		isCurrent, extensions := m.endPageRead(source.Node, read, in, reply, status)
		for _, pending := range extensions {
			pending.waitUntilApplied()
		}
		switch {
		case !status.Ok():
			return reply, status
		case !hasYielded && m.client.HasOverdueRecalls():
			m.waitForOverdueRecalls(cache, in)
			hasYielded = true
		case isCurrent && cache.endVersionedRead(openCount, reply.Offset):
			return reply, status
		}
		reply.Recycle()
	}
}

func (m *Manager) beginPageRead(file *inode.Node) *pageRead {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	read := new(pageRead)
	getSize(file).tail.activeReads = append(getSize(file).tail.activeReads, read)
	return read
}

// endPageRead returns false if the kernel must not get the reply, and the extensions that must precede it.
func (m *Manager) endPageRead(file *inode.Node, read *pageRead, in *fuse.ReadIn, reply *protocol.Reply, status fuse.Status) (isCurrent bool, _ []*extension) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	s, tail := getSize(file), &getSize(file).tail
	tail.activeReads = slices.DeleteFunc(tail.activeReads, func(other *pageRead) bool { return other == read })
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

func (s *tailState) recordPadding(offset uint64) {
	if !s.isPadded || offset < s.paddedFrom {
		s.isPadded, s.paddedFrom = true, offset
	}
}

// waitForOverdueRecalls delays a READ into the page cache until the overdue recalls have ended. Those
// skip its locked pages meanwhile, so the caller must read the data again afterwards.
func (m *Manager) waitForOverdueRecalls(c *filePages, in *fuse.ReadIn) {
	c.mu.Lock()
	c.waiting[in] = struct{}{}
	c.signalLocked()
	c.mu.Unlock()
	// As a call on another file, which cannot fail: a refresh of this one sets i_size, and may then wait for these pages.
	_ = m.client.WaitForOverdueRecalls(protocol.FileID{})
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.waiting, in)
}
