package caller

import (
	"bytes"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
)

// Operation is the direction of a transfer.
type Operation uint8

// The operations.
const (
	Read Operation = iota + 1
	Write
)

// Interface is the kernel interface through which a thread reads, writes or truncates.
type Interface uint8

// The interfaces.
const (
	Synchronous Interface = iota
	// LinuxAIO also stands for a loop device. Each makes one attempt, at an explicit offset.
	LinuxAIO
	Ring
	// OpaqueRing is io_uring with an unknown submission: the request has no annotation, or comes through a stacked file system.
	OpaqueRing
	// Undetermined: the request has no kiocb in an annotation, and the thread is in a system call that does not
	// explain it, or in none. The kernel runs io_uring requests there, and also its own, such as a core dump's.
	Undetermined
	// Uninspectable: the thread's system call cannot be read, as outside this PID namespace.
	Uninspectable
)

// Transfer is the read, write or truncation behind a FUSE request.
type Transfer struct {
	Interface Interface
	// Call is zero for io_uring. It is decoded for a 32-bit process too.
	Call TransferCall
	// Transfer is zero without an annotation.
	annotation.Transfer
}

// IsAnnotated reports whether the fields of annotation.Transfer are set.
func (t *Transfer) IsAnnotated() bool { return t.Kind != annotation.NoTransfer }

// IsFirstPart reports whether a request at offset is known to start the transfer.
func (t *Transfer) IsFirstPart(offset uint64) bool { return t.IsAnnotated() && offset == t.StartOffset }

// IsLaterPart reports whether a request at offset is known to follow another of the transfer.
func (t *Transfer) IsLaterPart(offset uint64) bool { return t.IsAnnotated() && offset != t.StartOffset }

// ReadTransfer returns the transfer behind the thread's request for size bytes. getSystemCall returns ReadSystemCall's result.
func (t *Thread) ReadTransfer(size uint64, getSystemCall func() *SystemCall) Transfer {
	a := t.GetAnnotation()
	if a == nil {
		return t.inferTransfer(getSystemCall(), size)
	}
	transfer := Transfer{Interface: OpaqueRing, Transfer: a.GetTransfer()}
	registers, isCompat := a.GetRegisters()
	switch call := decodeTransferCall(registers, isCompat); {
	case transfer.Kind == annotation.Synchronous:
		transfer.Interface, transfer.Call = Synchronous, call
	case transfer.Kind == annotation.Ring:
		transfer.Interface = Ring
	case a.IsRingThread():
	case transfer.Kind == annotation.NoTransfer:
		transfer.Interface, transfer.Call = getInterface(&call.SystemCall, size), call
	case call.Number == unix.SYS_IO_SUBMIT, registers[stackPointerIndex] == 0: // or a kernel thread
		transfer.Interface, transfer.Call = LinuxAIO, call
	}
	return transfer
}

// inferTransfer is ReadTransfer without an annotation.
func (t *Thread) inferTransfer(call *SystemCall, size uint64) Transfer {
	decoded := TransferCall{SystemCall: *call}
	if call.StackPointer == 0 {
		line := t.readSystemCallLine()
		if line == nil {
			return Transfer{Interface: Uninspectable}
		}
		registers := parseRegisters(line)
		if bytes.HasSuffix(line, []byte(" 0x0 0x0\n")) { // the thread never runs in user space
			if status, _ := t.getStatus(); strings.HasPrefix(status.name, ringThreadPrefix) {
				return Transfer{Interface: OpaqueRing}
			}
		}
		_, hasCompatNumber := compatNumbers[registers[0]]
		decoded = decodeTransferCall(registers, hasCompatNumber && registers[stackPointerIndex] < 1<<32)
	}
	return Transfer{Interface: getInterface(&decoded.SystemCall, size), Call: decoded}
}

func getInterface(call *SystemCall, size uint64) Interface {
	if call.StackPointer == 0 {
		return Undetermined
	}
	switch call.Number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		if count := call.Arguments[2]; count != size && (count < size || !MayBeSplit(min(count, maxRequestSize), 1)) {
			return Undetermined
		}
		return Synchronous
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2, unix.SYS_SENDFILE, unix.SYS_SPLICE:
		return Synchronous
	case unix.SYS_IO_SUBMIT:
		return LinuxAIO
	case unix.SYS_IO_URING_ENTER:
		return OpaqueRing
	}
	if call.Kind == KindWrite || call.Kind == KindWriteVector || call.Kind == KindResize || call.Kind == KindExecute {
		return Synchronous
	}
	return Undetermined
}

// MayRunRingRequest reports whether the thread of an Undetermined transfer may be executing a request of io_uring.
func (t *Thread) MayRunRingRequest() bool {
	stack := t.ReadKernelStack()
	return !stack.IsComplete() || stack.ContainsAny("task_work_run", "io_issue_sqe")
}

// IsRingTruncation reports whether the thread is known to execute IORING_OP_FTRUNCATE.
func (t *Thread) IsRingTruncation() bool {
	a := t.GetAnnotation()
	return a != nil && a.IsRingTruncation()
}

// ReadRingBuffer returns the buffer of a Ring transfer whose current request has size bytes at offset. It is empty if it is unknown.
func (t *Thread) ReadRingBuffer(transfer *Transfer, offset, size uint64) Buffer {
	wholeSize := offset - transfer.StartOffset + size + transfer.RemainingSize
	if regions := t.GetAnnotation().ReadRingBuffer(wholeSize); regions != nil {
		return Buffer{regions, wholeSize}
	}
	return Buffer{}
}

// maxRequestSize is the data of the pages that one FUSE request may refer to.
const maxRequestSize = 1 << 20

// MayBeSplit reports whether a FUSE request of size bytes may have reached the limit on
// pages, so that more of its transfer follows. The transfer has bufferCount buffers.
func MayBeSplit(size, bufferCount uint64) bool {
	pageSize := uint64(unix.Getpagesize())
	// Each buffer may start and end inside a page, but the request ends with a page or a buffer.
	return size+(2*bufferCount-1)*pageSize > maxRequestSize && size*pageSize >= maxRequestSize
}
