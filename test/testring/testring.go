// Package testring queues and runs single io_uring requests for tests.
package testring

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
)

const (
	// FragmentSize is the data in a full FUSE request.
	FragmentSize = 1 << 20
	// ReadOpcode is IORING_OP_READ.
	ReadOpcode = 22
	// WriteOpcode is IORING_OP_WRITE.
	WriteOpcode = 23
)

// Ring is an io_uring instance with one entry, for one request.
type Ring struct {
	t          *testing.T
	descriptor uintptr
	parameters [30]uint32 // struct io_uring_params
	header     []byte
	entries    []byte
}

// New puts entry in the queue, and does not submit it.
func New(t *testing.T, entry uring.Entry) *Ring {
	r := &Ring{t: t}
	var errno unix.Errno
	r.descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	require.Zero(t, errno, "io_uring_setup")
	r.header = mapMemory(t, int(r.descriptor), 0, os.Getpagesize(), unix.MAP_SHARED)
	r.entries = mapMemory(t, int(r.descriptor), uring.SubmissionsOffset, os.Getpagesize(), unix.MAP_SHARED)
	uring.CastEntries(r.entries)[0] = entry
	return r
}

// Close unmaps and closes the ring.
func (r *Ring) Close() {
	require.NoError(r.t, errors.Join(unix.Munmap(r.header), unix.Munmap(r.entries), unix.Close(int(r.descriptor))))
}

// RunEntry submits entry to a new ring, and returns the result in its completion.
func RunEntry(t *testing.T, entry uring.Entry) int32 {
	const getEvents, submissionTail, completions, resultOffset = 1, 11, 25, 8
	runtime.LockOSThread() // A request belongs to the thread that submits it.
	defer runtime.UnlockOSThread()
	r := New(t, entry)
	defer r.Close()
	binary.NativeEndian.PutUint32(r.header[r.parameters[submissionTail]:], 1)
	var errno unix.Errno
	for submittedCount := uintptr(1); submittedCount > 0 || errno == unix.EINTR; submittedCount = 0 {
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, r.descriptor, submittedCount, 0, 0, 0, 0)
		require.Zero(r.t, errno, "io_uring_enter")
		_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 0, 1, getEvents, 0, 0)
	}
	return int32(binary.NativeEndian.Uint32(r.header[r.parameters[completions]+resultOffset:]))
}

func mapMemory(t *testing.T, descriptor int, offset int64, size, flags int) []byte {
	mapping, err := unix.Mmap(descriptor, offset, size, unix.PROT_READ|unix.PROT_WRITE, flags)
	require.NoError(t, err)
	return mapping
}

// MapBuffer returns a copy of data at a fixed, page-aligned address.
func MapBuffer(t *testing.T, data []byte) []byte {
	buffer := mapMemory(t, -1, 0, len(data), unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(buffer)) })
	copy(buffer, data)
	return buffer
}

// GetAddress returns the address of buffer for an entry.
func GetAddress(buffer []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&buffer[0]))) }

// MakeSplitBuffer returns the data of three full requests and a partial one. Each byte is step times the index of its request.
func MakeSplitBuffer(t *testing.T, step int) []byte {
	buffer := MapBuffer(t, make([]byte, 3*FragmentSize+100))
	for offset := 0; offset < len(buffer); offset += FragmentSize {
		copy(buffer[offset:], bytes.Repeat([]byte{byte(offset / FragmentSize * step)}, FragmentSize))
	}
	return buffer
}
