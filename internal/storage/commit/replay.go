package commit

import (
	"errors"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ReplayChange executes one lost change to the file of m, and reports whether it had its full effect.
func (c *Committer) ReplayChange(call *fscall.Call, m *record.Mark) bool {
	request := call.Request
	if request.Replayed == nil || request.Replayed.Op != protocol.OpWrite || request.Replayed.Number != m.ChangeNumber+1 ||
		request.Handle == nil || request.Target.Path != "" {
		return false
	}
	call.ResolveUser = func(*protocol.Request) (user fscall.User, _ error) { // the write was permitted when it was acknowledged
		user.Granted = request.Handle.Opener
		return user, nil
	}
	request.Slot, request.Sequence, request.Deadline, request.Flags = 0, 0, math.MaxInt64, protocol.FlagDeferrable
	p := &plan{committer: c, call: call}
	defer p.unlock()
	result, err := c.mutateTree(p, request.Replayed.Op)
	return err == nil && !result.IsLate && p.intent.IsCompletedBy(&result)
}

// Recovery frees the space of the writes that are yet to be replayed. Invariant: until their writers are
// overdue, no call on that file system reduces the free space plus the undo reserve below MaxRetainedSize for each of them.

// replayingVolumes has each *Committer from ReserveReplaySpace until ReleaseReplaySpace, or is found to await no replay.
var replayingVolumes sync.Map

const (
	replaySpacePollInterval = 20 * time.Millisecond
	// replayLoanMargin covers the metadata of a replayed write.
	replayLoanMargin = 1 << 20
)

// checkReplaySpace postpones p's write or allocation while it would take the space of an awaited replay.
func (p *plan) checkReplaySpace() error {
	c, call, in := p.committer, p.call, &p.intent
	if call.Request.Op == protocol.OpReplay {
		return nil
	}
	// A large write may itself need the reserve, for the data that it replaces.
	size, countsReserve := in.Length, in.StageID == 0 || in.Offset >= in.PriorSize
	if !c.isShortOfReplaySpace(size, countsReserve) {
		return nil
	}
	if countsReserve {
		if size = c.getUnallocatedSize(in.File, in.Offset, in.Length); size == 0 || !c.isShortOfReplaySpace(size, true) {
			return nil
		}
	}
	return call.Postpone(func() error {
		call.PrepareReplayWait()
		defer call.ResumeWork()
		for c.isShortOfReplaySpace(size, countsReserve) && c.Lifecycle.WaitForSignal(nil, time.After(replaySpacePollInterval)) {
			continue
		}
		call.AcquireResumeToken(c.View.ResumeTokens)
		return c.Lifecycle.Err()
	})
}

// isShortOfReplaySpace counts v's own undo reserve only if countsReserve is true.
func (c *Committer) isShortOfReplaySpace(allocatedSize uint64, countsReserve bool) bool {
	neededSize := uint64(0)
	for key := range replayingVolumes.Range {
		if other := key.(*Committer); !other.Marks.MayAwaitReplays() {
			replayingVolumes.Delete(other)
		} else if other.Tree.SharesFileSystem(c.Tree) {
			neededSize += other.getReplaySpaceSize(countsReserve || other != c)
		}
	}
	if neededSize == 0 {
		return false
	}
	usage, err := c.Tree.GetUsage()
	if err != nil {
		return false
	}
	availableSize := usage.AvailableBlockCount * usage.BlockSize
	return availableSize-min(availableSize, allocatedSize) < neededSize
}

// getReplaySpaceSize returns the free space that the awaited replays may need.
func (c *Committer) getReplaySpaceSize(countsReserve bool) uint64 {
	size := uint64(c.Marks.CountAwaitedWithin(c.ReplayTimeout)) * protocol.MaxRetainedSize
	if size > 0 && countsReserve {
		size -= min(size, c.Stages.GetIdleUndoReserveSize())
	}
	return size
}

// getUnallocatedSize returns how many of length bytes at offset have no blocks, or length if it cannot tell.
func (c *Committer) getUnallocatedSize(id protocol.FileID, offset, length uint64) uint64 {
	file, err := c.Tree.OpenFile(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return length
	}
	defer file.Close()
	return tree.SumSizes(c.Tree.ListNeededExtents(file, tree.Extent{Start: offset, End: offset + min(length, math.MaxUint64-offset)}))
}

// repeatReplayedWrite repeats a replayed write that found no space. It was acknowledged, so like a redo it is exempt
// from quotas, and may use the reserved blocks and the undo reserve.
func (e *liveExecution) repeatReplayedWrite(execute func(*fsop.Execution) error) error {
	c := e.committer
	e.isExemptFromLimits = true
	defer func() { e.isExemptFromLimits = false }()
	run := func() error { return e.RunCall(execute) }
	runWithLoans := func() error {
		for reserveSize, hasBorrowed := c.Stages.GetIdleUndoReserveSize(), false; ; hasBorrowed = true {
			err := c.RepeatWithoutQuotas(run, run())
			if errors.Is(err, unix.ENOSPC) && c.Stages.ShrinkUndoReserve(e.Length+replayLoanMargin) {
				continue
			}
			if hasBorrowed { // the following writes need what this one has left
				c.Stages.RefillUndoReserve(reserveSize)
			}
			return err
		}
	}
	// No other call may allocate while the quotas are suspended, or take the lent blocks.
	return c.Orphans.UseSpaceExclusively(func() error { return c.Tree.AllocateExclusively(runWithLoans) })
}

// ReserveReplaySpace keeps the writes of all volumes on this file system from taking the space that the awaited
// replays need.
func (c *Committer) ReserveReplaySpace() { replayingVolumes.Store(c, nil) }

// ReleaseReplaySpace ends ReserveReplaySpace. It accepts a nil Committer.
func (c *Committer) ReleaseReplaySpace() { replayingVolumes.Delete(c) }
