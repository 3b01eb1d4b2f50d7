// Package uring is the part of io_uring(7) that FUSE and the server's path lookups need.
package uring

import (
	"errors"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

// The values of Submission.Opcode.
const (
	OpRead    = 22
	OpCommand = 46
)

// Constants of linux/io_uring.h.
const (
	setupCompletionSize = 1 << 3
	setupSubmitAll      = 1 << 7
	setupLargeEntries   = 1 << 10
	setupSingleIssuer   = 1 << 12
	setupDeferTaskRun   = 1 << 13
	setupNoIndexArray   = 1 << 16

	enterGetEvents        = 1 << 0
	enterExtendedArgument = 1 << 3

	submissionsOffset = 0x10000000
	submissionCount   = 16
)

// Submission is a 128-byte struct io_uring_sqe.
type Submission struct {
	Opcode   uint8
	_        [3]byte
	FD       int32
	Command  uint32
	_        uint32
	Address  uintptr
	Length   uint32
	_        uint32
	UserData uint64
	_        uint64
	Payload  [10]uint64
}

// Completion is struct io_uring_cqe.
type Completion struct {
	UserData uint64
	Result   int32
	_        uint32
}

// parameters is struct io_uring_params.
type parameters struct {
	submissionCount, completionCount, flags uint32
	_                                       [7]uint32
	submissionHead, submissionTail          uint32
	_                                       [8]uint32
	completionHead, completionTail          uint32
	_                                       [3]uint32
	completions                             uint32
	_                                       [4]uint32
}

// Ring belongs to the thread that created it, and the kernel completes its
// requests only while that thread is in Wait.
type Ring struct {
	descriptor                     int
	mappings                       [2][]byte
	submissions                    []Submission
	completions                    []Completion
	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32

	timeout  unix.Timespec
	argument [3]uintptr // struct io_uring_getevents_arg
}

// New needs Linux 6.6. Completions beyond completionCount wait in the kernel.
func New(completionCount uint32) (*Ring, error) {
	p := parameters{
		completionCount: max(completionCount, submissionCount),
		flags:           setupCompletionSize | setupSubmitAll | setupLargeEntries | setupSingleIssuer | setupDeferTaskRun | setupNoIndexArray,
	}
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, submissionCount, uintptr(unsafe.Pointer(&p)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r := &Ring{descriptor: int(descriptor)}
	var ringsErr, submissionsErr error
	const protection = unix.PROT_READ | unix.PROT_WRITE
	r.mappings[0], ringsErr = unix.Mmap(r.descriptor, 0, int(p.completions+p.completionCount*uint32(unsafe.Sizeof(Completion{}))), protection, unix.MAP_SHARED)
	r.mappings[1], submissionsErr = unix.Mmap(r.descriptor, submissionsOffset, submissionCount*int(unsafe.Sizeof(Submission{})), protection, unix.MAP_SHARED)
	if err := errors.Join(ringsErr, submissionsErr); err != nil {
		r.Close()
		return nil, os.NewSyscallError("mmap", err)
	}
	getIndex := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Pointer(&r.mappings[0][offset])) }
	r.submissionHead, r.submissionTail = getIndex(p.submissionHead), getIndex(p.submissionTail)
	r.completionHead, r.completionTail = getIndex(p.completionHead), getIndex(p.completionTail)
	r.completions = unsafe.Slice((*Completion)(unsafe.Pointer(&r.mappings[0][p.completions])), p.completionCount)
	r.submissions = unsafe.Slice((*Submission)(unsafe.Pointer(&r.mappings[1][0])), submissionCount)
	return r, nil
}

// Close cancels the ring's requests.
func (r *Ring) Close() { closeRing(r.descriptor, r.mappings) }

func closeRing(descriptor int, mappings [2][]byte) {
	for _, mapping := range mappings {
		_ = unix.Munmap(mapping) // fails only for one that was not made
	}
	unix.Close(descriptor)
}

// GetDescriptor returns a descriptor that is readable once Wait would not block.
func (r *Ring) GetDescriptor() int { return r.descriptor }

func (r *Ring) getQueuedCount() uint32 { return r.submissionTail.Load() - r.submissionHead.Load() }

// Enqueue adds submission for the next Submit or Wait.
func (r *Ring) Enqueue(submission *Submission) {
	if r.getQueuedCount() == submissionCount {
		r.Submit()
	}
	r.submissions[r.submissionTail.Load()%submissionCount] = *submission
	r.submissionTail.Add(1)
}

// Submit starts the queued submissions.
func (r *Ring) Submit() {
	for r.getQueuedCount() > 0 { // the kernel takes fewer only while it lacks memory
		r.enter(0, 0)
	}
}

// Wait starts the queued submissions and waits for a completion. It returns
// early after a signal, or after timeout unless that is zero.
func (r *Ring) Wait(timeout time.Duration) {
	r.timeout, r.argument[2] = unix.NsecToTimespec(int64(timeout)), 0
	if timeout != 0 {
		r.argument[2] = uintptr(unsafe.Pointer(&r.timeout)) // r is on the heap, which does not move
	}
	r.enter(1, enterGetEvents)
}

func (r *Ring) enter(minCompletionCount, flags uintptr) {
	_, errno := blocking.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), uintptr(r.getQueuedCount()), minCompletionCount,
		flags|enterExtendedArgument, uintptr(unsafe.Pointer(&r.argument)), unsafe.Sizeof(r.argument))
	switch errno { //nolint:exhaustive // Any other means a misuse of the ring.
	case 0, unix.EINTR, unix.ETIME, unix.EAGAIN, unix.EBUSY, unix.ENOMEM, unix.EBADR:
	default:
		panic(os.NewSyscallError("io_uring_enter", errno))
	}
}

// TakeCompletion returns false if there is none.
func (r *Ring) TakeCompletion() (Completion, bool) {
	head := r.completionHead.Load()
	if head == r.completionTail.Load() {
		return Completion{}, false
	}
	completion := r.completions[head%uint32(len(r.completions))]
	r.completionHead.Store(head + 1)
	return completion, true
}
