package caller

import (
	"path"
	"runtime"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
)

// The numbers of a 32-bit process's open, creat and openat, and the opcodes of io_uring's openat and openat2.
const (
	compatOpen, compatCreate = 5, 8
	ringOpen, ringOpenHow    = 18, 28
)

var compatOpenAt = map[string]uint64{"amd64": 295, "arm64": 322}[runtime.GOARCH]

// IsOpen reports whether the stack is certainly that of an open without O_PATH.
func (s KernelStack) IsOpen() bool {
	return s.IsComplete() && s.ContainsAny("path_openat") && !s.ContainsAny("do_o_path", "path_lookupat")
}

// IsInnerComponent reports whether the stack is that of a component which a further one follows.
func (s KernelStack) IsInnerComponent() bool { return s.ContainsAny("link_path_walk") }

// CannotUseSpecialFile reports whether the stack is that of a lookup whose result is certainly not opened, connected to or kept.
func (s KernelStack) CannotUseSpecialFile() bool {
	return s.IsInnerComponent() || s.ContainsAny("vfs_statx", "vfs_fstatat", "do_statx", "io_statx", "linkat", "sys_unlink", "renameat", "sys_rename",
		"sys_link", "filename_create", "faccessat", "chmod", "chown", "utimes", "xattr")
}

// ListOpenFlags returns the O_ flags of the open in which the thread, whose stack IsOpen, looks name up. The result
// has several elements if io_uring has several such requests, and none if the request cannot be found.
// Those of openat2 and io_uring come from memory, which the program can have changed since.
func (t *Thread) ListOpenFlags(stack KernelStack, name string) (candidates []uint32) {
	if stack.ContainsAny("io_openat") {
		for _, ring := range t.ListRings() {
			candidates = append(candidates, t.listRingOpenFlags(ring, name)...)
		}
		return candidates
	}
	switch call := parseRegisters(t.readSystemCallLine()).GetSystemCall(); {
	case call.Kind == KindOpen:
		return []uint32{call.GetFlags()}
	case call.Kind == KindOpenHow:
		return t.appendOpenHowFlags(nil, call.Arguments[2])
	case call.Number == compatOpen:
		return []uint32{uint32(call.Arguments[1])}
	case call.Number == compatOpenAt:
		return []uint32{uint32(call.Arguments[2])}
	case call.Number == compatCreate:
		return []uint32{unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC}
	}
	return nil
}

// appendOpenHowFlags adds the flags of the struct open_how at address, if that is readable.
func (t *Thread) appendOpenHowFlags(candidates []uint32, address uint64) []uint32 {
	if flags, ok := t.ReadOpenHowFlags(&SystemCall{Arguments: [6]uint64{2: address}}); ok {
		return append(candidates, flags)
	}
	return candidates
}

// listRingOpenFlags searches a ring's queue from its latest entry. Beyond the number of pending
// requests it takes only the first match, since a completed entry's path may have been overwritten.
func (t *Thread) listRingOpenFlags(ring Ring, name string) (candidates []uint32) {
	entries, state := t.readEntries(ring), t.readQueueState(ring)
	if int(state.entryCount) > len(entries) {
		return nil
	}
	for age := range state.entryCount {
		if len(candidates) > 0 && int32(age) >= state.pendingCount {
			break
		}
		entry := entries[(state.tail-1-age)%state.entryCount]
		switch {
		case !t.isOpenOfName(entry, name):
		case entry.Opcode == ringOpen:
			candidates = append(candidates, entry.TransferFlags) // open_flags has the same offset
		default:
			candidates = t.appendOpenHowFlags(candidates, entry.Offset)
		}
	}
	return candidates
}

func (t *Thread) isOpenOfName(entry uring.Entry, name string) bool {
	return (entry.Opcode == ringOpen || entry.Opcode == ringOpenHow) && path.Base(t.readString(entry.Address)) == name
}
