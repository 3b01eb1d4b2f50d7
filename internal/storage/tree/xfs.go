package tree

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// xfsBulkRequest is struct xfs_bulk_ireq of fs/xfs/libxfs/xfs_fs.h. An array of xfsBulkStat follows it.
type xfsBulkRequest struct {
	firstInode                                 uint64
	flags, inputCount, outputCount, groupIndex uint32
	_                                          [5]uint64
}

// xfsBulkStat is struct xfs_bulkstat.
type xfsBulkStat struct {
	inode, size       uint64
	_                 [4]uint64
	changeSeconds, _  int64
	generation        uint32
	_                 [5]uint32
	changeNanoseconds uint32
	_                 [25]uint32
}

const (
	ioctlXFSBulkStat = 0x8040587f
	xfsBulkOneGroup  = 1 // XFS_BULK_IREQ_AGNO
)

// HasStoredSize reports whether the inode of file, which is not O_PATH, has at least size bytes on
// the disk. XFS advances that size only after a successful writeback, and stat shows the other.
func (t *Tree) HasStoredSize(file *File, size uint64) bool {
	if t.fileSystemType != unix.XFS_SUPER_MAGIC {
		return true
	}
	var request struct {
		xfsBulkRequest
		xfsBulkStat
	}
	request.firstInode, request.inputCount = file.KernelID.Inode, 1
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(file.FD), ioctlXFSBulkStat, uintptr(unsafe.Pointer(&request)))
	return errno == 0 && request.outputCount == 1 && request.inode == file.KernelID.Inode && request.size >= size
}
