// Package uring is the part of io_uring(7) that the mount's probes and the server's path lookups need.
package uring

import "golang.org/x/sys/unix"

// OpRead is a value of Entry.Opcode.
const OpRead = 22

// Constants of linux/io_uring.h.
const (
	enterGetEvents = 1 << 0
	// SubmissionsOffset is the mmap offset of a ring's submission queue entries.
	SubmissionsOffset = 0x10000000
)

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

func closeRing(descriptor int, mappings [2][]byte) {
	for _, mapping := range mappings {
		_ = unix.Munmap(mapping) // fails only for one that was not made
	}
	unix.Close(descriptor)
}
