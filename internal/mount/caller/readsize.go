package caller

import "golang.org/x/sys/unix"

// ReadRequestedSize returns how many bytes a read, pread or one of their vector forms asks
// for, and zero for any other call. The descriptor is the first argument of each.
func (t *Thread) ReadRequestedSize(call *SystemCall) uint64 {
	if call.StackPointer == 0 { // undetermined, although zero is the number of read on amd64
		return 0
	}
	switch call.Number {
	case unix.SYS_READ, unix.SYS_PREAD64:
		return call.Arguments[2]
	case unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2:
		return t.readVector(call.Arguments[1], call.Arguments[2], false).Size
	}
	return 0
}
