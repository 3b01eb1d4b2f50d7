package tree

import (
	"errors"
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The methods here return false instead of waiting for the disk.

// open_by_handle_at has no flag for that. So it is tried only for a file that a call has used within
// the last one or two periods, whose inode the kernel evicts that soon only if it is short of memory.
const (
	recentPeriodBits = 32 // of nanoseconds: 4.3 s
	recentIndexBits  = 18
	periodMask       = 1<<24 - 1
)

// recentFiles is a direct-mapped table for all trees. An element has the high bits of a file's hash, and a period.
var recentFiles [1 << recentIndexBits]atomic.Uint64

func locateRecentFile(id protocol.FileID) (element *atomic.Uint64, currentValue uint64) {
	hash := (id.Inode ^ id.Generation*0xbf58476d1ce4e5b9) * 0x9e3779b97f4a7c15
	return &recentFiles[hash>>(64-recentIndexBits)], hash&^periodMask | uint64(metrics.ReadClock()>>recentPeriodBits+2)&periodMask
}

// markRecent follows a use of the file's inode.
func markRecent(id protocol.FileID) {
	if element, value := locateRecentFile(id); element.Load() != value {
		element.Store(value)
	}
}

func isRecent(id protocol.FileID) bool {
	element, value := locateRecentFile(id)
	return value-element.Load() <= 1
}

func clearRecent(id protocol.FileID) {
	element, _ := locateRecentFile(id)
	element.Store(0)
}

// TryOpenShared is OpenShared, on a thread with the server's credentials. It allocates
// only to fill an empty slot, which happens once for each slot after a CloseShared.
func (t *Tree) TryOpenShared(id protocol.FileID, flags int) (File, bool) {
	shared, miss, isFound := t.findShared(id, flags)
	if isFound {
		markRecent(id)
	}
	if isFound || !isRecent(id) {
		return shared, isFound
	}
	kernelID, exists := t.Aliases.tryGetKernelID(id)
	handle, isValid := t.encodeHandle(kernelID)
	if !exists || !isValid {
		return File{}, false
	}
	// O_NONBLOCK keeps another process's lease from delaying the open.
	fd, _, errno := unix.Syscall(unix.SYS_OPEN_BY_HANDLE_AT, uintptr(t.rootFD), uintptr(unsafe.Pointer(&handle)), uintptr(flags|unix.O_NONBLOCK|unix.O_CLOEXEC))
	if errno != 0 {
		return File{}, false
	}
	file := File{FD: int(fd), ID: id, KernelID: kernelID}
	if t.checkGeneration(&file) != nil {
		file.Close()
		return File{}, false
	}
	markRecent(id)
	t.shareFile(&file, miss, false)
	return file, true
}

// TryAdoptFile identifies the file of fd. The result owns fd in either case.
func (t *Tree) TryAdoptFile(fd int) (_ File, isIdentified bool) {
	file := File{FD: fd}
	var err error
	if file.KernelID, _, err = t.readKernelID(fd, ""); err == nil {
		file.ID, isIdentified = t.Aliases.tryGetID(file.KernelID)
	}
	if isIdentified {
		markRecent(file.ID)
	}
	return file, isIdentified
}

// getTargetID returns the key in recentFiles for the block that has the target of the symlink id.
func getTargetID(id protocol.FileID) protocol.FileID {
	return protocol.FileID{Inode: id.Inode, Generation: ^id.Generation}
}

// TryReadLink reads the target of a symlink, whose attributes are current, into buffer, which has room for PathMax bytes.
func (t *Tree) TryReadLink(file *File, buffer []byte) (target []byte, isRead bool) {
	if t.mayUpdateAccessTime(&file.Attributes) || file.Attributes.BlockCount != 0 && !isRecent(getTargetID(file.ID)) {
		return nil, false
	}
	target, err := file.readLinkInto(buffer)
	return target, err == nil
}

// TryReadAt fills buffer from a regular file that was opened with flags, and whose attributes are current.
// It also returns false if the file ends earlier, or if CheckWriteback gives an error.
func (t *Tree) TryReadAt(file *File, flags int, buffer []byte, offset uint64) bool {
	if offset > math.MaxInt64-uint64(len(buffer)) || flags&unix.O_NOATIME == 0 && t.mayUpdateAccessTime(&file.Attributes) {
		return false
	}
	if len(buffer) > 0 {
		readFlags := unix.RWF_NOWAIT
		if t.fileSystemType == unix.TMPFS_MAGIC { // it refuses that flag
			readFlags = 0
		} else if !hasCachedPages(file.FD, offset, uint64(len(buffer))) {
			return false
		}
		vector := unix.Iovec{Base: &buffer[0], Len: uint64(len(buffer))}
		size, _, errno := unix.Syscall6(unix.SYS_PREADV2, uintptr(file.FD), uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, uintptr(readFlags))
		if errno != 0 || int(size) != len(buffer) {
			return false
		}
	}
	return t.CheckWriteback(file.ID) == nil
}

// mayUpdateAccessTime reports whether a read may have to wait for the journal.
func (t *Tree) mayUpdateAccessTime(a *protocol.Attributes) bool {
	return t.GetAccessTimeValidity(a) < time.Minute
}

var pageSize = uint64(unix.Getpagesize())

// hasCachedPages precedes a read with RWF_NOWAIT, which waits for the block map and the device's queue to start the
// readahead of a missing page. Kernels without cachestat start none.
func hasCachedPages(fd int, offset, size uint64) bool {
	var pages unix.Cachestat_t
	err := unix.Cachestat(uint(fd), &unix.CachestatRange{Off: offset, Len: size}, &pages, 0)
	return errors.Is(err, unix.ENOSYS) || err == nil && pages.Cache > (offset+size-1)/pageSize-offset/pageSize
}
