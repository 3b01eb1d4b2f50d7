package pagecache

import (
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
// program has exited. So the server reserves space for the holes in each page that an owner reads,
// and a READ fails if they do not fit. The pages that a process reads which cannot store to them are exempt.

// mappingInspectionTimeout ends the deadlock with a fault that holds the lock of its address space.
const mappingInspectionTimeout = 2 * time.Second

// readStorablePages is readOwnedPages with a reservation.
func (m *Manager) readStorablePages(source *inode.Handle, c *filePages, in *fuse.ReadIn, request *protocol.Request, output []byte) (*protocol.Reply, fuse.Status) {
	request.SetStorableLength(uint64(in.Size))
	reply, status := m.readOwnedPages(source, c, in, request, output)
	switch {
	case status != fuse.Status(unix.ENOSPC):
		return reply, status
	case !canDirtyPages(source) || !m.mayStore(source.Node, in.Pid):
		request.SetStorableLength(0)
		return m.readOwnedPages(source, c, in, request, output)
	case int(in.Size) > os.Getpagesize(): // After a failed readahead, the kernel reads the one page that it needs.
		return nil, status
	}
	// Only a claim may wait while the server recalls reserved pages, which include this file's.
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		reply, status = m.readAsWaiterLocked(c, source.Node, in, request, func() (*protocol.Reply, fuse.Status) {
			for c.isClaiming {
				c.waitLocked()
			}
			return m.claimPagesLocked(source, c, *request)
		})
		if !status.Ok() || reply != nil {
			return reply, status
		}
	}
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
