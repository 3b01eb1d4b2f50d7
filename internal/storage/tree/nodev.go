package tree

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// io_uring cannot check access without opening, and a rename can replace a file by
// a device just before that open. So it goes through a private clone of the mount, with nodev.

// nodevMount is that clone. Closing mount would dissolve it.
type nodevMount struct{ mount, root File }

// CloneWithoutDevices enables TryOpenWithoutDevices. No other call may be running.
func (t *Tree) CloneWithoutDevices() error {
	mountFD, err := unix.OpenTree(t.rootFD, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	rootFD := -1
	err = unix.MountSetattr(mountFD, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NODEV, Propagation: unix.MS_PRIVATE})
	if err == nil {
		rootFD, err = unix.Openat(mountFD, ".", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return errors.Join(os.NewSyscallError("mount_setattr", err), unix.Close(mountFD))
	}
	t.nodev = &nodevMount{File{FD: mountFD}, File{FD: rootFD}}
	return nil
}

func (m *nodevMount) close() {
	if m != nil {
		m.root.Close()
		m.mount.Close()
	}
}

// TryOpenWithoutDevices opens directory, which is open, on the clone. It returns false if there is none.
func (t *Tree) TryOpenWithoutDevices(directory *File) (File, bool) {
	if t.nodev == nil {
		return File{}, false
	}
	if directory.ID == t.Root {
		return File{FD: t.nodev.root.FD, isBorrowed: true}, true
	}
	handle, _ := t.encodeHandle(directory.KernelID)
	fd, _, errno := unix.Syscall(unix.SYS_OPEN_BY_HANDLE_AT, uintptr(t.nodev.root.FD), uintptr(unsafe.Pointer(&handle)), unix.O_PATH|unix.O_CLOEXEC)
	return File{FD: int(fd)}, errno == 0
}
