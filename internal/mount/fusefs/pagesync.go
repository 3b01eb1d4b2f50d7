package fusefs

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/sys/privatethread"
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
	isLockCall := call.Number == unix.SYS_FCNTL || call.Number == unix.SYS_FLOCK
	if !isLockCall || !fs.syncThroughDescriptor(locked, programDescriptor{threadID, int(int32(call.Arguments[0]))}) {
		fs.writeBackPages(locked)
	}
}

// syncThroughDescriptor writes back the pages of file and keeps them. It returns false if it cannot use descriptor for that.
func (fs *fileSystem) syncThroughDescriptor(file *node, descriptor programDescriptor) (isClosed bool) {
	var closeErr error
	fs.ownCallTokens <- struct{}{}
	_ = privatethread.Run(func() { isClosed, closeErr = fs.closeDuplicate(file, descriptor.threadID, descriptor.number) }) // isClosed shows a failure
	<-fs.ownCallTokens
	if errno, hasFailed := errors.AsType[unix.Errno](closeErr); isClosed && hasFailed { // the kernel reports it to one close only
		fs.client.RecordPageLoss(file.reference.ID, errno)
	}
	return isClosed
}

// closeDuplicate reports whether the thread's descriptor is of file, and returns the result of closing a duplicate.
func (fs *fileSystem) closeDuplicate(file *node, threadID uint32, descriptor int) (isClosed bool, err error) {
	duplicate, err := duplicateDescriptor(threadID, descriptor)
	if err != nil {
		return false, err
	}
	_, unregister := fs.registerOwnCall()
	defer unregister()
	isOfFile := fs.isDescriptorOf(duplicate, file)
	return isOfFile, unix.Close(duplicate)
}

// duplicateDescriptor copies a descriptor of another thread. Closing the copy can be a call on the mount itself.
func duplicateDescriptor(threadID uint32, descriptor int) (int, error) {
	const threadFlag = unix.O_EXCL // PIDFD_THREAD
	pidfd, err := unix.PidfdOpen(int(threadID), threadFlag)
	if err != nil { // Before Linux 6.9, only a main thread has a pidfd.
		if pidfd, err = unix.PidfdOpen(int(threadID), 0); err != nil {
			return -1, err
		}
	}
	defer unix.Close(pidfd)
	return unix.PidfdGetfd(pidfd, descriptor, 0)
}

// isDescriptorOf makes no upcall.
func (fs *fileSystem) isDescriptorOf(descriptor int, file *node) bool {
	var status unix.Statx_t
	return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) == nil &&
		unix.Mkdev(status.Dev_major, status.Dev_minor) == fs.device.GetNumber() && status.Ino == file.reference.ID.Inode
}
