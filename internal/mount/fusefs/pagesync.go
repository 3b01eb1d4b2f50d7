package fusefs

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// The only notification that writes pages back also drops them, with the data of a direct read that
// has them pinned. A close writes them back and keeps them (fuse_flush). So before an unlock, the
// mount closes a duplicate of the caller's descriptor.

// syncPagesForUnlock is writeBackPages for a thread that is blocked in fcntl or flock on locked.
func (fs *fileSystem) syncPagesForUnlock(locked *node, threadID uint32) {
	if !fs.mayHaveDirtyPages(locked) {
		return
	}
	thread := caller.NewThread(threadID)
	call := thread.ReadSystemCall()
	thread.Close()
	var isClosed bool
	var closeErr error
	if call.Number == unix.SYS_FCNTL || call.Number == unix.SYS_FLOCK {
		fs.ownCallTokens <- struct{}{}
		_ = runWithoutDescriptors(func() { isClosed, closeErr = fs.closeDuplicate(locked, threadID, int(int32(call.Arguments[0]))) }) // isClosed shows a failure
		<-fs.ownCallTokens
	}
	if !isClosed {
		fs.writeBackPages(locked)
	} else if errno, hasFailed := errors.AsType[unix.Errno](closeErr); hasFailed { // the kernel reports it to one close only
		fs.client.RecordPageLoss(locked.reference.ID, errno)
	}
}

// closeDuplicate reports whether the thread's descriptor is of file, and returns the result of closing a duplicate.
func (fs *fileSystem) closeDuplicate(file *node, threadID uint32, descriptor int) (isClosed bool, err error) {
	const threadFlag = unix.O_EXCL // PIDFD_THREAD
	pidfd, err := unix.PidfdOpen(int(threadID), threadFlag)
	if err != nil { // Before Linux 6.9, only a main thread has a pidfd.
		if pidfd, err = unix.PidfdOpen(int(threadID), 0); err != nil {
			return false, err
		}
	}
	defer unix.Close(pidfd)
	duplicate, err := unix.PidfdGetfd(pidfd, descriptor, 0)
	if err != nil {
		return false, err
	}
	ownID := uint32(unix.Gettid())
	fs.nodes.refreshes.ownThreads.Store(ownID, new(ownCall))
	defer fs.nodes.refreshes.ownThreads.Delete(ownID)
	var status unix.Statx_t
	isOfFile := unix.Statx(duplicate, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) == nil &&
		unix.Mkdev(status.Dev_major, status.Dev_minor) == fs.deviceNumber.Load() && status.Ino == file.reference.ID.Inode
	return isOfFile, unix.Close(duplicate)
}
