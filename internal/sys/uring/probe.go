package uring

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// setUpMinimalRing creates a ring of one entry, which every kernel with io_uring supports.
func setUpMinimalRing() (int, *parameters, error) {
	p := new(parameters)
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(p)), 0)
	if errno != 0 {
		return -1, nil, os.NewSyscallError("io_uring_setup", errno)
	}
	return int(descriptor), p, nil
}

// mapMinimalRing returns the mappings of the two queues and of the submission entries, after an error too.
func mapMinimalRing(descriptor int) (mappings [2][]byte, err error) {
	for index, offset := range [...]int64{0, SubmissionsOffset} {
		mappings[index], err = unix.Mmap(descriptor, offset, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			break
		}
	}
	return mappings, os.NewSyscallError("mmap", err)
}

// ReadAtPosition reads one byte of file at offset -1, and returns after its completion, whatever its result.
func ReadAtPosition(file int) error {
	var pinner runtime.Pinner
	defer pinner.Unpin()
	buffer := new(byte)
	pinner.Pin(buffer)
	_, err := ExecuteEntry(Entry{Opcode: OpRead, FD: int32(file), Offset: math.MaxUint64, Address: uint64(uintptr(unsafe.Pointer(buffer))), Length: 1})
	return err
}

// ExecuteEntry submits entry on a ring of its own, and returns the result of its completion.
func ExecuteEntry(entry Entry) (result int32, _ error) {
	descriptor, p, err := setUpMinimalRing()
	if err != nil {
		return 0, err
	}
	mappings, err := mapMinimalRing(descriptor)
	defer closeRing(descriptor, mappings)
	if err != nil {
		return 0, err
	}
	CastEntries(mappings[1])[0] = entry
	binary.NativeEndian.PutUint32(mappings[0][p.submissionTail:], 1)
	for binary.NativeEndian.Uint32(mappings[0][p.completionTail:]) == 0 {
		_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(descriptor), 1, 1, enterGetEvents, 0, 0)
		if errno != 0 && !errors.Is(errno, unix.EINTR) {
			return 0, os.NewSyscallError("io_uring_enter", errno)
		}
	}
	return (*Completion)(unsafe.Pointer(&mappings[0][p.completions])).Result, nil
}

// Entry is a 64-byte struct io_uring_sqe, with the fields of a read or write.
type Entry struct {
	Opcode, Flags   uint8
	_               uint16
	FD              int32
	Offset, Address uint64
	Length          uint32
	TransferFlags   uint32 // RWF_ flags
	UserData        uint64
	_, Personality  uint16
	_               [5]uint32
}

const entrySize = int(unsafe.Sizeof(Entry{}))

// CastEntries returns the entries in a copy of a submission queue.
func CastEntries(data []byte) []Entry {
	return unsafe.Slice((*Entry)(unsafe.Pointer(unsafe.SliceData(data))), len(data)/entrySize)
}
