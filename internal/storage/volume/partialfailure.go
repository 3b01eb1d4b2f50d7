package volume

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A truncation, a punch or FALLOC_FL_ZERO_RANGE can fail after it has discarded data, as on a
// local disk. A standby repeats only successes, and the log does not say which bytes are gone.
// Invariant: such a standby has left the in-sync set before any call can see the file.

// minZeroingSpace is ample for the reservation with which XFS allocates a range again.
const minZeroingSpace = 1 << 20

// checkRoomToZero gives ENOSPC before XFS has freed a range that it then could not allocate (xfs_falloc_zero_range).
func (e *execution) checkRoomToZero() error {
	if _, isLive := e.driver.(*liveExecution); !isLive || e.volume.tree.GetFileSystemType() != unix.XFS_SUPER_MAGIC {
		return nil
	}
	usage, err := e.volume.tree.GetUsage()
	if err == nil && usage.AvailableBlockCount*usage.BlockSize < minZeroingSpace {
		return unix.ENOSPC
	}
	return err
}

// dropStandbyAfterPartialFailure leaves the file to a catch-up. The caller holds the file's lock.
func (e *liveExecution) dropStandbyAfterPartialFailure(callErr error) {
	if mirror := e.volume.link.Mirror.Load(); mirror != nil && e.mayHaveDiscardedData(callErr) {
		(*mirror).Drop(fmt.Errorf("a %v of %s failed after a part of its effect: %w", e.Op, e.volume.store.DescribeFile(e.File), callErr))
	}
}

func (e *liveExecution) mayHaveDiscardedData(callErr error) bool {
	switch {
	case callErr == nil || slices.Contains(deterministicErrnos, fscall.GetErrno(callErr)):
		return false
	case e.Op == protocol.OpSetAttributes && e.Change.Mask&protocol.ChangeSize != 0:
		return backing.IsDiskFailure(callErr) || e.target.Stat() != nil || e.target.Attributes.Size != e.PriorSize
	}
	return e.hasBegunToClear
}
