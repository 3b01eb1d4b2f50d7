package fsop

import (
	"cmp"
	"errors"
	"math"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
)

// On ext4 a failed fallocate keeps the blocks that it got. XFS checks first.

// priorAllocation is what a file had before an intent that may call fallocate.
type priorAllocation struct {
	blockCount uint64
	holes      []tree.Extent // of the intent's range, within the size
	beyondEnd  []tree.Extent // the blocks from the size on
}

// savePriorAllocation saves the blocks that the target has, once, before a fallocate adds any.
func (e *Execution) savePriorAllocation() {
	file := e.Target
	if e.priorAllocation != nil || e.executor.Tree.GetFileSystemType() != unix.EXT4_SUPER_MAGIC || file.Stat() != nil {
		return
	}
	beyondEnd, err := file.ListExtents(tree.Extent{Start: e.PriorSize, End: math.MaxInt64})
	if err != nil {
		return
	}
	// Whole blocks, since a punch frees no other.
	blockSize := max(uint64(file.Attributes.BlockSize), 1)
	start, end := min(e.Offset, e.PriorSize), min(e.Offset+e.Length, e.PriorSize)
	holes, err := file.ListHoles(tree.Extent{Start: start / blockSize * blockSize, End: (end + blockSize - 1) / blockSize * blockSize})
	if err == nil {
		e.priorAllocation = &priorAllocation{file.Attributes.BlockCount, holes, beyondEnd}
	}
}

// restorePriorAllocation frees the blocks that a failed intent has added. ext4 ignores a punch beyond the
// end, so those go with a truncation, and the earlier ones are allocated again before any call can take them.
func (e *Execution) restorePriorAllocation() error {
	x, file, prior := e.executor, e.Target, e.priorAllocation
	if prior == nil {
		return nil
	}
	if err := file.Stat(); err != nil || file.Attributes.BlockCount <= prior.blockCount || file.Attributes.Size != e.PriorSize {
		return err
	}
	err := x.SuspendAppendOnly(file, func() error {
		return x.Orphans.UseSpaceExclusively(func() error {
			for _, hole := range prior.holes { // it may need a block to split an extent
				_ = unix.Fallocate(file.FD, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(hole.Start), int64(hole.End-hole.Start))
			}
			return cmp.Or(file.TruncateAndAllocate(e.PriorSize, prior.beyondEnd), file.SetTimes(record.TimeOmitted, e.PriorModifyTime))
		})
	})
	if backing.IsDiskFull(err) || errors.Is(err, unix.EPERM) { // the flag could not be cleared, so the file keeps the blocks
		return nil
	}
	return err
}
