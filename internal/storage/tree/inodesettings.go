package tree

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The flags of InodeSettings, from include/uapi/linux/fs.h. Those from XFlagNoSymlinks on are XFS's alone.
const (
	XFlagPreallocated      = 0x2
	XFlagSynchronous       = 0x20
	XFlagNoAccessTime      = 0x40
	XFlagNoDump            = 0x80
	XFlagProjectInherit    = 0x200
	XFlagNoSymlinks        = 0x400
	XFlagExtentSize        = 0x800
	XFlagExtentSizeInherit = 0x1000
	XFlagNoDefragment      = 0x2000
	XFlagFileStream        = 0x4000
	XFlagCopyExtentSize    = 0x10000
)

const (
	ioctlGetSettings = 0x801c581f // FS_IOC_FSGETXATTR
	ioctlSetSettings = 0x401c5820 // FS_IOC_FSSETXATTR
	// logClusterSizeOffset is that of s_log_cluster_size in ext4's superblock.
	logClusterSizeOffset = 0x1c
)

// InodeSettings is struct fsxattr.
type InodeSettings struct {
	Flags          uint32
	ExtentSize     uint32 // XFS allocates aligned extents of this many bytes
	_              uint32
	ProjectID      uint32
	CopyExtentSize uint32 // the same, for copies of shared blocks
	_              [2]uint32
}

// ReadSettings takes a directory or a regular file that is not open with O_PATH.
func (f *File) ReadSettings() (settings InodeSettings, _ error) {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.FD), ioctlGetSettings, uintptr(unsafe.Pointer(&settings))); errno != 0 {
		return settings, os.NewSyscallError("FS_IOC_FSGETXATTR", errno)
	}
	return settings, nil
}

// ReadProjectID takes a file of any type. The ioctl of ReadSettings would reach a FIFO or a device, and not its inode.
// It gives errors.ErrUnsupported on a file system without projects.
func (t *Tree) ReadProjectID(file *File) (uint32, error) {
	switch {
	case t.fileSystemType == unix.XFS_SUPER_MAGIC:
		return t.readXFSProjectID(file)
	case t.ext4Device != nil:
		return t.readExt4ProjectID(file)
	}
	return 0, errors.ErrUnsupported
}

func (t *Tree) readXFSProjectID(file *File) (uint32, error) {
	const ioctlBulkStat = 0x8040587f // XFS_IOC_BULKSTAT
	// struct xfs_bulk_ireq, and one struct xfs_bulkstat
	var request struct {
		firstInode            uint64
		_, capacity, count, _ uint32
		_                     [5]uint64
		inode                 uint64
		_                     [17]uint32
		projectID             uint32
		_                     [14]uint64
	}
	request.firstInode, request.capacity = file.KernelID.Inode, 1
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(t.rootFD), ioctlBulkStat, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return 0, os.NewSyscallError("XFS_IOC_BULKSTAT", errno)
	}
	if request.count == 0 || request.inode != file.KernelID.Inode { // it has lost its last name
		return 0, unix.ENOENT
	}
	return request.projectID, nil
}

// WriteSettings takes a changed result of ReadSettings.
func (f *File) WriteSettings(settings InodeSettings) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.FD), ioctlSetSettings, uintptr(unsafe.Pointer(&settings))); errno != 0 {
		return os.NewSyscallError("FS_IOC_FSSETXATTR", errno)
	}
	return nil
}

// ListNeededExtents returns the ranges for which a write of limits needs free space, in order. They are its holes, rounded to blocks,
// ext4's clusters or XFS's extent size hint. XFS needs space for a whole such extent even if it has a part. file is not O_PATH.
func (t *Tree) ListNeededExtents(file *File, limits Extent) (needed []Extent) {
	holes, _ := file.ListHoles(limits)
	if len(holes) == 0 {
		return nil
	}
	unit, priorEnd := t.getAllocationUnit(file), uint64(0)
	for _, hole := range holes {
		rounded := Extent{max(priorEnd, hole.Start/unit*unit), (min(hole.End, math.MaxInt64) + unit - 1) / unit * unit}
		if rounded.Start < rounded.End {
			needed, priorEnd = append(needed, rounded), rounded.End
		}
	}
	return needed
}

func (t *Tree) getAllocationUnit(file *File) uint64 {
	unit := uint64(1)
	if usage, err := t.GetUsage(); err == nil {
		unit = max(unit, usage.BlockSize)
	}
	if t.ext4Device != nil {
		var exponent [4]byte
		if _, err := t.ext4Device.ReadAt(exponent[:], superblockOffset+logClusterSizeOffset); err == nil {
			return max(unit, 1024<<binary.LittleEndian.Uint32(exponent[:]))
		}
	}
	settings, _ := file.ReadSettings() // tmpfs may have none
	return max(unit, uint64(settings.ExtentSize))
}
