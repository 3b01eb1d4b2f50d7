package tree

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

const (
	// maxLocationSize bounds the work and the reply for one directory.
	maxLocationSize = 16 * unix.PathMax
	// maxNameSearchCount bounds the searches for the name of a directory that keeps moving.
	maxNameSearchCount = 10
)

// ReadLocation returns the file's absolute path. /proc shows none beyond PATH_MAX, so the
// rest of a directory's comes from its ancestors' listings, which the thread must be able to read.
func (f *File) ReadLocation() (string, error) {
	location, err := os.Readlink(f.GetPath())
	var ancestor *os.File
	defer func() { ancestor.Close() }() // which accepts nil
	suffix := ""
	for current := f; errors.Is(err, unix.ENAMETOOLONG) && len(suffix) < maxLocationSize; {
		parent, name, searchErr := findParentEntry(current.GetPath())
		if searchErr != nil {
			return "", searchErr
		}
		ancestor.Close()
		ancestor, current, suffix = parent, &File{FD: int(parent.Fd())}, "/"+name+suffix
		location, err = os.Readlink(current.GetPath())
	}
	if err != nil {
		return "", err
	}
	return location + suffix, nil
}

// findParentEntry opens the parent of the directory at path, and returns the directory's name there.
func findParentEntry(path string) (*os.File, string, error) {
	var child unix.Stat_t
	if err := unix.Stat(path, &child); err != nil {
		return nil, "", err
	}
	for range maxNameSearchCount {
		parent, err := os.OpenFile(path+"/..", os.O_RDONLY|unix.O_NOATIME, 0)
		if err != nil {
			return nil, "", err
		}
		name, err := findName(parent, &child)
		if name != "" {
			return parent, name, nil
		}
		parent.Close()
		if err != nil {
			return nil, "", err
		}
	}
	return nil, "", unix.ENOENT
}

// findName returns "" if parent has no entry for the directory child.
func findName(parent *os.File, child *unix.Stat_t) (string, error) {
	const batchSize = 1024
	for {
		entries, err := parent.ReadDir(batchSize)
		for _, entry := range entries {
			var status unix.Stat_t
			if entry.IsDir() && unix.Fstatat(int(parent.Fd()), entry.Name(), &status, unix.AT_SYMLINK_NOFOLLOW) == nil && status.Ino == child.Ino {
				return entry.Name(), nil
			}
		}
		if errors.Is(err, io.EOF) {
			return "", nil
		} else if err != nil {
			return "", err
		}
	}
}
