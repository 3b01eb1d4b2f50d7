package caller

import (
	"encoding/binary"
	"runtime"

	"golang.org/x/sys/unix"
)

// TransferCall is the system call behind a read, write or truncation, with native numbers.
type TransferCall struct {
	SystemCall
	isCompat bool // its pointers have 32 bits
}

// IsCompat reports whether the call is a 32-bit process's.
func (c *TransferCall) IsCompat() bool { return c.isCompat }

// compatNumbers has the native numbers of a 32-bit process's transfers and listings, by GOARCH. In a
// 64-bit process none of those keys transfers data, and its own transfers are not among them.
var compatNumbers = map[string]map[uint64]uint64{
	"amd64": {
		3: unix.SYS_READ, 4: unix.SYS_WRITE, 11: unix.SYS_EXECVE, 93: unix.SYS_FTRUNCATE, 145: unix.SYS_READV, 146: unix.SYS_WRITEV,
		180: unix.SYS_PREAD64, 181: unix.SYS_PWRITE64, 187: unix.SYS_SENDFILE, 194: unix.SYS_FTRUNCATE, 239: unix.SYS_SENDFILE,
		248: unix.SYS_IO_SUBMIT, 313: unix.SYS_SPLICE, 333: unix.SYS_PREADV, 334: unix.SYS_PWRITEV, 378: unix.SYS_PREADV2, 379: unix.SYS_PWRITEV2,
		141: unix.SYS_GETDENTS64, 220: unix.SYS_GETDENTS64,
	},
	"arm64": {
		3: unix.SYS_READ, 4: unix.SYS_WRITE, 11: unix.SYS_EXECVE, 93: unix.SYS_FTRUNCATE, 145: unix.SYS_READV, 146: unix.SYS_WRITEV,
		180: unix.SYS_PREAD64, 181: unix.SYS_PWRITE64, 187: unix.SYS_SENDFILE, 194: unix.SYS_FTRUNCATE, 239: unix.SYS_SENDFILE,
		246: unix.SYS_IO_SUBMIT, 340: unix.SYS_SPLICE, 361: unix.SYS_PREADV, 362: unix.SYS_PWRITEV, 392: unix.SYS_PREADV2, 393: unix.SYS_PWRITEV2,
		141: unix.SYS_GETDENTS64, 217: unix.SYS_GETDENTS64,
	},
}[runtime.GOARCH]

// decodeTransferCall returns no system call for a thread that is in none, or that never runs in user space.
func decodeTransferCall(registers Registers, isCompat bool) TransferCall {
	number, isKnown := registers[0], int64(registers[0]) >= 0 && registers[stackPointerIndex] != 0
	if isCompat && number != unix.SYS_IO_URING_ENTER { // which has one number on every architecture
		nativeNumber, isTransfer := compatNumbers[number]
		registers[0], isKnown = nativeNumber, isKnown && isTransfer
	}
	if !isKnown {
		return TransferCall{isCompat: isCompat}
	}
	return TransferCall{registers.GetSystemCall(), isCompat}
}

// readWords returns up to count of the pointers or sizes at address.
func (t *Thread) readWords(address, count uint64, isCompat bool) (words []uint64) {
	wordSize := 8
	if isCompat {
		wordSize = 4
	}
	size := wordSize * int(count)
	for data := t.Gather(make([]byte, size), unix.RemoteIovec{Base: uintptr(address), Len: size}); len(data) >= wordSize; data = data[wordSize:] {
		if isCompat {
			words = append(words, uint64(binary.NativeEndian.Uint32(data)))
		} else {
			words = append(words, binary.NativeEndian.Uint64(data))
		}
	}
	return words
}
