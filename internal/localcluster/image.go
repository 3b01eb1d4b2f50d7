package localcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// releaseTimeout bounds the wait for other processes to let go of a disk.
const releaseTimeout = 10 * time.Second

// fileSystems says how to format and mount a sparse image. Nothing zeroes the
// inode tables or the journal, since holes already read as zeros.
var fileSystems = map[string]struct {
	formatCommand []string
	mountOptions  string
}{
	"ext4": {
		strings.Fields("mkfs.ext4 -q -b 4096 -I 256 -i 16384 -m 0 -O has_journal,^fast_commit,^resize_inode -E lazy_itable_init,lazy_journal_init,nodiscard"),
		"noinit_itable",
	},
	// nouuid lets a copy of a cluster run beside its original.
	"xfs": {strings.Fields("mkfs.xfs -q -K -l size=64m"), "nouuid"},
}

// image is a server's disk: a file system in a sparse file, on a loop device.
//
// The loop device detaches itself at its last use, and holds flock on the file
// until then. The lock shows whether a device is left, and prevents two mounts
// of one image.
type image struct{ path, mountpoint string }

func (n Node) getImage() image { return image{n.getPath("disk.img"), n.getPath("disk")} }

// mount mounts the image unless it is mounted, and formats it first if it is absent.
func (i image) mount(fileSystem string, size int64) error {
	if mounted, err := i.openMount(); err == nil {
		return mounted.Close()
	}
	if _, err := os.Stat(i.path); errors.Is(err, os.ErrNotExist) {
		if err := i.format(fileSystem, size); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(i.mountpoint, 0o755); err != nil {
		return err
	}
	file, err := i.lockFile()
	if err != nil {
		return err
	}
	defer file.Close()
	device, err := attachLoopDevice(file)
	if err != nil {
		return fmt.Errorf("attach %s to a loop device (--disk directory needs none): %w", i.path, err)
	}
	defer device.Close()
	if err := unix.Mount(device.Name(), i.mountpoint, fileSystem, unix.MS_NODEV|unix.MS_NOSUID, fileSystems[fileSystem].mountOptions); err != nil {
		return fmt.Errorf("mount %s as %s: %w", i.path, fileSystem, err)
	}
	return nil
}

func (i image) format(fileSystem string, size int64) error {
	temporary := i.path + ".new"
	if err := errors.Join(os.WriteFile(temporary, nil, 0o600), os.Truncate(temporary, size)); err != nil {
		return err
	}
	arguments := fileSystems[fileSystem].formatCommand
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Args = append(command.Args, temporary)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("format %s: %w\n%s", i.path, err, output)
	}
	return os.Rename(temporary, i.path)
}

// lockFile opens the image once no loop device uses it.
func (i image) lockFile() (*os.File, error) {
	file, err := os.OpenFile(i.path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	if err := retryWhile(unix.EWOULDBLOCK, func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s is still attached to a loop device; a process holds a file in %s: %w", i.path, i.mountpoint, err)
	}
	return file, nil
}

func attachLoopDevice(file *os.File) (device *os.File, err error) {
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer control.Close()
	loopConfig := unix.LoopConfig{Fd: uint32(file.Fd()), Info: unix.LoopInfo64{Flags: unix.LO_FLAGS_AUTOCLEAR}}
	copy(loopConfig.Info.File_name[:unix.LO_NAME_SIZE-1], file.Name())
	// EBUSY means that another process took the free device first.
	err = retryWhile(unix.EBUSY, func() error {
		number, err := unix.IoctlRetInt(int(control.Fd()), unix.LOOP_CTL_GET_FREE)
		if err != nil {
			return os.NewSyscallError("LOOP_CTL_GET_FREE", err)
		}
		if device, err = os.OpenFile(fmt.Sprintf("/dev/loop%d", number), os.O_RDWR, 0); errors.Is(err, unix.ENXIO) {
			return unix.EBUSY // It is being detached.
		} else if err != nil {
			return err
		}
		if err = unix.IoctlLoopConfigure(int(device.Fd()), &loopConfig); err != nil {
			device.Close()
		}
		return os.NewSyscallError("LOOP_CONFIGURE", err)
	})
	return device, err
}

// openMount opens the mountpoint, after verifying through st_dev and the loop
// device's backing file that the file system there is this image.
func (i image) openMount() (*os.File, error) {
	directory, err := os.Open(i.mountpoint)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if unix.Fstat(int(directory.Fd()), &stat) == nil {
		backingFile, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
		if err == nil && string(backingFile) == i.path+"\n" {
			return directory, nil
		}
	}
	directory.Close()
	return nil, fmt.Errorf("%s is not a mount of %s", i.mountpoint, filepath.Base(i.path))
}

// shutDown stops all I/O of the file system that openMount returned, without
// flushing its data or journal.
func shutDown(mount *os.File) error {
	// EXT4_IOC_SHUTDOWN and XFS_IOC_GOINGDOWN share both values.
	const ioctlShutdown, flagNoLogFlush = 0x8004587d, 2
	return os.NewSyscallError("shut down "+mount.Name(), unix.IoctlSetPointerInt(int(mount.Fd()), ioctlShutdown, flagNoLogFlush))
}

// unmount returns once the image's mount and loop device are gone.
func (i image) unmount() error {
	if err := DetachMounts(i.mountpoint); err != nil {
		return err
	}
	// Removing the mountpoint also detaches its copies in other mount namespaces.
	if err := ignoreError(os.Remove(i.mountpoint), os.ErrNotExist); err != nil {
		return err
	}
	file, err := i.lockFile()
	if err != nil {
		return ignoreError(err, os.ErrNotExist)
	}
	return file.Close()
}

// DetachMounts removes every mount at and below mountpoint from the namespace,
// in use or not. It sends no request to a FUSE mount there.
func DetachMounts(mountpoint string) error {
	for {
		err := unix.Unmount(mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
		if errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
			return nil
		} else if err != nil {
			return &os.PathError{Op: "unmount", Path: mountpoint, Err: err}
		}
	}
}

// retryWhile repeats attempt while it fails with transient, until releaseTimeout.
func retryWhile(transient error, attempt func() error) error {
	for deadline := time.Now().Add(releaseTimeout); ; time.Sleep(time.Millisecond) {
		if err := attempt(); !errors.Is(err, transient) || time.Now().After(deadline) {
			return err
		}
	}
}
