package fusefs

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
	// fragmentSize is the data in a full FUSE request.
	fragmentSize = 1 << 20
	// ringReadOpcode is IORING_OP_READ.
	ringReadOpcode = 22
	// ringWriteOpcode is IORING_OP_WRITE.
	ringWriteOpcode = 23
)

// testRing is an io_uring instance with one entry, for one request.
type testRing struct {
	t          *testing.T
	descriptor uintptr
	parameters [30]uint32 // struct io_uring_params
	header     []byte
	entries    []byte
}

// newTestRing puts entry in the queue, and does not submit it.
func newTestRing(t *testing.T, entry uring.Entry) *testRing {
	r := &testRing{t: t}
	var errno unix.Errno
	r.descriptor, _, errno = unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	require.Zero(t, errno, "io_uring_setup")
	r.header = mapMemory(t, int(r.descriptor), 0, os.Getpagesize(), unix.MAP_SHARED)
	r.entries = mapMemory(t, int(r.descriptor), uring.SubmissionsOffset, os.Getpagesize(), unix.MAP_SHARED)
	uring.CastEntries(r.entries)[0] = entry
	return r
}

// close unmaps and closes the ring.
func (r *testRing) close() {
	require.NoError(r.t, errors.Join(unix.Munmap(r.header), unix.Munmap(r.entries), unix.Close(int(r.descriptor))))
}

// runRingEntry submits entry to a new ring, and returns the result in its completion.
func runRingEntry(t *testing.T, entry uring.Entry) int32 {
	const getEvents, submissionTail, completions, resultOffset = 1, 11, 25, 8
	runtime.LockOSThread() // A request belongs to the thread that submits it.
	defer runtime.UnlockOSThread()
	r := newTestRing(t, entry)
	defer r.close()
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

// mapBuffer returns a copy of data at a fixed, page-aligned address.
func mapBuffer(t *testing.T, data []byte) []byte {
	buffer := mapMemory(t, -1, 0, len(data), unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(buffer)) })
	copy(buffer, data)
	return buffer
}

// getBufferAddress returns the address of buffer for an entry.
func getBufferAddress(buffer []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&buffer[0]))) }

// makeSplitBuffer returns the data of three full requests and a partial one. Each byte is step times the index of its request.
func makeSplitBuffer(t *testing.T, step int) []byte {
	buffer := mapBuffer(t, make([]byte, 3*fragmentSize+100))
	for offset := 0; offset < len(buffer); offset += fragmentSize {
		copy(buffer[offset:], bytes.Repeat([]byte{byte(offset / fragmentSize * step)}, fragmentSize))
	}
	return buffer
}
