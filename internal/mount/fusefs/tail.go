package fusefs

import (
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel pads a short READ into the page cache with zeros, and sendfile and
// mappings show them as data once i_size is beyond that READ's end.
//
// Invariant: no size reaches the kernel while it has, or is about to get, the
// padding of a READ that ended below that size. So every size is announced first.
// A padded page is then dropped, and a READ in progress is repeated.

// tailState is what the mount knows of a node's page reads and their padding. nodeTable.mu guards it.
type tailState struct {
	lastTimeout atomic.Pointer[readTimeout] // needs no lock
	activeReads []*pageRead
	isPadded    bool
	paddedFrom  uint64

	// isOutdated means that the pages from outdatedFrom on must be dropped. It is read without the lock.
	isOutdated    atomic.Bool
	outdatedFrom  uint64
	outdatedCount uint64
}

// pageRead is a READ into the page cache that is in progress.
type pageRead struct{ maxAnnouncedSize uint64 }

// announceSize precedes anything that may raise i_size to size. dropOutdatedTail must come between the two.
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

// dropOutdatedTail drops the padding that an announced size would expose. It waits
// for writeback, so neither a writeback nor a truncation may call it.
func (fs *fileSystem) dropOutdatedTail(file *node) {
	tail := &file.size.tail
	if !tail.isOutdated.Load() {
		return
	}
	fs.nodes.mu.Lock()
	offset, outdatedCount := tail.outdatedFrom, tail.outdatedCount
	fs.nodes.mu.Unlock()

	cache, _, _ := fs.nodes.getPageCache(file)
	cache.mu.Lock()
	fs.invalidateLocked(cache, file, pageRange{offset: offset})
	cache.mu.Unlock()

	fs.nodes.mu.Lock()
	defer fs.nodes.mu.Unlock()
	if tail.outdatedCount == outdatedCount {
		tail.isOutdated.Store(false)
	}
}

// readCurrentPages is readPagesOnce, repeated while its reply ends below a size that was announced
// meanwhile, or may be older than the pages that an open has kept, and once after overdue recalls.
func (fs *fileSystem) readCurrentPages(source *handle, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	cache, _, _ := fs.nodes.getPageCache(source.node)
	for hasYielded := false; ; {
		read, openCount := fs.nodes.beginPageRead(source.node), cache.beginVersionedRead()
		reply, status := fs.readPagesOnce(source, in, request, output)
		isShort, end := status.Ok() && len(reply.Data) < int(in.Size), uint64(0)
		if isShort {
			end = in.Offset + uint64(len(reply.Data))
		}
		isCurrent := fs.nodes.endPageRead(source.node, read, isShort, end)
		switch {
		case !status.Ok():
			return reply, status
		case !hasYielded && fs.client.HasOverdueRecalls():
			fs.yieldToOverdueRecalls(cache, in)
			hasYielded = true
		case isCurrent && cache.endVersionedRead(openCount, reply.Offset):
			return reply, status
		}
		reply.Recycle()
	}
}

func (t *nodeTable) beginPageRead(file *node) *pageRead {
	t.mu.Lock()
	defer t.mu.Unlock()
	read := new(pageRead)
	file.size.tail.activeReads = append(file.size.tail.activeReads, read)
	return read
}

// endPageRead returns false if the kernel must not get the reply. end is where a reply that isShort ends.
func (t *nodeTable) endPageRead(file *node, read *pageRead, isShort bool, end uint64) (isCurrent bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	tail := &file.size.tail
	tail.activeReads = slices.DeleteFunc(tail.activeReads, func(other *pageRead) bool { return other == read })
	switch {
	case !isShort:
	case end < read.maxAnnouncedSize:
		return false
	case !tail.isPadded || end < tail.paddedFrom:
		tail.isPadded, tail.paddedFrom = true, end
	}
	return true
}
