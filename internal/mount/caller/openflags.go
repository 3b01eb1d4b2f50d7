package caller

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// The numbers of a 32-bit process's open, creat and openat.
const compatOpen, compatCreate = 5, 8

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

// ReadOpenFlags returns the O_ flags of the open in which the thread, whose stack IsOpen, makes a
// LOOKUP. Those of openat2 come from memory, which the program can have changed since.
func (t *Thread) ReadOpenFlags() (flags uint32, isOpen bool) {
	var registers Registers
	if a := t.GetAnnotation(); a == nil {
		registers = parseRegisters(t.readSystemCallLine())
	} else if a.IsRingThread() {
		return a.GetRingOpenFlags()
	} else {
		registers, _ = a.GetRegisters()
	}
	switch call := registers.GetSystemCall(); {
	case call.StackPointer == 0:
		return 0, false
	case call.Kind == KindOpen:
		return call.GetFlags(), true
	case call.Kind == KindOpenHow:
		return t.ReadOpenHowFlags(&call)
	case call.Number == compatOpen:
		return uint32(call.Arguments[1]), true
	case call.Number == compatOpenAt:
		return uint32(call.Arguments[2]), true
	case call.Number == compatCreate:
		return unix.O_CREAT | unix.O_WRONLY | unix.O_TRUNC, true
	}
	return 0, false
}
