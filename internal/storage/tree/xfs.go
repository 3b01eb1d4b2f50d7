package tree

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// xfsBulkStatRequest is struct xfs_bulkstat_req of fs/xfs/libxfs/xfs_fs.h, with room for one inode.
type xfsBulkStatRequest struct {
	firstInode                    uint64
	_, inputCount, outputCount, _ uint32
	_                             [5]uint64
	inode, size                   uint64
	_                             [22]uint64
}

const ioctlXFSBulkStat = 0x8040587f

// HasStoredSize reports whether the inode of file, which is not O_PATH, has at least size bytes on
// the disk. XFS advances that size only after a successful writeback, and stat shows the other.
func (t *Tree) HasStoredSize(file *File, size uint64) bool {
	if t.fileSystemType != unix.XFS_SUPER_MAGIC {
		return true
	}
	request := xfsBulkStatRequest{firstInode: file.KernelID.Inode, inputCount: 1}
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(file.FD), ioctlXFSBulkStat, uintptr(unsafe.Pointer(&request)))
	return errno == 0 && request.outputCount == 1 && request.inode == file.KernelID.Inode && request.size >= size
}
