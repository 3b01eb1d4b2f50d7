package asyncio

import (
	"bytes"
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// splitAppendReason is why an append is refused whose parts could interleave with another client's.
const splitAppendReason = "the kernel splits this append, and its whole buffer cannot be read"

// SplitWrite is a write that the kernel sends in several requests,
// as it does beyond 256 page fragments. The first request sends the whole buffer
// from the caller's memory, so that it lands contiguously or not at all; the
// others only collect their share of the result.
type SplitWrite struct {
	file       *File
	nextOffset uint64
	remaining  uint64 // bytes that the kernel has yet to send; zero if there is no such call
	isSent     bool   // if not, the buffer was unreadable and each request is sent by itself
	written    uint64 // bytes that the server wrote and the kernel has not been told of
}

// IsPending reports whether the kernel has yet to send a part of the write.
func (s *SplitWrite) IsPending() bool { return s.remaining > 0 }

// ClearIfComplete forgets the write unless the kernel has yet to send bytes of it that must not be written again.
func (s *SplitWrite) ClearIfComplete() {
	if s.remaining == 0 || s.isSent && s.written == 0 {
		*s = SplitWrite{}
	}
}

func (s *SplitWrite) isContinuedBy(target *File, request *protocol.Request) bool {
	return s.remaining >= uint64(len(request.Data)) && s.file == target && s.nextOffset == request.Offset
}

// writeFragment handles one WRITE request of a system call.
func (t *transfer) writeFragment(request *protocol.Request) (count uint64, status fuse.Status) {
	split, size := t.split, t.size
	switch {
	case split.isContinuedBy(t.file, request):
	case split.isSent && t.isLaterFragment(request): // more of the buffer has become readable, so the count is short
		split.remaining = size
	default:
		status = t.startSplitWrite(request)
	}
	if split.isSent {
		count = min(size, split.written)
		split.written -= count
	} else {
		count, status = t.dispatcher.pages.SendWrite(t.file.Handle, request)
	}
	split.nextOffset, split.remaining = request.Offset+size, split.remaining-size
	if count < size { // the kernel ends the system call
		split.remaining = 0
	}
	return count, status
}

// isLaterFragment reports whether request is known to follow another of the same system call, however large it is.
func (t *transfer) isLaterFragment(request *protocol.Request) bool {
	split := t.split
	return split.file == t.file && split.nextOffset == request.Offset && t.origin.Interface == caller.Synchronous &&
		(t.origin.IsAnnotated() || (split.remaining > 0 || t.SystemCallID != 0) && !t.isOutsideCall())
}

// startSplitWrite sends the caller's whole buffer, if first is only a part of it.
func (t *transfer) startSplitWrite(first *protocol.Request) fuse.Status {
	u, target, buffer, firstSize := t.Request, t.file, t.wholeBuffer, t.size
	if t.origin.Interface == caller.Synchronous && !t.origin.IsLaterPart(t.offset) {
		if buffer = u.Thread.ReadWriteBuffer(&t.origin.Call); buffer.Size > firstSize && t.isOutsideCall() {
			buffer = caller.Buffer{}
		}
	}
	size := buffer.Size
	if size > firstSize {
		limit := u.Thread.ReadFileSizeLimit()
		size = min(size, kernel.MaxSystemCallSize, limit-min(limit, first.Offset))
	}
	split := t.split
	isFirstFragment := (t.SystemCallID != 0 || t.origin.IsAnnotated()) && split.file == nil
	*split = SplitWrite{file: target, remaining: max(size, firstSize)}
	if size <= firstSize {
		return fuse.OK
	}
	_ = t.dispatcher.writeMemory.Acquire(context.Background(), int64(size)) // fails only with its context
	defer t.dispatcher.writeMemory.Release(int64(size))
	memory, recycle := allocateWriteBuffer(size)
	defer recycle()
	whole := *first
	whole.Data = u.Thread.GatherBuffer(memory, buffer)
	if isFirstFragment && len(whole.Data) >= len(first.Data) && !bytes.HasPrefix(whole.Data, first.Data) && t.hasCertainBuffer() {
		copy(whole.Data, first.Data) // another thread or process is changing the buffer
	}
	if !bytes.HasPrefix(whole.Data, first.Data) {
		if first.Flags&protocol.FlagAppend != 0 {
			split.isSent = true
			return u.Refuse(splitAppendReason)
		}
		return fuse.OK
	}
	var status fuse.Status
	split.written, status = t.dispatcher.pages.SendWrite(target.Handle, &whole)
	split.isSent = true
	// The kernel stops at an unreadable page too, unless that has become readable. A nonzero remaining keeps
	// the state for that case, but without an ID or annotation an identical later call would be taken for the rest of this one.
	if t.SystemCallID == 0 && !t.origin.IsAnnotated() {
		split.remaining = uint64(len(whole.Data))
	}
	if split.written > firstSize { // a thread that is killed sends no further request
		t.dispatcher.pages.ExtendKernelSize(target.Node, first.Offset+split.written)
	}
	return status
}

// isOutsideCall reports whether the kernel makes a WRITE after the end of the write
// system call that the thread's registers still show, as for a core dump.
func (t *transfer) isOutsideCall() bool {
	if stack := t.Thread.ReadKernelStack(); stack.IsComplete() {
		return stack.ContainsAny("coredump", "task_work_run")
	}
	return t.isCallOnOtherFile()
}

func (t *transfer) isCallOnOtherFile() bool {
	return t.Thread.IsOtherFile(int32(t.origin.Call.Arguments[0]), t.dispatcher.device.GetNumber(), t.file.Node.Reference.ID.Inode)
}

// hasCertainBuffer reports whether the WRITE's data is certainly from the buffer that startSplitWrite reads. One
// that a stacked file system makes has other data, and the program may have remapped a registered buffer.
func (t *transfer) hasCertainBuffer() bool {
	return t.origin.Interface == caller.Ring && !t.origin.HasRegisteredBuffer || t.origin.Interface == caller.Synchronous && !t.isCallOnOtherFile()
}
