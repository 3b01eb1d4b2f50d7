package asyncio

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel may pass requests of io_uring and Linux AIO to fuse_direct_IO, which truncates the file after
// a failed write and, where kernel.LosesOffset is true, does not advance the request's offset. So:
//
//   - A request at the file position leaves the position unchanged. See positionupdate.go.
//   - io_uring continues a short attempt at its first offset. The continuation transfers
//     nothing, so that the result is the first attempt's count.
//   - The truncation is to the kernel's size, which may predate another client's write. It is refused.

const unidentifiedReason = "an asynchronous request has no annotation, or comes through a stacked file system; see `nelfs doctor`"

// ringState is what a handle's asynchronous requests leave for later ones. Snapshot has what a handoff carries.
type ringState struct {
	mu           sync.Mutex
	failedWriter uint32 // the thread whose latest write failed, or zero
	positionState
}

// transfer is one READ, WRITE or truncating SETATTR request.
type transfer struct {
	*upcall.Request
	dispatcher   *Dispatcher
	file         *File
	split        *SplitWrite // of a WRITE
	operation    caller.Operation
	offset, size uint64
	origin       caller.Transfer
	wholeBuffer  caller.Buffer   // of an asynchronous write that starts with this request and is sent whole
	update       *positionUpdate // of a request at the file position, which the handler must end or pass on
}

func (d *Dispatcher) newTransfer(u *upcall.Request, file *File, operation caller.Operation, offset, size uint64) transfer {
	return transfer{Request: u, dispatcher: d, file: file, operation: operation, offset: offset, size: size, origin: u.Thread.ReadTransfer(size, u.GetSystemCall)}
}

// resolveInterface replaces caller.Undetermined.
func (t *transfer) resolveInterface(mayBeFromRing bool) {
	if t.origin.Interface != caller.Undetermined {
		return
	}
	t.origin.Interface = caller.Synchronous
	if mayBeFromRing && t.Thread.MayRunRingRequest() {
		t.origin.Interface = caller.OpaqueRing
	}
}

// readSubmittedBuffer returns the whole buffer of an asynchronous transfer, or an empty one if it is unknown.
func (t *transfer) readSubmittedBuffer() caller.Buffer {
	switch t.origin.Interface { //nolint:exhaustive // The others have none.
	case caller.Ring:
		return t.Thread.ReadRingBuffer(&t.origin, t.offset, t.size)
	case caller.LinuxAIO:
		return t.Thread.ReadAIOBuffer(&t.origin, t.operation, t.dispatcher.device.GetNumber(), t.file.Node.Reference.ID.Inode)
	default:
		return caller.Buffer{}
	}
}

// GuardRead calls read, which returns a byte count, unless its result would be misplaced.
func (d *Dispatcher) GuardRead(source *File, in *fuse.ReadIn, read func(offset uint64) (int, fuse.Status)) fuse.Status {
	if kernel.LosesOffset(in.Flags) {
		u := d.beginUpcall(&in.InHeader)
		t, status := d.newTransfer(u, source, caller.Read, in.Offset, uint64(in.Size)), fuse.OK
		if !t.resumePositionUpdate() {
			status = t.classifyRead()
		}
		u.End()
		if t.update != nil {
			return t.readAtPosition(read)
		} else if !status.Ok() || t.origin.DoneSize > 0 {
			return status
		}
	}
	_, status := read(in.Offset)
	return status
}

// classifyRead is for a kernel that loses the offset. It sets update for a request at the file position.
func (t *transfer) classifyRead() fuse.Status {
	if status := t.checkPosition(); !status.Ok() {
		return status
	}
	switch t.resolveInterface(true); {
	case t.origin.Interface == caller.Uninspectable:
		return t.Refuse(upcall.UninspectableReason)
	case t.origin.Interface == caller.OpaqueRing:
		return t.Refuse(unidentifiedReason)
	case !t.origin.UsesPosition:
		return fuse.OK
	case t.origin.IsNonblocking: // Only a blocking attempt is certain to end with the store. It follows after 128 of these.
		return fuse.EAGAIN
	default:
		return t.beginPositionUpdate()
	}
}

