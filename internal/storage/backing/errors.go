package backing

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// IsDiskFull reports whether err is a lack of space or quota.
func IsDiskFull(err error) bool { return errors.Is(err, unix.ENOSPC) || errors.Is(err, unix.EDQUOT) }

// IsDiskFailure reports whether err may come from the failure of a whole file system.
func IsDiskFailure(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.EUCLEAN)
}

// DescribeFile returns the path of a file, if the kernel has it, or a way to find it.
func (s *Store) DescribeFile(id protocol.FileID) string {
	file, err := s.Tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return fmt.Sprintf("inode %d", id.Inode)
	}
	defer file.Close()
	if path, err := os.Readlink(file.GetPath()); err == nil && filepath.Dir(path) != path {
		return fmt.Sprintf("%q", path)
	}
	return fmt.Sprintf("inode %d (see `find %s -inum %[1]d`)", file.KernelID.Inode, s.ExportDirectory)
}

// AddRedoRemedy wraps err, which a redo has got, with the remedy for its errno.
func AddRedoRemedy(err error) error {
	remedy := "repair the cause"
	switch {
	case errors.Is(err, unix.ENOSPC):
		remedy = "enlarge the file system, or free space on it outside the export and state directories"
	case errors.Is(err, unix.EDQUOT):
		remedy = "raise the quota of the file's owner, group or project"
	case errors.Is(err, unix.EIO):
		remedy = "repair the disk or its file system, as the kernel's log says,"
	case errors.Is(err, unix.ENOKEY):
		remedy = "add the key of the encrypted directory"
	case errors.Is(err, unix.ETXTBSY):
		remedy = "end the process on this server that executes the file"
	}
	return fmt.Errorf("%w; the log keeps the call: %s and start again or, to accept its loss, run `nelfs volume accept-rollback`", err, remedy)
}
