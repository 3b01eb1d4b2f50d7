package tree

import (
	"errors"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// maxReadAttemptCount is how often an inode is read from the disk before that counts as failing.
const maxReadAttemptCount = 4

// openByHandle gives ESTALE only if the file does not exist, and EIO if its inode cannot be read.
//
// The kernel gives ESTALE for both (exportfs_decode_fh, do_handle_to_path). It caches the
// blocks that show an inode to be free, but never a block whose read has failed. So an
// ESTALE is true if it needed no read from the disk, and the file system has not shut down.
func openByHandle(mountFD int, handle unix.FileHandle, flags int) (int, error) {
	fd, err := OpenSettledInode(mountFD, handle, flags)
	if !errors.Is(err, unix.ESTALE) {
		return fd, err
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for range maxReadAttemptCount {
		blockCount := countThreadReads()
		if fd, err = OpenSettledInode(mountFD, handle, flags); !errors.Is(err, unix.ESTALE) {
			return fd, err
		}
		if countThreadReads() != blockCount {
			continue
		}
		if statErr := unix.Fstat(mountFD, new(unix.Stat_t)); statErr != nil { // XFS reads nothing after a shutdown
			return -1, statErr
		}
		return -1, err
	}
	return -1, unix.EIO
}

// countThreadReads returns the number of blocks that the calling thread has requested from disks.
func countThreadReads() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // fails only for invalid arguments
	return usage.Inblock
}

// OpenSettledInode is open_by_handle_at. It retries ENOMEM, which ext4 gives instead of ESTALE while a create
// is reusing the inode number (I_CREATING in find_inode_fast, fs/inode.c).
func OpenSettledInode(mountFD int, handle unix.FileHandle, flags int) (int, error) {
	const maxDelay = 4 * time.Second
	for delay := 50 * time.Microsecond; ; delay *= 2 {
		fd, err := unix.OpenByHandleAt(mountFD, handle, flags)
		if !errors.Is(err, unix.ENOMEM) || delay > maxDelay {
			return fd, err
		}
		pause := unix.NsecToTimespec(int64(delay))
		_ = unix.Nanosleep(&pause, nil) // an early wake-up only retries sooner
	}
}
