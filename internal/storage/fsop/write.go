package fsop

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/tree"
)

// executeWrite is idempotent, since the offset is fixed: it repairs a torn write.
func executeWrite(e *Execution) error {
	if e.isWrittenInPlace {
		e.count = e.Length
		return nil
	}
	// Only a synced write can find the disk full.
	if e.IsSynced() && e.Offset >= e.PriorSize && e.mustAllocateFirst() {
		if err := e.allocateFirst(); err != nil {
			return err
		}
	}
	err := e.writePayload()
	switch {
	case err == nil:
	case errors.Is(err, unix.EFBIG) && e.count > 0: // it ends at the size limit, as on a local disk
		e.WriteErr = err
		return nil
	case e.Offset >= e.PriorSize && e.undoExtension() == nil:
		// An append lands whole or not at all, on a full disk too.
		e.count = 0
	case e.count > 0:
		e.WriteErr = err
		return nil // a short write, as on a local disk
	}
	return err
}

// RepeatWrite is executeWrite for a redo. The kernel zeroes the rest of the old last block only if the file still ends there.
func RepeatWrite(e *Execution) error {
	if !e.isWrittenInPlace && e.Offset > e.PriorSize {
		if err := e.undoExtension(); err != nil {
			return err
		}
	}
	return executeWrite(e)
}

// writePayload sets count. It leaves at most largewrite.MaxUnsyncedSize bytes unsynced.
func (e *Execution) writePayload() error {
	e.count = 0
	for chunk := range slices.Chunk(e.payload, largewrite.MaxUnsyncedSize) {
		if e.count > 0 {
			if err := e.executor.SyncData(e.Target); err != nil {
				return err
			}
		}
		count, err := e.Target.WriteAt(chunk, e.Offset+e.count)
		e.count += uint64(count)
		if err != nil {
			return err
		}
	}
	return nil
}

// undoExtension gives the file its prior size, and keeps its preallocated blocks.
func (e *Execution) undoExtension() error {
	if err := e.Target.Stat(); err != nil || e.Target.Attributes.Size == e.PriorSize {
		return err
	}
	return e.Target.RestoreSize(e.PriorSize)
}

// mustAllocateFirst reports whether the undo of a failed extension would be refused, or would
// free preallocated blocks for other files to take.
func (e *Execution) mustAllocateFirst() bool {
	return e.IsAppendOnly || e.Target.Stat() == nil && e.Target.HasPreallocation()
}

// allocateFirst gives blocks to the intent's range and changes nothing else. It leaves
// every error other than ENOSPC and EDQUOT to the system call that follows.
func (e *Execution) allocateFirst() error {
	end := e.Offset + e.Length
	if _, err := unix.Seek(e.Target.FD, int64(end), unix.SEEK_SET); err != nil || end < e.Offset { // beyond the size limit
		return nil
	}
	// Only the holes, since XFS needs free space even to allocate a range that has its blocks.
	holes, _ := e.Target.ListHoles(tree.Extent{Start: e.Offset, End: end})
	// On ext4 a failing fallocate fills the disk for a moment. XFS checks first, and can reclaim more than it shows as free.
	usage, err := e.executor.Tree.GetUsage()
	if err == nil && e.executor.Tree.GetFileSystemType() == unix.EXT4_SUPER_MAGIC {
		usableBlockCount := usage.FreeBlockCount
		if !e.driver.MayUseReservedBlocks() && e.Credentials.UID != 0 { // the others may use reserved blocks
			usableBlockCount = usage.AvailableBlockCount
		}
		if tree.SumSizes(holes) > usableBlockCount*usage.BlockSize {
			return unix.ENOSPC
		}
	}
	e.savePriorAllocation()
	for _, hole := range holes {
		if err := unix.Fallocate(e.Target.FD, unix.FALLOC_FL_KEEP_SIZE, int64(hole.Start), int64(hole.End-hole.Start)); backing.IsDiskFull(err) {
			return err
		}
	}
	return nil
}

func executeAllocate(e *Execution) error {
	var err error
	switch e.Mode &^ unix.FALLOC_FL_KEEP_SIZE {
	case 0:
		e.savePriorAllocation()
		if e.mustAllocateFirst() { // ext4 extends the file as it goes
			err = e.allocateFirst()
		}
	case unix.FALLOC_FL_ZERO_RANGE:
		if !e.IsAppendOnly { // XFS zeroes first, and may then find no room
			err = cmp.Or(e.allocateFirst(), e.checkRoomToZero())
		}
	}
	if err == nil {
		e.hasBegunToClear = e.Mode&^unix.FALLOC_FL_KEEP_SIZE != 0
		err = unix.Fallocate(e.Target.FD, e.Mode, int64(e.Offset), int64(e.Length))
	}
	if err != nil {
		_ = e.undoExtension() // the call has failed anyway
	}
	return err
}
