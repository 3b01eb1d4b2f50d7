package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
)

// CheckDisk precedes a reply with errno. If that comes from the failure of the
// whole file system and there is a standby, it stops the volume, so that the
// standby answers the call instead. Reads alone would never make a flush fail.
func (v *Volume) CheckDisk(errno unix.Errno) {
	if v.mirror.Load() == nil || !isDiskFailure(errno) {
		return
	}
	if err := v.stateLock.Sync(); err != nil {
		_ = v.fail(fmt.Errorf("a call got %w, and its file system has failed: %w", errno, err))
	}
}

func isDiskFailure(err error) bool {
	return errors.Is(err, unix.EIO) || errors.Is(err, unix.EROFS) || errors.Is(err, unix.EUCLEAN)
}

// CheckDirectories stops the replica if its paths no longer lead to the directories
// that it has open: they were moved away, or a disk was mounted over them or has failed.
func (s *Standby) CheckDirectories() error {
	v := s.volume
	for path, openPath := range map[string]string{v.options.ExportDirectory: s.openExportPath, v.options.StateDirectory: getDescriptorPath(v.stateLock)} {
		current, err := os.Stat(path)
		opened, openedErr := os.Stat(openPath)
		if err = cmp.Or(err, openedErr); err == nil && !os.SameFile(current, opened) {
			err = errors.New("it was replaced, or another disk was mounted")
		} else if !errors.Is(err, fs.ErrNotExist) && !isDiskFailure(err) {
			continue
		}
		return v.fail(fmt.Errorf("directory %q is no longer the one that this replica opened: %w", path, err))
	}
	return nil
}

func getDescriptorPath(file *os.File) string { return (&tree.File{FD: int(file.Fd())}).GetPath() }
