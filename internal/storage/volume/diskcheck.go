package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/tree"
)

// CheckDisk examines errno before it is sent in a reply. If that comes from the failure of the whole file system and there is a
// standby, it stops the volume, so that the standby answers the call instead. Reads alone would never make a flush fail.
func (v *Volume) CheckDisk(errno unix.Errno) {
	if !backing.IsDiskFailure(errno) {
		return
	}
	if v.link.Mirror.Load() == nil {
		v.monitor.isDiskSuspect.Store(true)
	} else if err := v.stateLock.Sync(); err != nil {
		_ = v.lifecycle.Fail(fmt.Errorf("a call got %w, and its file system has failed: %w", errno, err))
	}
}

// ProbeDisk returns an error if the volume's whole file system has failed, which an idle
// or unmirrored volume does not notice. It flushes only after a call has got such an error.
func (v *Volume) ProbeDisk() (failure error) {
	_ = v.runInspection(func() error { // a volume that has stopped reports its own cause
		_, err := unix.Fgetxattr(int(v.stateLock.Fd()), "user.absent", nil) // EIO after a shutdown of ext4 or XFS
		if !backing.IsDiskFailure(err) && v.monitor.isDiskSuspect.Swap(false) {
			err = v.stateLock.Sync()
		}
		if backing.IsDiskFailure(err) {
			v.monitor.isDiskSuspect.Store(true)
			failure = err
		}
		return nil
	})
	return failure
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
		} else if !errors.Is(err, fs.ErrNotExist) && !backing.IsDiskFailure(err) {
			continue
		}
		return v.lifecycle.Fail(fmt.Errorf("directory %q is no longer the one that this replica opened: %w", path, err))
	}
	return nil
}

func getDescriptorPath(file *os.File) string { return (&tree.File{FD: int(file.Fd())}).GetPath() }
