// Package annotation reports what a FUSE request omits: its caller's registers and credentials, the path that
// is being walked, and the flags, position and buffer of a transfer. A BPF program on the tracepoint
// fuse_request_send copies them in the caller's context. See journal/request-annotation.md.
//
// Invariant: Read returns the request's own record or none. A run that the kernel has
// skipped leaves the record of an earlier request, which has another ID or device.
package annotation

//go:generate make

import (
	"bytes"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Request identifies a FUSE request for which its thread is waiting.
type Request struct {
	ID               uint64
	Device           uint64 // st_dev
	Opcode, ThreadID uint32
}

// NewRequest returns the Request with header, on the file system whose st_dev is device.
func NewRequest(header *fuse.InHeader, device uint64) Request {
	return Request{header.Unique, device, header.Opcode, header.Pid}
}

// Annotation is the record of one request. Its methods are valid from a successful Read until the reply.
type Annotation struct {
	source *source
	thread bpfThreadKey
	record bpfRecord
}

// Read fills a with one system call. It returns false before Enable has succeeded, for a background
// request, for one that predates the program, and if the kernel has skipped the run or lacked memory.
func (a *Annotation) Read(request Request) bool {
	enabled := enabledSource.Load()
	return enabled != nil && a.readFrom(enabled, request)
}

func (a *Annotation) readFrom(from *source, request Request) bool {
	a.source, a.thread = from, bpfThreadKey{PidNamespace: from.pidNamespace, ThreadId: request.ThreadID}
	r := &a.record
	if request.ThreadID == 0 || from.records.Lookup(unsafe.Pointer(&a.thread), unsafe.Pointer(r)) != nil {
		return false
	}
	// The kernels that record no ID cannot preempt the program, and so skip no run.
	return (r.RequestId == request.ID || r.RequestId == 0) && r.Opcode == request.Opcode &&
		r.Device == encodeKernelDevice(request.Device)
}

// encodeKernelDevice converts an st_dev to the kernel's dev_t.
func encodeKernelDevice(device uint64) uint32 { return unix.Major(device)<<20 | unix.Minor(device) }

// readList returns the count elements of one of the thread's lists.
func readList[Element any](a *Annotation, list bpfList, count uint32) ([]Element, bool) {
	elements := make([]Element, count)
	rest := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(elements))), uintptr(count)*unsafe.Sizeof(*new(Element)))
	key, chunk := bpfChunkKey{Thread: a.thread, Index: uint32(list) * uint32(bpfLimitCHUNK_COUNT)}, new(bpfChunk)
	for ; len(rest) > 0; key.Index++ {
		if a.source.chunks.Lookup(unsafe.Pointer(&key), unsafe.Pointer(chunk)) != nil {
			return nil, false
		}
		rest = rest[copy(rest, chunk.Data[:]):]
	}
	return elements, true
}

// GetRegisters returns the fields of /proc/PID/syscall, and whether the call is a 32-bit one.
func (a *Annotation) GetRegisters() (registers [9]uint64, isCompat bool) {
	return a.record.Registers, a.record.IsCompat != 0
}

// IsRingThread reports whether the caller is a worker of io_uring, or polls a submission queue.
func (a *Annotation) IsRingThread() bool { return a.record.IsRingThread != 0 }

// The opcodes of linux/io_uring.h.
const (
	ringWriteVector, ringReadFixed, ringWriteFixed = 2, 4, 5
	ringOpen, ringOpenHow                          = 18, 28
	ringTruncate                                   = 55
)

// IsRingTruncation reports whether the caller is a worker that executes IORING_OP_FTRUNCATE.
func (a *Annotation) IsRingTruncation() bool { return a.record.WorkerOpcode == ringTruncate }

// GetRingOpenFlags returns the O_ flags of the open that the caller executes as a worker of io_uring.
// Only a worker can make the LOOKUPs of such an open.
func (a *Annotation) GetRingOpenFlags() (flags uint32, isOpen bool) {
	return a.record.WorkerOpenFlags, a.record.WorkerOpcode == ringOpen || a.record.WorkerOpcode == ringOpenHow
}

// UserNamespace is the user namespace in which capabilities are valid.
type UserNamespace uint8

// The namespaces.
const (
	InitialNamespace = UserNamespace(bpfNamespaceKindNAMESPACE_INITIAL)
	OwnNamespace     = UserNamespace(bpfNamespaceKindNAMESPACE_OWN) // another, which the thread is in
	OtherNamespace   = UserNamespace(bpfNamespaceKindNAMESPACE_OTHER)
)

// GetCapabilities returns the effective capabilities with which the kernel makes the request. They and the
// groups differ from the thread's own in access(2), for an io_uring personality and below overlayfs.
func (a *Annotation) GetCapabilities() (uint64, UserNamespace) {
	return a.record.Capabilities, UserNamespace(a.record.NamespaceKind)
}

// IDs are a uid and a gid.
type IDs struct{ UID, GID uint32 }

// GetThreadIDs returns the thread's own IDs. Those of its request differ if the kernel acts as another user.
func (a *Annotation) GetThreadIDs() (realIDs, fileSystemIDs IDs) {
	own := &a.record.Identity
	return IDs{own.RealUid, own.RealGid}, IDs{own.FileSystemUid, own.FileSystemGid}
}

// SharesNamespaces reports whether the thread is in this process's mount and user namespaces.
func (a *Annotation) SharesNamespaces() bool {
	return a.record.Identity.MountNamespace == a.source.mountNamespace && a.record.Identity.UserNamespaceLevel == 0
}

// ReadGroups returns the supplementary groups with which the kernel makes the request, unless there are over 4,320.
func (a *Annotation) ReadGroups() (groups []uint32, ok bool) {
	switch r := &a.record; {
	case r.HasGroups == 0:
		return nil, false
	case int(r.GroupCount) <= len(r.Groups):
		return append(groups, r.Groups[:r.GroupCount]...), true
	default:
		return readList[uint32](a, bpfListLIST_GROUPS, r.GroupCount)
	}
}

// IsInnerComponent reports whether the request is for a component of a path that a further one follows. The
// last component of a symlink's target is inner if the symlink is.
func (a *Annotation) IsInnerComponent() bool {
	return a.record.HasWalk != 0 && a.record.LookupFlags&a.source.innerComponentFlag != 0
}

// IsInWalk is false for readlink(2), and for the lookup of a name that a call other than open creates, removes or renames.
func (a *Annotation) IsInWalk() bool { return a.record.HasWalk != 0 }

// Walk is the part of a path that the kernel has yet to resolve.
type Walk struct {
	// Path starts with the LOOKUP's name. It is the rest of the system call's argument, or of a symlink's target.
	Path string
	// IsComplete is false if further components may follow Path, which has no partial one.
	IsComplete bool
}

// GetWalk returns the walk in which the kernel looks name up, or false if the LOOKUP is part of none.
func (a *Annotation) GetWalk(name string) (Walk, bool) {
	r := &a.record
	if r.PathSize == 0 {
		return Walk{}, false
	}
	path, isTruncated := r.Path[:r.PathSize-1], int(r.PathSize) == len(r.Path)
	if isTruncated {
		path = path[:bytes.LastIndexByte(path, '/')+1]
	}
	first, rest, _ := bytes.Cut(path, []byte("/"))
	if string(first) != name { // a stacked file system looks up a name of its own
		return Walk{}, false
	}
	isLast := len(bytes.Trim(rest, "/")) == 0
	return Walk{string(path), !isTruncated && (r.SymlinkDepth == 0 || isLast && !a.IsInnerComponent())}, true
}
