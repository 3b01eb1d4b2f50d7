// Package loopimage mounts file systems that live in sparse files, and simulates
// the loss of their power.
package loopimage

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// releaseTimeout bounds the wait for other processes to let go of a disk.
const releaseTimeout = 10 * time.Second

// fileSystems says how to format and mount a sparse image. Nothing zeroes the
// inode tables, since holes already read as zeros.
var fileSystems = map[string]struct {
	formatCommand []string
	mountOptions  string
}{
	"ext4": {
		strings.Fields("mkfs.ext4 -q -b 4096 -I 256 -i 16384 -m 0 -O has_journal,^fast_commit,^resize_inode -E lazy_itable_init,lazy_journal_init=0,nodiscard"),
		"noinit_itable",
	},
	// nouuid lets a copy of a cluster run beside its original.
	"xfs": {strings.Fields("mkfs.xfs -q -K -l size=64m"), "nouuid"},
}

// Image is a file system in a sparse file.
//
// Its loop device detaches itself at its last use, and holds flock on the file
// until then. The lock shows whether a device is left, and prevents two mounts
// of one image.
type Image struct {
	Path       string // absolute, without symlinks
	Mountpoint string // Mount creates it and Unmount removes it
	FileSystem string // "ext4" or "xfs"
	// HasWriteCache makes ShutDown also drop and reorder the writes that the device
	// has completed and not flushed. It slows I/O down, and may change only while unmounted.
	HasWriteCache bool
}

// getBackingPath returns the file that the loop device uses.
func (i Image) getBackingPath() string {
	if i.HasWriteCache {
		return i.Path + ".cache"
	}
	return i.Path
}

// IsSupported reports whether fileSystem is a valid Image.FileSystem.
func IsSupported(fileSystem string) bool { return fileSystems[fileSystem].formatCommand != nil }

// Format creates or replaces the image file, with an empty journaled file system
// of size bytes. extraArguments go to mkfs after its defaults.
func (i Image) Format(size int64, extraArguments ...string) error {
	temporary := i.Path + ".new"
	if err := errors.Join(os.WriteFile(temporary, nil, 0o600), os.Truncate(temporary, size)); err != nil {
		return err
	}
	arguments := slices.Clone(fileSystems[i.FileSystem].formatCommand)
	if i.FileSystem == "ext4" && size >= 16<<30 { // Its default journal exceeds 64 MiB from this size on.
		arguments = append(arguments, "-J", "size=64")
	}
	command := exec.Command(arguments[0], slices.Concat(arguments[1:], extraArguments, []string{temporary})...)
	// This makes mkfs.ext4 write the journal's zeros, so that a commit allocates
	// nothing in the image file. Create plus fsync takes 27% less time.
	command.Env = append(os.Environ(), "UNIX_IO_NOZEROOUT=1")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("format %s: %w\n%s", i.Path, err, output)
	}
	return os.Rename(temporary, i.Path)
}

// Mount mounts the image unless it is mounted, with extraOptions such as "prjquota".
func (i Image) Mount(extraOptions ...string) error {
	if mounted, err := i.openMount(); err == nil {
		return mounted.Close()
	}
	if err := os.MkdirAll(i.Mountpoint, 0o755); err != nil {
		return err
	}
	file, err := i.lockFile()
	if err != nil {
		return err
	}
	defer file.Close()
	if i.HasWriteCache {
		if file, err = mountWriteCache(file, i.getBackingPath()); err != nil {
			return err
		}
		defer file.Close()
	}
	device, err := attachLoopDevice(file)
	if err != nil {
		return fmt.Errorf("attach %s to a loop device: %w", i.Path, err)
	}
	defer device.Close()
	options := strings.Join(append([]string{fileSystems[i.FileSystem].mountOptions}, extraOptions...), ",")
	if err := unix.Mount(device.Name(), i.Mountpoint, i.FileSystem, unix.MS_NODEV|unix.MS_NOSUID, options); err != nil {
		return fmt.Errorf("mount %s as %s: %w", i.Path, i.FileSystem, err)
	}
	return nil
}

