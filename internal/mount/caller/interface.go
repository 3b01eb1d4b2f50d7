package caller

import (
	"bytes"
	"strings"

	"golang.org/x/sys/unix"
)

// Interface is the kernel interface through which a thread reads, writes or truncates.
type Interface uint8

// The interfaces.
const (
	Synchronous Interface = iota
	LinuxAIO
	RingSubmitter // in io_uring_enter, or a thread that polls a submission queue
	RingWorker
	// Undetermined: the thread is in a system call that does not explain the request, or in
	// none. The kernel runs io_uring requests there, and also its own, such as a core dump's.
	Undetermined
	// Uninspectable: the thread's system call cannot be read, as outside this PID namespace.
	Uninspectable
)

// ReadInterface returns the interface behind a request for size bytes, from a thread for which
// ReadSystemCall gave call. It also returns that call, which it decodes for a 32-bit process too.
func (t *Thread) ReadInterface(call *SystemCall, size uint64) (Interface, TransferCall) {
	if call.StackPointer != 0 {
		return getInterface(call, size), TransferCall{SystemCall: *call}
	}
	line := t.readSystemCallLine()
	switch registers := parseRegisters(line); {
	case line == nil:
		return Uninspectable, TransferCall{}
	case registers[7] >= 1<<32: // the first read had failed
		call := registers.GetSystemCall()
		return t.ReadInterface(&call, size)
	case registers[7] != 0:
		decoded := makeLowStackCall(registers)
		return getInterface(&decoded.SystemCall, size), decoded
	case !bytes.HasSuffix(line, []byte(" 0x0 0x0\n")):
		return Undetermined, TransferCall{}
	}
	switch status, _ := t.getStatus(); { // the thread never runs in user space
	case strings.HasPrefix(status.name, workerPrefix):
		return RingWorker, TransferCall{}
	case strings.HasPrefix(status.name, pollerPrefix):
		return RingSubmitter, TransferCall{}
	}
	return Undetermined, TransferCall{}
}

func getInterface(call *SystemCall, size uint64) Interface {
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
		return RingSubmitter
	}
	if call.Kind == KindWrite || call.Kind == KindWriteVector || call.Kind == KindResize || call.Kind == KindExecute {
		return Synchronous
	}
	return Undetermined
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
