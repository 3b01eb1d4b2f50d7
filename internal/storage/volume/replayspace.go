package volume

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Recovery frees the space of the writes that are yet to be replayed. Invariant: until their writers are
// overdue, no call reduces the free space plus the undo reserve below MaxRetainedSize for each of them.

const (
	replaySpacePollInterval = 20 * time.Millisecond
	// replayLoanMargin covers the metadata of a replayed write.
	replayLoanMargin = 1 << 20
)

// checkReplaySpace postpones p's write or allocation while it would take the space of an awaited replay.
func (p *plan) checkReplaySpace() error {
	v, call, in := p.volume, p.call, &p.intent
	if call.Request.Op == protocol.OpReplay || !v.hasReplays.Load() {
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
	return call.postpone(func() error {
		call.prepareReplayWait()
		defer call.resumeWork()
		for v.isShortOfReplaySpace(size, countsReserve) && v.waitFor(nil, time.After(replaySpacePollInterval)) {
			continue
		}
		v.acquireResumeToken(call)
		return v.Err()
	})
}

func (v *Volume) isShortOfReplaySpace(allocatedSize uint64, countsReserve bool) bool {
	sessionCount := v.marks.countAwaitedWithin(v.options.ReplayTimeout)
	if sessionCount == 0 {
		return false
	}
	usage, err := v.tree.GetUsage()
	if err != nil {
		return false
	}
	remainingSize := usage.AvailableBlockCount * usage.BlockSize
	remainingSize -= min(remainingSize, allocatedSize)
	if countsReserve {
		remainingSize += v.getIdleUndoReserveSize()
	}
	return remainingSize < uint64(sessionCount)*protocol.MaxRetainedSize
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
func (e *liveExecution) repeatReplayedWrite(execute func(*execution) error) error {
	v := e.volume
	e.isExemptFromLimits = true
	defer func() { e.isExemptFromLimits = false }()
	// No other call may allocate while the quotas are suspended, or take the lent blocks.
	return v.orphans.UseSpaceExclusively(func() error {
		for {
			err := v.retryWithoutQuotas(func() error { return e.runCall(execute) })
			if !errors.Is(err, unix.ENOSPC) || !v.shrinkUndoReserve(e.Length+replayLoanMargin) {
				return err
			}
		}
	})
}
