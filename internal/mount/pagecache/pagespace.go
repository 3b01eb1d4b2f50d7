package pagecache

import (
	"bytes"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A store to a hole needs space, but sends no request, and its writeback may come after the
// program has exited. The READ of the page is the last moment at which a full disk can stop it.
//
// Invariant: a file whose holes do not fit on the volume has no more pages of zeros in the page
// cache, since they were last written back, than the volume had space for. Nothing is reserved.
// The pages that a process reads which cannot store to them are exempt.

const (
	// maxUncheckedSize is how many bytes of zeros may be read between two queries of the free space.
	maxUncheckedSize = 64 << 20
	// spaceMargin is for the file system's own blocks, and for an instruction that needs several pages.
	spaceMargin = 64 << 10
	// mappingInspectionTimeout ends the deadlock with a fault that holds the lock of its address space.
	mappingInspectionTimeout = 2 * time.Second
)

// zeroPageBudget counts the bytes in a node's pages of zeros. filePages.mu guards it.
type zeroPageBudget struct {
	cachedSize uint64 // read since the pages were last dropped
	credit     uint64 // what may be read before the next query
}

var zeroPage = make([]byte, os.Getpagesize())

func countZeroPageBytes(data []byte) (size uint64) {
	for page := range slices.Chunk(data, len(zeroPage)) {
		if bytes.HasPrefix(zeroPage, page) {
			size += uint64(len(zeroPage))
		}
	}
	return size
}

// checkZeroPages gives ENOSPC if the volume lacks space for the holes in data, which a handle that can dirty it has read.
// If mustReread, it has dropped the other pages, and the caller must discard data.
func (m *Manager) checkZeroPages(source *inode.Handle, c *filePages, in *fuse.ReadIn, data []byte) (mustReread bool, status fuse.Status) {
	size := countZeroPageBytes(data)
	c.mu.Lock()
	defer c.mu.Unlock()
	if size > c.space.credit {
		c.mu.Unlock()
		freeSize, isLimited := m.querySpace(source)
		isReadahead := int(in.Size) > len(zeroPage) // After its failure the kernel reads the one page that it needs.
		isExempt := isLimited && (!m.mayStore(source.Node, in.Pid) || !isReadahead && m.isAllocated(source, in.Offset))
		c.mu.Lock()
		neededSize := c.space.cachedSize + size + spaceMargin
		if isReadahead {
			neededSize += spaceMargin
		}
		switch {
		case !isLimited:
			c.space.credit = size + maxUncheckedSize
		case neededSize <= freeSize:
			c.space.credit = size + min(maxUncheckedSize, (freeSize-neededSize)/2)
		case isExempt:
			c.space.credit = size
		case !isReadahead && freeSize >= 2*spaceMargin: // The writeback shows which of the pages need space.
			c.waiting[in] = struct{}{}
			defer delete(c.waiting, in)
			c.signalLocked()
			m.releasePagesLocked(c, source.Node, unnumberedRecall)
			return true, fuse.OK
		default:
			return false, fuse.Status(unix.ENOSPC)
		}
	}
	c.space.cachedSize, c.space.credit = c.space.cachedSize+size, c.space.credit-size
	return false, fuse.OK
}

// querySpace returns the space that any user may use, if that is known to be less than the holes in the file of source.
func (m *Manager) querySpace(source *inode.Handle) (freeSize uint64, isLimited bool) {
	opener := source.GetOpener()
	found, status := m.server.Send(&protocol.Request{Op: protocol.OpLookup, Caller: opener, Target: protocol.Location{Base: source.Node.Reference}})
	if !status.Ok() {
		return 0, false
	}
	attributes := &found.GetLastEntry().Attributes
	holeSize := attributes.Size - min(attributes.Size, 512*attributes.BlockCount)
	if holeSize == 0 {
		return 0, false
	}
	reply, status := m.server.Send(&protocol.Request{Op: protocol.OpGetUsage, Caller: opener})
	if !status.Ok() {
		return 0, false
	}
	freeSize = reply.Usage.AvailableBlockCount * reply.Usage.BlockSize
	return freeSize, freeSize < holeSize+spaceMargin
}

// mayStore is false if the thread reads pages for a copy, or has no mapping through which it could change file.
func (m *Manager) mayStore(file *inode.Node, threadID uint32) bool {
	var isReader atomic.Bool
	monotime.WaitWithTimeout(func() {
		thread := caller.NewThread(threadID)
		defer thread.Close()
		invocation, _ := thread.ReadInvocation()
		isCopying := !invocation.IsFault && slices.Contains([]uint64{unix.SYS_SENDFILE, unix.SYS_SPLICE, unix.SYS_COPY_FILE_RANGE}, invocation.Number)
		isReader.Store(isCopying || !thread.MayStoreToFile(m.device.GetNumber(), file.Reference.ID.Inode))
	}, mappingInspectionTimeout)
	return !isReader.Load()
}

// isAllocated reports whether the server has data, and no hole, at offset.
func (m *Manager) isAllocated(source *inode.Handle, offset uint64) bool {
	request := source.NewOwnRequest(protocol.OpSeek)
	request.Offset, request.Mode, request.Flags = offset, unix.SEEK_DATA, protocol.FlagPageCache // which waits for no other client
	reply, status := m.server.Send(request)
	return status.Ok() && reply.Offset == offset
}
