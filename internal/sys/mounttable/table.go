package mounttable

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Table is a result of Read. Looking a mount up in it touches no file system,
// so it neither waits for a server nor makes the automounter mount anything.
type Table []Mount

// FindTop returns the mount at the canonical path that no other covers there.
func (t Table) FindTop(path string) (top Mount, exists bool) {
	for _, mount := range slices.Backward(t) {
		if mount.Path == path && !slices.ContainsFunc(t, func(other Mount) bool { return other.Path == path && other.ParentID == mount.ID }) {
			return mount, true
		}
	}
	return Mount{}, false
}

// Locate returns the mount that the canonical path is on, and its path from the root of that file system. It examines path.
func (t Table) Locate(path string) (_ Mount, innerPath string, _ error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &status); err != nil {
		return Mount{}, "", &os.PathError{Op: "statx", Path: path, Err: err}
	}
	index := slices.IndexFunc(t, func(mount Mount) bool { return uint64(mount.ID) == status.Mnt_id })
	if index < 0 {
		return Mount{}, "", fmt.Errorf("%s is on no mount in %s", path, OwnTablePath)
	}
	return t[index], filepath.Join(t[index].Root, strings.TrimPrefix(path, t[index].Path)), nil
}

// LocateDirectory is Locate in the current table, for a path that may have symlinks.
func LocateDirectory(path string) (_ Mount, innerPath string, _ error) {
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		return Mount{}, "", err
	}
	table, err := Read()
	if err != nil {
		return Mount{}, "", err
	}
	return table.Locate(resolved)
}

// ListDescendants returns the mounts below parent, each before its own parent.
func (t Table) ListDescendants(parent Mount) (descendants []Mount) {
	for _, mount := range t {
		if mount.ParentID == parent.ID && mount.ID != parent.ID {
			descendants = append(append(descendants, t.ListDescendants(mount)...), mount)
		}
	}
	return descendants
}

// ResolvePath returns the path by which the table would list a mount at path.
// Unlike filepath.EvalSymlinks, it works on a FUSE mount that does not answer.
func ResolvePath(path string) (string, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	return os.Readlink(fmt.Sprintf("/proc/self/fd/%d", descriptor))
}
