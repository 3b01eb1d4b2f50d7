package caller

import "golang.org/x/sys/unix"

// WalkPurpose is what a system call can do with the end of its path without a further request.
type WalkPurpose uint8

// The purposes.
const (
	PurposeOther     WalkPurpose = iota
	PurposeWatch                 // inotify_add_watch or fanotify_mark
	PurposeReference             // O_PATH, open_tree or mount, whose result can be watched later
)

// HasOrdinaryWalk reports whether the registers show that the call has PurposeOther.
func (s *SystemCall) HasOrdinaryWalk() bool {
	return s.Kind != KindUnknown && s.Kind != KindOpenHow && s.Number != unix.SYS_INOTIFY_ADD_WATCH &&
		(s.Kind != KindOpen || s.GetFlags()&unix.O_PATH == 0)
}

// ReadWalkPurpose classifies call, in which the thread makes a LOOKUP.
func (t *Thread) ReadWalkPurpose(call *SystemCall) WalkPurpose {
	switch {
	case call.HasOrdinaryWalk():
		return PurposeOther
	case call.Number == unix.SYS_INOTIFY_ADD_WATCH, call.Number == unix.SYS_FANOTIFY_MARK:
		return PurposeWatch
	case call.Kind == KindOpen:
		return PurposeReference
	}
	switch stack := t.ReadKernelStack(); {
	case stack.ContainsAny("sys_inotify_add_watch", "sys_fanotify_mark"):
		return PurposeWatch
	case stack.ContainsAny("do_o_path", "sys_open_tree", "sys_mount", "sys_move_mount"),
		stack.ContainsAny("path_openat") && stack.ContainsAny("path_lookupat"), // do_o_path is inlined
		len(stack) == 0 && call.Kind == KindOpenHow:
		return PurposeReference
	default:
		return PurposeOther
	}
}

// ReadWatchedPath returns the path argument of a call with PurposeWatch, or "" if it cannot be decoded.
func (t *Thread) ReadWatchedPath(call *SystemCall) string {
	switch call.Number {
	case unix.SYS_FANOTIFY_MARK:
		return t.readString(call.Arguments[4])
	case unix.SYS_INOTIFY_ADD_WATCH:
		return t.readString(call.Arguments[1])
	default:
		return ""
	}
}
