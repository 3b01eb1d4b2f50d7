package fsop

import (
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// deterministicErrnos follow from the arguments, the credentials and the locked files alone.
var deterministicErrnos = []unix.Errno{
	unix.EPERM, unix.EACCES, unix.ENOENT, unix.EEXIST, unix.ENOTEMPTY, unix.ENOTDIR, unix.EISDIR, unix.EINVAL, unix.EXDEV, unix.EBUSY,
	unix.EMLINK, unix.ELOOP, unix.ENAMETOOLONG, unix.EFBIG, unix.E2BIG, unix.ERANGE, unix.ENODATA, unix.EOPNOTSUPP, unix.EOVERFLOW,
}

// IsDeterministic reports whether err follows from the arguments, the credentials and the locked files alone.
func IsDeterministic(err error) bool {
	return slices.Contains(deterministicErrnos, fscall.GetErrno(err))
}

// minZeroingSpace is ample for the reservation with which XFS allocates a range again.
const minZeroingSpace = 1 << 20

// checkRoomToZero gives ENOSPC before XFS has freed a range that it then could not allocate (xfs_falloc_zero_range).
func (e *Execution) checkRoomToZero() error {
	if !e.driver.IsLive() || e.executor.Tree.GetFileSystemType() != unix.XFS_SUPER_MAGIC {
		return nil
	}
	usage, err := e.executor.Tree.GetUsage()
	if err == nil && usage.AvailableBlockCount*usage.BlockSize < minZeroingSpace {
		return unix.ENOSPC
	}
	return err
}

// MayHaveDiscardedData reports whether a truncation, a punch or FALLOC_FL_ZERO_RANGE may have had a part of its effect
// before it gave callErr.
func (e *Execution) MayHaveDiscardedData(callErr error) bool {
	switch {
	case callErr == nil || IsDeterministic(callErr):
		return false
	case e.Op == protocol.OpSetAttributes && e.Change.Mask&protocol.ChangeSize != 0:
		return backing.IsDiskFailure(callErr) || e.Target.Stat() != nil || e.Target.Attributes.Size != e.PriorSize
	}
	return e.hasBegunToClear
}