// classifyWrite returns FlagAppend or zero, and sets wholeBuffer and update.
func (t *transfer) classifyWrite(openFlags uint32) (protocol.Flags, fuse.Status) {
	if t.origin.Interface == caller.Uninspectable {
		return 0, t.Refuse(upcall.UninspectableReason)
	}
	if status := t.checkPosition(); !status.Ok() {
		return 0, status
	}
	isAppend, isKnown := t.origin.IsAppend, true
	if !t.origin.IsAnnotated() {
		isAppend, isKnown = t.inferAppendMode(openFlags)
	}
	var flags protocol.Flags
	if isAppend {
		flags = protocol.FlagAppend
	}
	switch losesOffset := kernel.LosesOffset(openFlags); {
	case !isKnown, losesOffset && t.origin.Interface == caller.OpaqueRing:
		return 0, t.Refuse(unidentifiedReason)
	case t.origin.Interface == caller.Synchronous:
		return flags, fuse.OK
	case losesOffset && t.origin.DoneSize > 0:
		return 0, upcall.StatusRefused
	case !t.findWholeBuffer(isAppend, losesOffset) && isAppend:
		return 0, t.Refuse(splitAppendReason)
	case losesOffset && t.origin.UsesPosition:
		return flags, t.beginPositionUpdate()
	default:
		return flags, fuse.OK
	}
}

// inferAppendMode is for a WRITE without an annotation, which shows the file's O_ flags and no RWF_ flags.
func (t *transfer) inferAppendMode(openFlags uint32) (isAppend, isKnown bool) {
	var flags uint32
	if t.origin.Call.Kind == caller.KindWriteVector {
		flags = t.origin.Call.GetFlags() & (unix.RWF_APPEND | unix.RWF_NOAPPEND)
	}
	if flags != 0 && t.isOutsideCall() {
		t.origin, flags = caller.Transfer{Interface: caller.Undetermined}, 0
	}
	t.resolveInterface(openFlags&unix.O_DIRECT != 0) // io_uring leaves other writes to workers
	isKnown = t.origin.Interface == caller.Synchronous || t.origin.Interface == caller.LinuxAIO && !t.Thread.MayOverrideAppendMode(&t.origin.Call)
	return flags&unix.RWF_APPEND != 0 || openFlags&unix.O_APPEND != 0 && flags&unix.RWF_NOAPPEND == 0, isKnown
}

// findWholeBuffer reports whether the request is a whole asynchronous write, or the start of wholeBuffer, which it sets.
func (t *transfer) findWholeBuffer(isAppend, losesOffset bool) bool {
	switch origin := &t.origin; {
	case origin.IsLaterPart(t.offset):
		return false
	case origin.Interface == caller.Ring && origin.RemainingSize == 0, !caller.MayBeSplit(t.size, caller.MaxVectorLength):
		return true
	case !isAppend && (origin.HasRegisteredBuffer || losesOffset && origin.UsesPosition): // each part is sent by itself
		return false
	}
	t.wholeBuffer = t.readSubmittedBuffer()
	return t.wholeBuffer.Size >= t.size
}

// recordFailedWrite follows a write that was refused, failed or was short.
func (t *transfer) recordFailedWrite() {
	if t.origin.Interface != caller.Synchronous && t.origin.Interface != caller.Uninspectable {
		state := &t.file.ring
		state.mu.Lock()
		defer state.mu.Unlock()
		state.failedWriter = t.Header.Pid
	}
}

// CheckTruncation refuses the truncation with which the kernel follows a failed asynchronous write.
func (d *Dispatcher) CheckTruncation(u *upcall.Request, target *File) fuse.Status {
	origin := u.Thread.ReadTransfer(0, u.GetSystemCall).Interface
	if origin == caller.Synchronous {
		return fuse.OK
	}
	if origin == caller.Uninspectable {
		return u.Refuse(upcall.UninspectableReason)
	}
	target.ring.mu.Lock()
	followsFailure := target.ring.failedWriter == u.Header.Pid
	target.ring.failedWriter = 0
	target.ring.mu.Unlock()
	if u.Thread.IsRingTruncation() || origin == caller.Undetermined && !followsFailure {
		return fuse.OK
	}
	return upcall.StatusRefused
}
