package permission

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Checker checks calls without blocking and without allocation. One goroutine at a time may use it.
//
// The proxy inodes share one directory. The kernel searches directory a to resolve "a/..", so one lookup
// of "a/../b/../c" as the user checks a walk through the classes a and b to c.
type Checker struct {
	table  *Table
	kernel *identity.Checker
	path   []byte
}

// NewChecker takes ownership of kernel.
func (t *Table) NewChecker(kernel *identity.Checker) *Checker {
	return &Checker{table: t, kernel: kernel}
}

// Close releases the checker's kernel objects.
func (c *Checker) Close() { c.kernel.Close() }

// IsPermitted reports whether user may search all of directories, and has the access in mask to target.
// mask has only R_OK and X_OK, and target is ignored if it is zero. The result is also false if the verdict is unknown.
func (c *Checker) IsPermitted(user *identity.User, directories []*Class, target *Class, mask uint32) bool {
	if len(directories) == 0 && mask == 0 {
		return true
	}
	c.path = c.path[:0]
	for index, directory := range directories {
		if !slices.Contains(directories[:index], directory) {
			c.path = append(append(c.path, directory.name...), "/../"...)
		}
	}
	if mask != 0 {
		c.path = append(c.path, target.name...)
	}
	c.path = append(c.path, 0)
	// A call must pass with the dropped IDs too, since a group can deny access.
	return (user.Claimed == nil || c.checkPath(user.Claimed, mask)) && c.checkPath(&user.Granted, mask)
}

func (c *Checker) checkPath(credentials *protocol.Credentials, mask uint32) bool {
	path := unsafe.String(&c.path[0], len(c.path)-1)
	fd, isOpen := -1, false
	switch mask {
	case 0:
		var errno unix.Errno
		fd, errno = c.kernel.OpenPath(credentials, c.table.rootFD, path)
		isOpen = errno == 0
	case unix.R_OK:
		fd, isOpen = c.kernel.TryOpenForReading(credentials, c.table.rootFD, path)
	}
	if isOpen {
		_, _ = unix.RawSyscallNoError(unix.SYS_CLOSE, uintptr(fd), 0, 0)
		return true
	}
	// An open also fails without io_uring, and while any file system is being mounted.
	return identity.RunCheck(credentials, func() error {
		_, _, errno := unix.RawSyscall6(unix.SYS_FACCESSAT2, uintptr(c.table.rootFD), uintptr(unsafe.Pointer(&c.path[0])), uintptr(mask), unix.AT_EACCESS, 0, 0)
		if errno != 0 {
			return errno
		}
		return nil
	}) == nil
}
