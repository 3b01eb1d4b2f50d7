package pagecache

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/selfcall"
)

// The only notification that writes pages back also drops them, with the data of a direct read that
// has them pinned. A close writes them back and keeps them (fuse_flush). So before an unlock, the
// mount closes a duplicate of the caller's descriptor.

// SyncPagesForUnlock is WriteBackPages for a thread that is blocked in fcntl or flock on locked.
func (m *Manager) SyncPagesForUnlock(locked *inode.Node, threadID uint32) {
	if !m.mayHaveDirtyPages(locked) {
		return
	}
	thread := caller.NewThread(threadID)
	call := thread.ReadSystemCall()
	thread.Close()
	isLockCall := call.Number == unix.SYS_FCNTL || call.Number == unix.SYS_FLOCK
	if !isLockCall || !m.syncThroughDescriptor(locked, programDescriptor{threadID, int(int32(call.Arguments[0]))}) {
		m.WriteBackPages(locked)
	}
}

// syncThroughDescriptor writes back the pages of file and keeps them. It returns false if it cannot use descriptor for that.
func (m *Manager) syncThroughDescriptor(file *inode.Node, descriptor programDescriptor) (isClosed bool) {
	var closeErr error
	_ = m.ownCalls.RunUnregistered(func() { isClosed, closeErr = m.closeDuplicate(file, descriptor.threadID, descriptor.number) }) // isClosed shows a failure
	if errno, hasFailed := errors.AsType[unix.Errno](closeErr); isClosed && hasFailed {                                            // the kernel reports it to one close only
		m.client.RecordPageLoss(file.Reference.ID, errno)
	}
	return isClosed
}

// closeDuplicate reports whether the thread's descriptor is of file, and returns the result of closing a duplicate.
func (m *Manager) closeDuplicate(file *inode.Node, threadID uint32, descriptor int) (isClosed bool, err error) {
	duplicate, err := selfcall.DuplicateDescriptor(threadID, descriptor)
	if err != nil {
		return false, err
	}
	defer m.ownCalls.RegisterThread(nil)()
	isOfFile := m.ownCalls.IsDescriptorOf(duplicate, file)
	return isOfFile, unix.Close(duplicate)
}
