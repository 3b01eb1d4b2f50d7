package treecopy

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
)

// A copy has disk space wherever the source has, so that a write into preallocated
// space still succeeds after a failover. Only the data decides where holes are punched.

// From include/uapi/linux/fiemap.h.
const (
	mapExtentsRequest = 0xc020660b // FS_IOC_FIEMAP
	lastExtentFlag    = 0x1        // FIEMAP_EXTENT_LAST
	inlineExtentFlag  = 0x200      // FIEMAP_EXTENT_DATA_INLINE
)

// extentMap is struct fiemap.
type extentMap struct {
	start, length         uint64
	_, count, capacity, _ uint32
	extents               [64]struct {
		offset, _, length uint64
		_                 [2]uint64
		flags             uint32
		_                 [3]uint32
	}
}

// listAllocated returns the parts of within that have disk space, or a reservation of it.
func (t *Tree) listAllocated(file *tree.File, within Range) (allocated []Range, _ error) {
	// XFS speculatively allocates beyond the end of a growing file, and frees that later.
	if size := file.Attributes.Size; within.End > size && t.GetFileSystemType() == unix.XFS_SUPER_MAGIC {
		settings, err := file.ReadSettings()
		if err != nil {
			return nil, err
		}
		if settings.Flags&tree.XFlagPreallocated == 0 {
			within.End = size
		}
	}
	for offset := within.Offset; offset < within.End; {
		m := extentMap{start: offset, length: within.End - offset}
		m.capacity = uint32(len(m.extents))
		switch err := controlFile(file, mapExtentsRequest, unsafe.Pointer(&m)); {
		case errors.Is(err, unix.EOPNOTSUPP), errors.Is(err, unix.EFBIG): // tmpfs, or offset is beyond the largest file
			return allocated, nil
		case err != nil:
			return nil, fmt.Errorf("FS_IOC_FIEMAP: %w", err)
		}
		for _, extent := range m.extents[:m.count] {
			part := Range{max(extent.offset, offset), min(extent.offset+extent.length, within.End)}
			if offset = max(offset, part.End); part.Offset < part.End && extent.flags&inlineExtentFlag == 0 {
				allocated = appendRange(allocated, part)
			}
		}
		if m.count < m.capacity || m.extents[m.count-1].flags&lastExtentFlag != 0 {
			break
		}
	}
	return allocated, nil
}

func controlFile(file *tree.File, request uintptr, argument unsafe.Pointer) error {
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(file.FD), request, uintptr(argument)); errno != 0 {
		return errno
	}
	return nil
}

// updateAllocation preallocates the parts of expected, which is sorted, that have no space here.
func (t *Tree) updateAllocation(file *tree.File, expected []Range) error {
	if len(expected) == 0 {
		return nil
	}
	own, err := t.listAllocated(file, Range{expected[0].Offset, expected[len(expected)-1].End})
	if err != nil {
		return err
	}
	for _, missing := range subtractRanges(expected, own) {
		err := unix.Fallocate(file.FD, unix.FALLOC_FL_KEEP_SIZE, int64(missing.Offset), int64(missing.End-missing.Offset))
		if err != nil && !errors.Is(err, unix.EOPNOTSUPP) { // ext4 without extents
			return fmt.Errorf("preallocate from offset %d to %d: %w", missing.Offset, missing.End, err)
		}
	}
	return nil
}

// subtractRanges takes two sorted lists of disjoint ranges.
func subtractRanges(ranges, removed []Range) (remaining []Range) {
	for _, rest := range ranges {
		for ; len(removed) > 0 && removed[0].Offset < rest.End; removed = removed[1:] {
			if removed[0].Offset > rest.Offset {
				remaining = append(remaining, Range{rest.Offset, removed[0].Offset})
			}
			if rest.Offset = max(rest.Offset, removed[0].End); rest.Offset > rest.End {
				break // it may cover a part of the next range
			}
		}
		if rest.Offset < rest.End {
			remaining = append(remaining, rest)
		}
	}
	return remaining
}
