package caller

import (
	"bytes"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

// SystemCall is the register state with which a thread entered the kernel. It
// is comparable. The zero value stands for a call that cannot be determined.
type SystemCall struct {
	Kind                             Kind
	Number                           uint64
	Arguments                        [6]uint64
	StackPointer, InstructionPointer uint64
}

// sleepTimeout bounds the wait for a thread that has queued its request, but
// was preempted before it went to sleep.
const sleepTimeout = 10 * time.Second

// ReadSystemCall returns the system call in which the thread is blocked.
func (t *Thread) ReadSystemCall() SystemCall {
	a := t.GetAnnotation()
	if a == nil {
		return parseSystemCall(t.readSystemCallLine())
	}
	if registers, isCompat := a.GetRegisters(); !isCompat {
		return decodeTransferCall(registers, false).SystemCall
	}
	return SystemCall{}
}

// readSystemCallLine returns /proc/TID/syscall once the thread sleeps, or nil.
func (t *Thread) readSystemCallLine() []byte {
	for attempt, start := 0, time.Now(); time.Since(start) < sleepTimeout; attempt++ {
		line, err := t.readFile(&t.syscall)
		switch {
		case err != nil:
			return nil
		case !bytes.HasPrefix(line, []byte("running")):
			return line
		case attempt < 16:
			spin.Yield() // with io_uring, it may be waiting for this CPU
		default:
			time.Sleep(max(50*time.Microsecond, time.Since(start)/8))
		}
	}
	return nil
}

func parseSystemCall(line []byte) SystemCall {
	// An io_uring worker keeps the registers of the call that created it, with
	// both pointers zero. A stack below 4 GiB indicates a 32-bit process, whose
	// numbers mean other calls.
	if registers := parseRegisters(line); registers[stackPointerIndex] >= 1<<32 {
		return registers.GetSystemCall()
	}
	return SystemCall{}
}

// parseRegisters returns the zero value for a thread that is in no system call.
func parseRegisters(line []byte) Registers {
	values := make([]uint64, 0, len(Registers{}))
	for field := range bytes.FieldsSeq(line) {
		// The number is decimal, and -1 outside a system call.
		value, err := strconv.ParseUint(string(field), 0, 64)
		if err != nil {
			return Registers{}
		}
		values = append(values, value)
	}
	if len(values) != len(Registers{}) {
		return Registers{}
	}
	return Registers(values)
}

// getArgument returns the argument at a position that counts from one, or zero.
func (s *SystemCall) getArgument(position int) uint64 {
	if position == 0 {
		return 0
	}
	return s.Arguments[position-1]
}

// GetFlags returns the call's O_, AT_, RENAME_ or RWF_ flags, by its Kind.
func (s *SystemCall) GetFlags() uint32 {
	signature := signatures[s.Number]
	return signature.impliedFlags | uint32(s.getArgument(signature.flags))
}

// GetMask returns the access mode of a KindAccess, or the field mask of a KindStat.
func (s *SystemCall) GetMask() uint32 {
	signature := signatures[s.Number]
	if signature.mask == 0 {
		return signature.impliedMask
	}
	return uint32(s.getArgument(signature.mask))
}

// UsesTargetAttributes reports whether a call of KindOtherPath reads or changes attributes of the file that
// its path names. It then locks no parent, makes a request on that file, and walks again after ESTALE.
func (s *SystemCall) UsesTargetAttributes() bool {
	return s.Kind == KindOtherPath && signatures[s.Number].usesTargetAttributes
}

// UsesPosition reports whether the call is a read or write at the file position of its first argument.
func (s *SystemCall) UsesPosition() bool {
	switch s.Number {
	case unix.SYS_READ, unix.SYS_WRITE, unix.SYS_READV, unix.SYS_WRITEV:
		return true
	case unix.SYS_PREADV2, unix.SYS_PWRITEV2:
		return int32(s.Arguments[3]) == -1 // a 32-bit process passes the offset in two halves
	default:
		return false
	}
}

// GetCopyDescriptor returns the descriptor that sendfile, splice or copy_file_range
// reads or writes, and whether the call is one of those and uses that file's position.
func (s *SystemCall) GetCopyDescriptor(operation Operation) (descriptor int32, usesPosition bool) {
	switch isCopy := s.Number == unix.SYS_SPLICE || s.Number == unix.SYS_COPY_FILE_RANGE; {
	case s.Number == unix.SYS_SENDFILE && operation == Write:
		return int32(s.Arguments[0]), true
	case s.Number == unix.SYS_SENDFILE:
		return int32(s.Arguments[1]), s.Arguments[2] == 0
	case operation == Write:
		return int32(s.Arguments[2]), isCopy && s.Arguments[3] == 0
	default:
		return int32(s.Arguments[0]), isCopy && s.Arguments[1] == 0
	}
}

// CountPaths returns how many of the call's arguments ReadPaths reads.
func (s *SystemCall) CountPaths() int {
	signature := signatures[s.Number]
	return min(signature.path, 1) + min(signature.secondPath, 1)
}

// IsLink reports whether the call is link or linkat.
func (s *SystemCall) IsLink() bool {
	return s.Kind == KindOtherPath && signatures[s.Number].secondPath != 0
}

// HasOneDirectory reports whether a call's two paths, if relative, start from the same descriptor.
func (s *SystemCall) HasOneDirectory() bool {
	return signatures[s.Number].path == 1 || int32(s.Arguments[0]) == int32(s.Arguments[2])
}

// IsOpenFileLock reports whether a call that sent a lock request is an fcntl
// for an open file description lock.
func (s *SystemCall) IsOpenFileLock() bool {
	command := int32(s.Arguments[1])
	return s.Number == unix.SYS_FCNTL && command >= unix.F_OFD_GETLK && command <= unix.F_OFD_SETLKW
}
