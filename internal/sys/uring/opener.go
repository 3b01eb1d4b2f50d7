package uring

import (
	"errors"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Constants of linux/io_uring.h and linux/openat2.h.
const (
	opOpenAt2                                  = 28
	registerPersonality, unregisterPersonality = 9, 10

	// ResolveCached makes openat2 give EAGAIN instead of reading a disk or waiting for a lock.
	ResolveCached = 0x20
)

// Personality names credentials that a ring has stored. Zero would select the submitting thread's.
type Personality uint16

// OpenRing opens paths with stored credentials, which costs 0.1 µs where switching
// a thread's costs 9. One goroutine at a time may use it, on any thread.
type OpenRing struct {
	descriptor                     int
	mappings                       [2][]byte
	entry                          *Entry
	completions                    []Completion
	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
	how                            unix.OpenHow
	path                           [unix.PathMax + 1]byte // the ring is on the heap, which does not move
}

// NewOpenRing fails where io_uring is disabled.
func NewOpenRing() (*OpenRing, error) {
	descriptor, p, err := setUpMinimalRing()
	if err != nil {
		return nil, err
	}
	r := &OpenRing{descriptor: descriptor}
	if r.mappings, err = mapMinimalRing(descriptor); err != nil {
		r.Close()
		return nil, err
	}
	getIndex := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&r.mappings[0][offset])) }
	r.submissionHead, r.submissionTail = getIndex(p.submissionHead), getIndex(p.submissionTail)
	r.completionHead, r.completionTail = getIndex(p.completionHead), getIndex(p.completionTail)
	r.completions = unsafe.Slice((*Completion)(unsafe.Pointer(&r.mappings[0][p.completions])), p.completionCount)
	r.entry = &CastEntries(r.mappings[1])[0] // the zeroed index array selects it
	return r, nil
}

// Close also drops the personalities.
func (r *OpenRing) Close() { closeRing(r.descriptor, r.mappings) }

// RegisterPersonality stores the calling thread's credentials.
func (r *OpenRing) RegisterPersonality() (Personality, error) {
	id, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_REGISTER, uintptr(r.descriptor), registerPersonality, 0, 0, 0, 0)
	if errno != 0 {
		return 0, os.NewSyscallError("io_uring_register", errno)
	}
	return Personality(id), nil
}

// UnregisterPersonality frees a result of RegisterPersonality, which may then return it again.
func (r *OpenRing) UnregisterPersonality(id Personality) {
	_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_REGISTER, uintptr(r.descriptor), unregisterPersonality, 0, uintptr(id), 0, 0) // fails only for an unknown ID
}

// OpenCached is openat2 with ResolveCached, as id. The kernel completes such a request during its submission.
func (r *OpenRing) OpenCached(id Personality, directoryFD int, path string, how unix.OpenHow) (int, unix.Errno) {
	if id == 0 || len(path) >= len(r.path) {
		return -1, unix.EINVAL
	}
	r.path[copy(r.path[:], path)], r.how = 0, how
	r.how.Resolve |= ResolveCached
	*r.entry = Entry{
		Opcode: opOpenAt2, FD: int32(directoryFD), Personality: uint16(id), Address: uint64(uintptr(unsafe.Pointer(&r.path))),
		Offset: uint64(uintptr(unsafe.Pointer(&r.how))), Length: unix.SizeofOpenHow,
	}
	tail, head := r.submissionTail.Add(1), r.completionHead.Load()
	for r.completionTail.Load() == head {
		queuedCount := tail - r.submissionHead.Load()
		_, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), uintptr(queuedCount), 1, enterGetEvents, 0, 0)
		if errno != 0 && !errors.Is(errno, unix.EINTR) && r.submissionHead.Load() != tail { // the kernel lacks memory, and has not taken the entry
			r.submissionTail.Store(tail - 1)
			return -1, errno
		}
	}
	result := r.completions[head%uint32(len(r.completions))].Result
	r.completionHead.Store(head + 1)
	if result < 0 {
		return -1, unix.Errno(-result)
	}
	return int(result), 0
}
