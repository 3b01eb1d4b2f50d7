package treewatch

import (
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
)

// Linux 7.3 reports a change of inode flags as FAN_ATTRIB, and 6.12 does not. There the only trace of
// chattr(1) is that it closes a file whose ctime is recent. Closes are frequent, so they are watched only on demand.

const (
	closeMask = unix.FAN_CLOSE | unix.FAN_ONDIR
	// MaxFlagChangeAge bounds the time from a change of flags to the close that reports it.
	MaxFlagChangeAge = time.Minute
)

// KernelReportsFlagChanges tries FS_IOC_SETFLAGS on a file in memory. It is a variable for tests.
var KernelReportsFlagChanges = sync.OnceValue(func() bool {
	const noDumpFlag = 0x40 // FS_NODUMP_FL
	file, err := unix.MemfdCreate("nelfs-flags", unix.MFD_CLOEXEC)
	if err != nil {
		return false
	}
	defer unix.Close(file)
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return false
	}
	defer unix.Close(events)
	if _, err := unix.InotifyAddWatch(events, "/proc/self/fd/"+strconv.Itoa(file), unix.IN_ATTRIB); err != nil || tree.SetInodeFlag(file, noDumpFlag, true) != nil {
		return false
	}
	_, err = unix.Read(events, make([]byte, maxEventSize))
	return err == nil
})

// WatchFlagChanges makes sure that the listener gets each file whose flags another process has changed,
// at the latest once that process has closed it. That lasts until stop, which must precede Close.
func (w *Watch) WatchFlagChanges() (stop func(), _ error) {
	if w == nil || w.queue == nil || KernelReportsFlagChanges() {
		return func() {}, nil
	}
	if err := w.queue.addCloseWatchers(w.rootFD, 1); err != nil {
		return nil, err
	}
	return func() { _ = w.queue.addCloseWatchers(w.rootFD, -1) }, nil // further events cost only time
}

// addCloseWatchers changes closeWatcherCount by delta. The file system of directoryFD reports closes while that is positive.
func (q *eventQueue) addCloseWatchers(directoryFD, delta int) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	action, mask := uint(unix.FAN_MARK_ADD), uint64(closeMask)
	if q.closeWatcherCount+delta == 0 {
		action, mask = unix.FAN_MARK_REMOVE, unix.FAN_CLOSE
	}
	err := unix.FanotifyMark(q.fd, action|unix.FAN_MARK_FILESYSTEM, mask, directoryFD, "")
	if err == nil || delta < 0 {
		q.closeWatcherCount += delta
	}
	return os.NewSyscallError("fanotify_mark", err)
}

// handleClose handles another process's close of file, anywhere on the file system.
func (w *Watch) handleClose(file *unix.FileHandle) {
	if w.listener == nil || file == nil {
		return
	}
	if fd, err := tree.OpenSettledInode(w.rootFD, *file, unix.O_PATH|unix.O_CLOEXEC); err == nil {
		defer unix.Close(fd)
		var status unix.Stat_t
		if unix.Fstat(fd, &status) == nil && time.Since(time.Unix(status.Ctim.Unix())) > MaxFlagChangeAge {
			return
		}
	}
	w.listener(*file)
}
