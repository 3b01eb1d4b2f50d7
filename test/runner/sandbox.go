package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/fusectl"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

const (
	killTimeout, killInterval = time.Minute, 50 * time.Millisecond
	loopMajor                 = 7
	ioctlThaw                 = 0xc0045878 // FITHAW
	maxSavedLogSize           = 16 << 20
)

// sandbox is the temporary directories of a job, and what the job has mounted. Only a supervisor uses it.
type sandbox struct {
	diskDirectory   string
	memoryDirectory string // a tmpfs
	// inheritedDevices were mounted before the job started. The cleanup never thaws or aborts them.
	inheritedDevices map[uint64]bool
}

func createSandbox() (*sandbox, error) {
	mounts, err := mounttable.Read()
	if err != nil {
		return nil, err
	}
	s := &sandbox{inheritedDevices: map[uint64]bool{}}
	for _, mount := range mounts {
		s.inheritedDevices[mount.Device] = true
	}
	// The names are short, because a socket's path has at most 107 bytes.
	if s.diskDirectory, err = createPublicDirectory("t"); err != nil {
		return nil, err
	}
	s.memoryDirectory = s.diskDirectory + "m"
	err = errors.Join(os.Chmod(s.diskDirectory, os.ModeSticky|0o777), os.Mkdir(s.memoryDirectory, 0o755))
	if err == nil {
		err = os.NewSyscallError("mount tmpfs", unix.Mount("tmpfs", s.memoryDirectory, "tmpfs", 0, "mode=1777"))
	}
	if err != nil {
		return nil, errors.Join(err, s.remove())
	}
	return s, nil
}

func (s *sandbox) getTmpfsSize() int64 {
	var stat unix.Statfs_t
	_ = unix.Statfs(s.memoryDirectory, &stat) // an error gives 0
	return int64(stat.Blocks-stat.Bfree) * stat.Bsize
}

// contains reports whether path is below one of the directories.
func (s *sandbox) contains(path string) bool {
	return strings.HasPrefix(path, s.diskDirectory+"/") || strings.HasPrefix(path, s.memoryDirectory+"/")
}

// killProcesses returns when allExited is closed.
func (s *sandbox) killProcesses(allExited <-chan struct{}) error {
	for deadline := time.Now().Add(killTimeout); !waitForClose(allExited, time.Millisecond); time.Sleep(killInterval) {
		pids := listDescendants()
		if time.Now().After(deadline) {
			return fmt.Errorf("the processes %v still exist %v after SIGKILL", pids, killTimeout)
		}
		signalDescendants(unix.SIGSTOP) // a cluster's launcher would otherwise delete the logs
		s.unblockMounts(append(pids, os.Getpid()))
		signalDescendants(unix.SIGKILL)
	}
	s.unblockMounts([]int{os.Getpid()})
	return nil
}

// unblockMounts thaws the job's disks and aborts its FUSE connections, in the mount namespaces of pids.
// Either can block a process in spite of SIGKILL, and a frozen disk keeps its loop device after its unmount.
// Errors are expected, since processes and mounts vanish meanwhile.
func (s *sandbox) unblockMounts(pids []int) {
	var fuseDevices []uint64
	disks := map[string]uint64{}
	for _, pid := range pids {
		mounts, _ := mounttable.ReadThread(pid)
		for _, mount := range mounts {
			switch {
			case s.inheritedDevices[mount.Device]:
			case mount.Type == "fuse" || strings.HasPrefix(mount.Type, "fuse."):
				fuseDevices = append(fuseDevices, mount.Device)
			case unix.Major(mount.Device) == loopMajor:
				disks[fmt.Sprintf("/proc/%d/root%s", pid, mount.Path)] = mount.Device
			}
		}
	}
	if len(fuseDevices) > 0 {
		slices.Sort(fuseDevices)
		abortFiles, _ := fusectl.OpenAbortFiles(slices.Compact(fuseDevices))
		_ = fusectl.Abort(abortFiles)
	}
	for path, device := range disks {
		thawDisk(path, device)
	}
}

// thawDisk does nothing unless path is on device.
func thawDisk(path string, device uint64) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(descriptor)
	var stat unix.Stat_t
	if unix.Fstat(descriptor, &stat) == nil && stat.Dev == device {
		_ = unix.IoctlSetInt(descriptor, ioctlThaw, 0) // EINVAL unless it is frozen
	}
}

// detachDevices detaches the loop devices of the files in the directories, and the mounts below them.
func (s *sandbox) detachDevices() error {
	paths, _ := filepath.Glob("/sys/block/loop*/loop/backing_file") // the pattern is valid
	for _, path := range paths {
		isOwn := func() bool {
			backingFile, _ := os.ReadFile(path) // other jobs' devices vanish
			return s.contains(string(backingFile))
		}
		if !isOwn() {
			continue
		}
		// While the device is open, it cannot get another file.
		if device, err := os.Open("/dev/" + strings.Split(path, "/")[3]); err == nil {
			if isOwn() {
				_ = unix.IoctlSetInt(int(device.Fd()), unix.LOOP_CLR_FD, 0) // ENXIO if it is being detached
			}
			device.Close()
		}
	}
	return s.unmountAll()
}

func (s *sandbox) unmountAll() error {
	for {
		mounts, err := mounttable.Read()
		if mounts = slices.DeleteFunc(mounts, func(m mounttable.Mount) bool { return !s.contains(m.Path) }); len(mounts) == 0 {
			return err
		}
		// A mount that another one covers is reachable only in a later pass.
		hasProgress := false
		for _, mount := range slices.Backward(mounts) {
			err = unix.Unmount(mount.Path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
			hasProgress = hasProgress || err == nil
		}
		if !hasProgress {
			return fmt.Errorf("unmount %s: %w", mounts[0].Path, err)
		}
	}
}

var logNamePattern = regexp.MustCompile(`^log$|\.log$`)

// saveLogs copies the log files in the directories, in which nothing may be mounted, to outputDirectory.
func (s *sandbox) saveLogs(outputDirectory string) (err error) {
	for _, root := range []string{s.diskDirectory, s.memoryDirectory} {
		err = errors.Join(err, filepath.WalkDir(root, func(path string, entry fs.DirEntry, walkErr error) error {
			if walkErr != nil || !entry.Type().IsRegular() || !logNamePattern.MatchString(entry.Name()) {
				return nil // tests create paths that exceed PATH_MAX
			}
			if info, err := entry.Info(); err != nil || info.Size() > maxSavedLogSize {
				return nil
			}
			text, err := os.ReadFile(path)
			copyPath := filepath.Join(outputDirectory, strings.TrimPrefix(path, root))
			return errors.Join(err, os.MkdirAll(filepath.Dir(copyPath), 0o755), os.WriteFile(copyPath, text, 0o644))
		}))
	}
	return err
}

// remove deletes nothing while a mount is left, because that could be a bind mount of any directory.
func (s *sandbox) remove() error {
	if err := s.unmountAll(); err != nil {
		return err
	}
	_ = unix.Unmount(s.memoryDirectory, unix.MNT_DETACH) // after an error, the removal fails
	return errors.Join(os.Remove(s.memoryDirectory), os.RemoveAll(s.diskDirectory))
}
