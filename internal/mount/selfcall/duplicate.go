package selfcall

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
)

// DuplicateDescriptor copies a descriptor of another thread. Closing the copy can be a call on the mount itself.
func DuplicateDescriptor(threadID uint32, descriptor int) (int, error) {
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

// IsDescriptorOf reports whether descriptor refers to file. It makes no upcall.
func (r *Runner) IsDescriptorOf(descriptor int, file *inode.Node) bool {
	var status unix.Statx_t
	return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &status) == nil &&
		unix.Mkdev(status.Dev_major, status.Dev_minor) == r.device.GetNumber() && status.Ino == file.Reference.ID.Inode
}
