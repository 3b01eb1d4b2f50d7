package asyncio

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// sendfile, splice and copy_file_range read and store the file position without f_pos_lock, so they
// can start with the stale one of a positionUpdate. Their first request is then refused. One that
// reads from cached pages makes no request, so a readable file with pages gets no update.

// statusStaleCopy is the result on which programs fall back to read and write.
const statusStaleCopy = fuse.EINVAL

// CheckCopyPosition refuses a request at offset if threadID is in one of those calls, and may have the stale position.
// The offset of a read into the page cache says nothing about the call's, so isExact is false for it.
func (f *File) CheckCopyPosition(threadID uint32, operation caller.Operation, offset uint64, isExact bool) fuse.Status {
	s := &f.ring
	s.mu.Lock()
	mayBeStale := len(s.staleOffsets) > 0 && s.staleOffsets[0] != s.updatedPosition && (!isExact || offset == s.staleOffsets[0])
	s.mu.Unlock()
	if !mayBeStale {
		return fuse.OK
	}
	thread := caller.NewThread(threadID)
	defer thread.Close()
	call := thread.ReadTransfer(0, func() *caller.SystemCall { return new(thread.ReadSystemCall()) }).Call
	descriptor, usesPosition := call.GetCopyDescriptor(operation)
	if !usesPosition {
		return fuse.OK
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	position, _ := thread.ReadPosition(descriptor)
	if s.waitingUpdate == nil && position != s.updatedPosition && !s.isLostLocked(position) { // the program has moved it
		return fuse.OK
	}
	if call.Number == unix.SYS_SPLICE { // which stores its position even after an error
		s.lostPosition = new(s.staleOffsets[0])
	}
	return statusStaleCopy
}
