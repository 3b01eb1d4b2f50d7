package caller

import "golang.org/x/sys/unix"

// ChangesOpenFile reports whether the call changes attributes through a descriptor that cannot be O_PATH.
func (s *SystemCall) ChangesOpenFile() bool {
	switch s.Number {
	case unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	case unix.SYS_UTIMENSAT:
		return s.Arguments[1] == 0 // futimens has a null path
	}
	return false
}
