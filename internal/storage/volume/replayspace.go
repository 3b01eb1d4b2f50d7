package volume

import (
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Recovery frees the space of the writes that are yet to be replayed. Invariant: until their writers are
// overdue, no call on that file system reduces the free space plus the undo reserve below MaxRetainedSize for each of them.

// replayingVolumes has each *Volume from its start until it is closed, or is found to await no replay.
var replayingVolumes sync.Map

const (
	replaySpacePollInterval = 20 * time.Millisecond
	// replayLoanMargin covers the metadata of a replayed write.
	replayLoanMargin = 1 << 20
)

// checkReplaySpace postpones p's write or allocation while it would take the space of an awaited replay.
func (p *plan) checkReplaySpace() error {
	v, call, in := p.volume, p.call, &p.intent
	if call.Request.Op == protocol.OpReplay {
		return nil
	}
	// A large write may itself need the reserve, for the data that it replaces.
	size, countsReserve := in.Length, in.StageID == 0 || in.Offset >= in.PriorSize
	if !v.isShortOfReplaySpace(size, countsReserve) {
		return nil
	}
	if countsReserve {
		if size = v.getUnallocatedSize(in.File, in.Offset, in.Length); size == 0 || !v.isShortOfReplaySpace(size, true) {
			return nil
		}
	}
	return call.Postpone(func() error {
		call.PrepareReplayWait()
		defer call.ResumeWork()
		for v.isShortOfReplaySpace(size, countsReserve) && v.lifecycle.WaitForSignal(nil, time.After(replaySpacePollInterval)) {
			continue
		}
		call.AcquireResumeToken(v.view.ResumeTokens)
		return v.lifecycle.Err()
	})
}

// isShortOfReplaySpace counts v's own undo reserve only if countsReserve is true.
func (v *Volume) isShortOfReplaySpace(allocatedSize uint64, countsReserve bool) bool {
	neededSize := uint64(0)
	for key := range replayingVolumes.Range {
		if other := key.(*Volume); !other.marks.MayAwaitReplays() {
			replayingVolumes.Delete(other)
		} else if other.tree.SharesFileSystem(v.tree) {
			neededSize += other.getReplaySpaceSize(countsReserve || other != v)
		}
	}
	if neededSize == 0 {
		return false
	}
	usage, err := v.tree.GetUsage()
	if err != nil {
		return false
	}
	availableSize := usage.AvailableBlockCount * usage.BlockSize
	return availableSize-min(availableSize, allocatedSize) < neededSize
}

// getReplaySpaceSize returns the free space that the awaited replays may need.
func (v *Volume) getReplaySpaceSize(countsReserve bool) uint64 {
	size := uint64(v.marks.CountAwaitedWithin(v.options.ReplayTimeout)) * protocol.MaxRetainedSize
	if size > 0 && countsReserve {
		size -= min(size, v.stages.GetIdleUndoReserveSize())
	}
	return size
}

// getUnallocatedSize returns how many of length bytes at offset have no blocks, or length if it cannot tell.
func (v *Volume) getUnallocatedSize(id protocol.FileID, offset, length uint64) uint64 {
	file, err := v.tree.OpenFile(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return length
	}
	defer file.Close()
	holes, _ := file.ListHoles(tree.Extent{Start: offset, End: offset + min(length, math.MaxUint64-offset)})
	return tree.SumSizes(holes)
}

// repeatReplayedWrite follows a replayed write that found no space. It was acknowledged, so like a
// redo it is exempt from quotas, and may use the reserved blocks and the undo reserve.
func (e *liveExecution) repeatReplayedWrite(execute func(*fsop.Execution) error) error {
	v := e.volume
	e.isExemptFromLimits = true
	defer func() { e.isExemptFromLimits = false }()
	run := func() error { return e.RunCall(execute) }
	runWithLoans := func() error {
		for reserveSize, hasBorrowed := v.stages.GetIdleUndoReserveSize(), false; ; hasBorrowed = true {
			err := v.store.RepeatWithoutQuotas(run, run())
			if errors.Is(err, unix.ENOSPC) && v.stages.ShrinkUndoReserve(e.Length+replayLoanMargin) {
				continue
			}
			if hasBorrowed { // the following writes need what this one has left
				v.stages.RefillUndoReserve(reserveSize)
			}
			return err
		}
	}
	// No other call may allocate while the quotas are suspended, or take the lent blocks.
	return v.orphans.UseSpaceExclusively(func() error { return v.tree.AllocateExclusively(runWithLoans) })
}