// lockFile opens the image once no loop device uses it.
func (i Image) lockFile() (*os.File, error) {
	file, err := os.OpenFile(i.Path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	lock := func() error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) }
	if err = retryWhile(unix.EWOULDBLOCK, lock); errors.Is(err, unix.EWOULDBLOCK) {
		waitForForks() // not earlier: a child may be waiting for the server that needs this image
		err = retryWhile(unix.EWOULDBLOCK, lock)
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s is still attached to a loop device; a process holds a file in %s: %w", i.Path, i.Mountpoint, err)
	}
	return file, nil
}

// waitForForks returns once each child that this process has forked has reached
// execve's point of no return. Until then a child has a copy of every descriptor,
// and so holds every image, for as long as the disk of its program stalls.
func waitForForks() {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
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
func (i Image) openMount() (*os.File, error) {
	directory, err := os.Open(i.Mountpoint)
	if err != nil {
		return nil, err
	}
	var stat unix.Stat_t
	if unix.Fstat(int(directory.Fd()), &stat) == nil {
		backingFile, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
		if err == nil && string(backingFile) == i.getBackingPath()+"\n" {
			return directory, nil
		}
	}
	directory.Close()
	return nil, fmt.Errorf("%s is not a mount of %s", i.Mountpoint, i.Path)
}

// ShutDown stops all I/O of the mounted file system, without flushing its data
// or journal. After Unmount and Mount, it holds what a power loss would leave.
func (i Image) ShutDown() error {
	mount, err := i.openMount()
	if err != nil {
		return err
	}
	defer mount.Close()
	if i.HasWriteCache { // First, because ext4 flushes the device when it aborts its journal.
		// EIO means that the power is off already.
		if err := unix.Setxattr(i.getBackingPath(), powerLossAttribute, nil, 0); err != nil && !errors.Is(err, unix.EIO) {
			return fmt.Errorf("cut the power of %s: %w", i.Path, err)
		}
	}
	// EXT4_IOC_SHUTDOWN and XFS_IOC_GOINGDOWN share both values.
	const ioctlShutdown, flagNoLogFlush = 0x8004587d, 2
	return os.NewSyscallError("shut down "+i.Mountpoint, unix.IoctlSetPointerInt(int(mount.Fd()), ioctlShutdown, flagNoLogFlush))
}

// FailReads makes each read from the device give EIO, until endErrors is called. It requires HasWriteCache.
func (i Image) FailReads() (endErrors func() error, _ error) {
	setErrors := func(value string) error {
		return unix.Setxattr(i.getBackingPath(), readErrorAttribute, []byte(value), 0)
	}
	return func() error { return setErrors("") }, setErrors("1")
}

// Latency is the time that a device takes for a request. It serves one request at a time.
type Latency struct{ Read, Flush time.Duration }

// SetLatency slows the device down until the next call or Unmount. It requires HasWriteCache.
func (i Image) SetLatency(latency Latency) error {
	return os.NewSyscallError("set the latency of "+i.Path, unix.Setxattr(i.getBackingPath(), latencyAttribute, fmt.Appendf(nil, "%d %d", latency.Read, latency.Flush), 0))
}

// Unmount returns once the image's mount and loop device are gone.
func (i Image) Unmount() error {
	if err := removeMountpoint(i.Mountpoint); err != nil {
		return err
	}
	if i.HasWriteCache {
		if err := removeMountpoint(i.getBackingPath()); err != nil {
			return err
		}
	}
	file, err := i.lockFile()
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return file.Close()
}

// removeMountpoint detaches the mounts at path, and removes it, which also
// detaches their copies in other mount namespaces.
func removeMountpoint(path string) error {
	if err := DetachMounts(path); err != nil {
		return err
	}
	if err := os.Remove(path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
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
