package fusefs

import (
	"bytes"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// splitAppendReason is why an append is refused whose parts could interleave with another client's.
const splitAppendReason = "the kernel splits this append, and its whole buffer cannot be read"

// splitWrite is a write system call or an asynchronous append that the kernel sends in several requests,
// as it does beyond 256 page fragments. The first request sends the whole buffer
// from the caller's memory, so that it lands contiguously or not at all; the
// others only collect their share of the result.
type splitWrite struct {
	handle     *handle
	nextOffset uint64
	remaining  uint64 // bytes that the kernel has yet to send; zero if there is no such call
	isSent     bool   // if not, the buffer was unreadable and each request is sent by itself
	written    uint64 // bytes that the server wrote and the kernel has not been told of
}

func (s *splitWrite) isContinuedBy(target *handle, request *protocol.Request) bool {
	return s.remaining >= uint64(len(request.Data)) && s.handle == target && s.nextOffset == request.Offset
}

// getDeferralFlag returns FlagDeferrable unless a file's O_ flags ask for each
// write to be durable. A WRITE request adds those of pwritev2 to them.
func getDeferralFlag(openFlags uint32) protocol.Flags {
	if openFlags&unix.O_ACCMODE == unix.O_RDONLY || openFlags&(unix.O_SYNC|unix.O_DSYNC|unix.O_DIRECT) != 0 {
		return 0
	}
	return protocol.FlagDeferrable
}

func (fs *fileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	target := fs.handles.get(in.Fh)
	request := target.newRequest(protocol.OpWrite, &in.InHeader)
	request.Offset, request.Data = in.Offset, data
	if in.WriteFlags&fuse.WRITE_CACHE != 0 { // from a shared mapping, through any writable handle
		return uint32(len(data)), fs.sendWriteback(target, request)
	}
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	u.node.size.lastWriter.Store(in.Pid)
	request.Flags = getDeferralFlag(in.Flags)
	t := u.newTransfer(target, caller.Write, in.Offset, uint64(len(data)))
	if split := &u.getState().splitWrite; !t.resumePositionUpdate() && (!split.isSent || !split.isContinuedBy(target, request)) {
		flags, status := t.admitWrite(in.Flags, data)
		if !status.Ok() {
			fs.nodes.recordExtension(u.node, 0, false)
			t.recordFailedWrite(in.Flags, t.mayBeContinuation)
			return 0, status
		}
		request.Flags, request.IsAtEnd = request.Flags|flags, t.mustBeAtEnd
	}
	count, status := t.writeAtPosition(request)
	if count < t.size {
		t.recordFailedWrite(in.Flags, status != statusRefused || t.mayBeContinuation)
	}
	return uint32(count), status
}

// isAppend reports whether the server must choose the offset of a write with those O_ and RWF_ flags.
func isAppend(openFlags, flags uint32) bool {
	return flags&unix.RWF_APPEND != 0 || openFlags&unix.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0
}

func getAppendFlag(openFlags, flags uint32) protocol.Flags {
	if isAppend(openFlags, flags) {
		return protocol.FlagAppend
	}
	return 0
}

// writeFragment handles one WRITE request of a system call.
func (t *transfer) writeFragment(request *protocol.Request) (count uint64, status fuse.Status) {
	split, size := &t.getState().splitWrite, t.size
	switch {
	case split.isContinuedBy(t.handle, request):
	case split.isSent && t.isLaterFragment(request): // more of the buffer has become readable, so the count is short
		split.remaining = size
	default:
		status = t.startSplitWrite(request)
	}
	if split.isSent {
		count = min(size, split.written)
		split.written -= count
	} else {
		count, status = t.fs.sendWrite(t.handle, request)
	}
	split.nextOffset, split.remaining = request.Offset+size, split.remaining-size
	if count < size { // the kernel ends the system call
		split.remaining = 0
	}
	return count, status
}

// isLaterFragment reports whether request is known to follow another of the same system call, however large it is.
func (t *transfer) isLaterFragment(request *protocol.Request) bool {
	split := &t.getState().splitWrite
	return split.handle == t.handle && split.nextOffset == request.Offset && t.origin == caller.Synchronous &&
		(split.remaining > 0 || t.systemCallID != 0) && !t.isOutsideCall()
}

// startSplitWrite sends the caller's whole buffer, if first is only a part of it.
func (t *transfer) startSplitWrite(first *protocol.Request) fuse.Status {
	u, target, buffer, firstSize := t.upcall, t.handle, t.wholeBuffer, t.size
	if buffer.Size == 0 {
		if buffer = u.thread.ReadWriteBuffer(&t.call); buffer.Size > firstSize && t.isOutsideCall() {
			buffer = caller.Buffer{}
		}
	}
	size := buffer.Size
	if size > firstSize {
		limit := u.thread.ReadFileSizeLimit()
		size = min(size, kernel.MaxSystemCallSize, limit-min(limit, first.Offset))
	}
	split := &u.getState().splitWrite
	isFirstFragment := t.systemCallID != 0 && split.handle == nil
	*split = splitWrite{handle: target, remaining: max(size, firstSize)}
	if size <= firstSize {
		return fuse.OK
	}
	_ = u.fs.writeMemory.Acquire(context.Background(), int64(size)) // fails only with its context
	defer u.fs.writeMemory.Release(int64(size))
	memory, recycle := allocateWriteBuffer(size)
	defer recycle()
	whole := *first
	whole.Data = u.thread.Gather(memory, buffer.Regions...)
	if isFirstFragment && len(whole.Data) >= len(first.Data) && !bytes.HasPrefix(whole.Data, first.Data) && t.isOwnDescriptorWrite() {
		copy(whole.Data, first.Data) // another thread or process is changing the buffer
	}
	if !bytes.HasPrefix(whole.Data, first.Data) {
		if first.Flags&protocol.FlagAppend != 0 {
			split.isSent = true
			return u.refuseRequest(splitAppendReason)
		}
		return fuse.OK
	}
	var status fuse.Status
	split.written, status = u.fs.sendWrite(target, &whole)
	split.isSent = true
	// The kernel stops at an unreadable page too, unless that has become readable. A nonzero remaining keeps
	// the state for that case, but without an ID an identical later call would be taken for the rest of this one.
	// Asynchronous writes share the ID of their worker or of the call that submits them.
	if t.systemCallID == 0 || t.origin != caller.Synchronous {
		split.remaining = uint64(len(whole.Data))
	}
	if split.written > firstSize { // a thread that is killed sends no further request
		u.fs.extendKernelSize(target.node, first.Offset+split.written)
	}
	return status
}

// isOutsideCall reports whether the kernel makes a WRITE after the end of the write
// system call that the thread's registers still show, as for a core dump.
func (t *transfer) isOutsideCall() bool {
	if stack := t.thread.ReadKernelStack(); stack.IsComplete() {
		return stack.ContainsAny("coredump", "task_work_run")
	}
	return t.isCallOnOtherFile()
}

func (t *transfer) isCallOnOtherFile() bool {
	return t.thread.IsOtherFile(int32(t.call.Arguments[0]), t.fs.device.GetNumber(), t.handle.node.reference.ID.Inode)
}

// isOwnDescriptorWrite reports whether the WRITE has the buffer of the thread's system call. One that
// a stacked file system makes has other data, and the buffer of an asynchronous one is only inferred.
func (t *transfer) isOwnDescriptorWrite() bool {
	return t.origin == caller.Synchronous && t.wholeBuffer.Size == 0 && !t.isCallOnOtherFile()
}

// sendWrite returns the number of bytes written.
func (fs *fileSystem) sendWrite(target *handle, request *protocol.Request) (uint64, fuse.Status) {
	length := uint64(len(request.Data))
	if request.Flags&protocol.FlagAppend != 0 {
		length = 0
	}
	endExclusion := fs.excludePages(target.node, request.Offset, length)
	reply, writeStatus := fs.sendWriteRequest(target, request)
	if status := endExclusion(writeStatus); !status.Ok() {
		if writeStatus.Ok() { // a repeated append would land twice
			target.writer.RecordUnknownOutcome()
		}
		return 0, status
	}
	// Another client's append came first. The kernel would add the count to its old size.
	if reply.Offset > request.Offset && request.Flags&protocol.FlagAppend != 0 {
		fs.extendKernelSize(target.node, reply.Offset+reply.Count)
	}
	return reply.Count, fuse.OK
}

func (fs *fileSystem) sendWriteRequest(target *handle, request *protocol.Request) (*protocol.Reply, fuse.Status) {
	// A deferrable write must overlap no other. The kernel's inode lock covers all but writeback.
	if fs.nodes.hasPages(target.node) {
		request.Flags &^= protocol.FlagDeferrable
	}
	reply, status := convertResult(target.writer.Write(request))
	if request.IsAtEnd && status == statusRefused { // nothing has changed, and the kernel's size may be outdated
		fs.nodes.recordExtension(target.node, 0, false)
		fs.scheduleRefresh(target.node)
		return reply, fs.logRefusal("an io_uring write may be an append, and another client has resized the file", target.node.size.lastWriter.Load(), request.Caller.UID)
	}
	var end uint64
	if status.Ok() {
		end = max(request.Offset, reply.Offset) + reply.Count
	}
	fs.nodes.endEmptying(target)
	fs.nodes.recordResize(target.node, end)
	if status.Ok() && reply.Count > 0 {
		fs.nodes.recordExtension(target.node, request.Offset+reply.Count, request.IsAtEnd)
	}
	fs.dropOutdatedTail(target.node)
	return reply, status
}

func (fs *fileSystem) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	target := fs.handles.get(in.Fh)
	target.node.isAllocating.Store(true)
	defer target.node.isAllocating.Store(false)
	endExclusion := fs.excludePages(target.node, in.Offset, in.Length)
	request := target.newRequest(protocol.OpAllocate, &in.InHeader)
	request.Mode, request.Offset, request.Length = in.Mode, in.Offset, in.Length
	_, status := fs.send(request)
	fs.nodes.endEmptying(target)
	switch { // An unknown size would make each refresh need the root's lock.
	case !status.Ok():
		fs.nodes.recordResize(target.node, 0)
	case in.Mode&unix.FALLOC_FL_KEEP_SIZE != 0:
		fs.nodes.recordDataChange(target.node)
	default:
		target.node.size.lastWriter.Store(in.Pid)
		fs.nodes.recordResize(target.node, in.Offset+in.Length)
		fs.nodes.recordExtension(target.node, in.Offset+in.Length, false)
	}
	fs.dropOutdatedTail(target.node)
	return endExclusion(status)
}
