package fusefs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// root is the tmpfs that holds the volumes' mountpoints.
type root struct {
	// file is a second, writable mount that is attached nowhere. It also keeps
	// device from being given to another file system.
	file   *os.File
	device uint64
}

// openRoot mounts a read-only tmpfs at mountpoint, unless isMounted.
func openRoot(mountpoint, source string, isMounted bool) (*root, error) {
	if !isMounted {
		if err := unix.Mount(source, mountpoint, "tmpfs", mountFlags, "mode=755"); err != nil {
			return nil, err
		}
		if err := unix.MountSetattr(unix.AT_FDCWD, mountpoint, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}); err != nil {
			return nil, errors.Join(os.NewSyscallError("mount_setattr", err), unmount(mountpoint, 0))
		}
	}
	descriptor, err := unix.OpenTree(unix.AT_FDCWD, mountpoint, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("open_tree", err)
	}
	// A private mount gets no copy of a volume, which would keep that from ending.
	if err := unix.MountSetattr(descriptor, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY, Propagation: unix.MS_PRIVATE}); err != nil {
		unix.Close(descriptor)
		return nil, os.NewSyscallError("mount_setattr", err)
	}
	return newRoot(descriptor)
}

func newRoot(descriptor int) (*root, error) {
	var status unix.Stat_t
	err := unix.Fstat(descriptor, &status)
	return &root{file: os.NewFile(uintptr(descriptor), "root"), device: status.Dev}, os.NewSyscallError("fstat", err)
}

func (r *root) getPath(path string) string {
	return fmt.Sprintf("/proc/self/fd/%d%s", r.file.Fd(), path)
}

func (r *root) makeDirectory(path string) error {
	err := os.MkdirAll(r.getPath(path), 0o755)
	for ; err == nil && path != "/"; path = filepath.Dir(path) {
		err = os.Chmod(r.getPath(path), 0o755) // whatever the umask
	}
	return err
}

// removeDirectory removes path, and its parents that become empty.
func (r *root) removeDirectory(path string) {
	for path != "/" && unix.Rmdir(r.getPath(path)) == nil {
		path = filepath.Dir(path)
	}
}
