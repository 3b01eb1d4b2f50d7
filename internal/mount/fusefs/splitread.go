package fusefs

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/transfer"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxSplitReadBufferCount is the longest vector of a readv that is sure to be one call. A
// higher limit would cost small reads an inspection of their caller.
const maxSplitReadBufferCount = 64

// splitRead is a read system call that the kernel sends in several requests, as it does beyond
// 256 page fragments. The first request reads the call's whole range, and the others take their share.
type splitRead struct {
	handle       *inode.Handle // nil if there is no such call
	nextOffset   uint64
	remaining    uint64 // bytes that the kernel has yet to ask for
	tail         transfer.Tail
	reservedSize int64
	memory       *semaphore.Weighted // from which reservedSize is
}

// discard makes any further request of the system call ask the server.
func (s *splitRead) discard() {
	if s.reservedSize > 0 {
		s.memory.Release(s.reservedSize)
	}
	*s = splitRead{}
}

// advance records the answer of count bytes to a request for size.
func (s *splitRead) advance(size uint64, count int) {
	s.nextOffset, s.remaining = s.nextOffset+size, s.remaining-size
	if s.remaining == 0 || uint64(count) < size {
		s.discard()
	}
}

// keepsSplitRead reports whether an idle thread has yet to take the rest of its read, as after a pause
// of the mount. A thread that never does must not keep other reads waiting for the memory.
func (fs *fileSystem) keepsSplitRead(id uint32, thread *upcall.Thread, state *threadState) bool {
	return state.splitRead.handle != nil && thread.IsInSameCall() &&
		!errors.Is(unix.Kill(int(id), 0), unix.ESRCH) && fs.readMemory.TryAcquire(0) // which fails if a read waits
}

// readDirectly answers a READ that bypasses the page cache, and returns the count of bytes in output.
func (fs *fileSystem) readDirectly(source *inode.Handle, header *fuse.InHeader, request *protocol.Request, output []byte) (int, fuse.Status) {
	u := fs.beginUpcall(header)
	defer u.End()
	if u.SystemCallID != 0 { // which ends the state with its system call
		u.SyncState()
		split := &u.threadState.splitRead
		if split.handle == source && split.nextOffset == request.Offset && split.remaining >= request.Length && !u.isFirstPart(request) {
			count := split.tail.MoveTo(output)
			split.advance(request.Length, count)
			return count, fuse.OK
		}
		split.discard()
		if size := u.findSplitReadSize(request); size > request.Length {
			*split = splitRead{handle: source, nextOffset: request.Offset, remaining: size}
			return fs.startSplitRead(split, *request, output)
		}
	}
	reply, status := fs.pages.SendRead(source.Node, request, output)
	if !status.Ok() {
		return 0, status
	}
	defer reply.Recycle()
	return copy(output, reply.Data), fuse.OK
}

// isFirstPart reports whether request is known to start a read, even if the kernel has skipped the BPF run for that call.
func (u *activeUpcall) isFirstPart(request *protocol.Request) bool {
	transfer := u.Thread.ReadTransfer(request.Length, u.GetSystemCall)
	return transfer.IsFirstPart(request.Offset)
}

// findSplitReadSize returns the size of the system call that starts with first, or zero if that is all of it.
func (u *activeUpcall) findSplitReadSize(first *protocol.Request) uint64 {
	if !caller.MayBeSplit(first.Length, maxSplitReadBufferCount) {
		return 0
	}
	transfer := u.Thread.ReadTransfer(first.Length, u.GetSystemCall)
	size := min(u.Thread.ReadDestination(&transfer.Call).Size, kernel.MaxSystemCallSize)
	// The call may be on a stacked file system, or have ended before the kernel ran a request of io_uring in the thread.
	if size <= first.Length || transfer.IsLaterPart(first.Offset) || u.Thread.IsOtherFile(int32(transfer.Call.Arguments[0]), u.fs.device.GetNumber(), u.Node.Reference.ID.Inode) {
		return 0
	}
	return size
}

func (fs *fileSystem) startSplitRead(split *splitRead, whole protocol.Request, output []byte) (int, fuse.Status) {
	whole.Length = split.remaining
	expectedSize := fs.pages.EstimateReadSize(split.handle.Node, &whole)
	if expectedSize > 2*fusedev.MaxDataSize {
		split.memory, split.reservedSize = fs.readMemory, int64(expectedSize)
		_ = split.memory.Acquire(context.Background(), split.reservedSize) // fails only with its context
	}
	reply, tail, err := fs.client.ReadParts(&whole, expectedSize, output)
	reply, status := remote.ConvertResult(reply, err)
	if !status.Ok() {
		split.discard()
		return 0, status
	}
	split.tail = tail
	split.advance(uint64(len(output)), len(reply.Data))
	return len(reply.Data), fuse.OK
}
