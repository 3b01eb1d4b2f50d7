package volume

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/history"
)

// checkReadOnlyTree accepts a file system that is unsafe for recovery, since nothing is written to it.
func checkReadOnlyTree(directory string) error {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return fmt.Errorf("statfs %q: %w", directory, err)
	} else if status.Flags&unix.ST_RDONLY == 0 {
		return fmt.Errorf("%q is on a writable mount; mount it with the option ro, or serve it as an ordinary volume with `nelfs export set --default ro`", directory)
	}
	if err := CheckFileSystem(directory); !errors.Is(err, ErrUnsafeFileSystem) {
		return err
	}
	return nil
}

// A read-only volume's state is on another disk, so it can outlast the tree's. Another ext4 can have the same file IDs,
// which old handles would then open. XFS needs no record: its file IDs have the birth time, and its f_fsid changes with its device.

func (o *Options) readFileSystemID() (string, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(o.ExportDirectory, &status); err != nil || status.Type != unix.EXT4_SUPER_MAGIC {
		return "", os.NewSyscallError("statfs", err)
	}
	return fmt.Sprintln(status.Fsid.Val), nil // from its UUID
}

func (o *Options) recordFileSystem() error {
	id, err := o.readFileSystemID()
	if err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(o.StateDirectory, backing.FileSystemIDName))
	if err != nil {
		return err
	}
	_, err = file.WriteString(id)
	return errors.Join(err, file.Sync(), file.Close())
}

func (o *Options) checkRecordedFileSystem() error {
	id, err := o.readFileSystemID()
	recorded, _ := os.ReadFile(filepath.Join(o.StateDirectory, backing.FileSystemIDName)) // an unreadable one matches no ext4
	if err == nil && id != string(recorded) {
		err = fmt.Errorf("export directory %q is not on the file system that state directory %q belongs to; %s", o.ExportDirectory, o.StateDirectory, history.RollbackRemedy)
	}
	return err
}
