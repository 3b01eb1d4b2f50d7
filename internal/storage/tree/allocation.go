package tree

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// GrowFile extends the file of fd with allocated blocks, up to maxSize bytes or until the disk is full.
func GrowFile(fd int, maxSize int64) {
	const minStep = 4096
	var status unix.Stat_t
	if unix.Fstat(fd, &status) != nil {
		return
	}
	for size, step := status.Size, maxSize; size < maxSize && step >= minStep; {
		step = min(step, maxSize-size)
		if unix.Fallocate(fd, 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
}

// Extent is a range of a file's bytes.
type Extent struct{ Start, End uint64 }

// fiemapRequest is struct fiemap of include/uapi/linux/fiemap.h.
type fiemapRequest struct {
	start, length               uint64
	_, mappedCount, capacity, _ uint32
	extents                     [64]struct {
		start, deviceStart, length, _, _ uint64
		_                                [4]uint32
	}
}

const ioctlFiemap = 0xc020660b // FS_IOC_FIEMAP

// ListExtents returns the parts of limits that have blocks or a delayed allocation, in order. f is not O_PATH.
func (f *File) ListExtents(limits Extent) (extents []Extent, _ error) {
	err := f.mapExtents(limits, func(mapped Extent, _ uint64) {
		extents = append(extents, Extent{mapped.Start, min(mapped.End, limits.End)})
	})
	if err != nil {
		return nil, err
	}
	return extents, nil
}

// mapExtents passes each extent that overlaps limits to visit, with the offset of its start on the device.
func (f *File) mapExtents(limits Extent, visit func(mapped Extent, deviceStart uint64)) error {
	for offset := limits.Start; offset < limits.End; {
		request := fiemapRequest{start: offset, length: limits.End - offset}
		request.capacity = uint32(len(request.extents))
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.FD), ioctlFiemap, uintptr(unsafe.Pointer(&request))); errno != 0 {
			return errno
		}
		for _, mapped := range request.extents[:request.mappedCount] {
			start := max(mapped.start, offset)
			offset = mapped.start + mapped.length
			visit(Extent{start, offset}, mapped.deviceStart+start-mapped.start)
		}
		if request.mappedCount < request.capacity {
			break
		}
	}
	return nil
}

// ListHoles is the complement of ListExtents. After an error, as on tmpfs, the result is all of limits.
func (f *File) ListHoles(limits Extent) (holes []Extent, _ error) {
	extents, err := f.ListExtents(limits)
	offset := limits.Start
	for _, extent := range append(extents, Extent{limits.End, limits.End}) {
		if offset < extent.Start {
			holes = append(holes, Extent{offset, extent.Start})
		}
		offset = extent.End
	}
	return holes, err
}

// SumSizes returns the number of bytes in extents.
func SumSizes(extents []Extent) (size uint64) {
	for _, extent := range extents {
		size += extent.End - extent.Start
	}
	return size
}

// MayHavePreallocation is false if blocks beyond the end of f can only be XFS's speculative ones. f is not O_PATH.
func (f *File) MayHavePreallocation() bool {
	var status unix.Statfs_t
	if unix.Fstatfs(f.FD, &status) != nil || status.Type != unix.XFS_SUPER_MAGIC {
		return true
	}
	settings, err := f.ReadSettings()
	return err != nil || settings.Flags&XFlagPreallocated != 0
}

// FreeSpeculativeBlocks frees the blocks that XFS has allocated beyond the ends of appended files, on the whole file system.
// It changes no time. A file that has had a fallocate keeps those that a sync has reached.
func (t *Tree) FreeSpeculativeBlocks() error {
	const ioctlFreeEOFBlocks, version, waitFlag = 0x8080583a, 1, 1 // XFS_IOC_FREE_EOFBLOCKS, XFS_EOFBLOCKS_VERSION, XFS_EOF_FLAGS_SYNC
	if t.fileSystemType != unix.XFS_SUPER_MAGIC {
		return nil
	}
	request := [32]uint32{version, waitFlag} // struct xfs_fs_eofblocks, without a filter
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(t.rootFD), ioctlFreeEOFBlocks, uintptr(unsafe.Pointer(&request))); errno != 0 {
		return os.NewSyscallError("XFS_IOC_FREE_EOFBLOCKS", errno)
	}
	return nil
}

// HasPreallocation reports whether fallocate has given f blocks beyond its end. It needs a current Stat.
func (f *File) HasPreallocation() bool {
	blockSize := max(uint64(f.Attributes.BlockSize), 1)
	extents, _ := f.ListExtents(Extent{(f.Attributes.Size + blockSize - 1) / blockSize * blockSize, math.MaxInt64}) // tmpfs has no such call
	return len(extents) > 0 && f.MayHavePreallocation()
}

// RestoreSize is ftruncate for a change of size that no user has asked for. ftruncate frees
// all blocks beyond size unless it extends the file, so it would undo a preallocation.
func (f *File) RestoreSize(size uint64) error {
	if err := f.Stat(); err != nil {
		return err
	}
	if f.Attributes.Size < size || !f.HasPreallocation() {
		return unix.Ftruncate(f.FD, int64(size))
	} else if f.Attributes.Size == size {
		return nil
	}
	extents, err := f.ListExtents(Extent{size, math.MaxInt64})
	if err != nil {
		return err
	}
	return f.TruncateAndAllocate(size, extents)
}

// TruncateAndAllocate sets the size, and leaves f with no blocks beyond it other than extents.
func (f *File) TruncateAndAllocate(size uint64, extents []Extent) error {
	if err := unix.Ftruncate(f.FD, int64(size)); err != nil {
		return err
	}
	for _, freed := range extents { // another file may have taken the space
		_ = unix.Fallocate(f.FD, unix.FALLOC_FL_KEEP_SIZE, int64(freed.Start), int64(freed.End-freed.Start))
	}
	return nil
}
