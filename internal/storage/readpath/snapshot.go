package readpath

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A slow client's locked read would delay writers for its whole transfer. Once one waits, the read's range
// is copied to a snapshot, which serves the remaining parts while the inode is unlocked. It is in memory, so that no write lacks its space.

// needsSnapshot is true for at most one part of lock. Pages never come from a snapshot, since they outlast the read.
func (r *Reader) needsSnapshot(call *fscall.Call, file *tree.File, lock *readLock) bool {
	networkTime := time.Since(lock.lockedAt) - time.Duration(lock.diskTime.Load())
	if networkTime <= visibility.MaxContendedTransferTime || call.Request.Flags&protocol.FlagPageCache != 0 || lock.hasSnapshotAttempt.Load() || file.Stat() != nil {
		return false
	}
	return r.View.MustYieldLock(file.ID, networkTime, lock.sentSize.Load(), lock.getDataSize(file)) && lock.hasSnapshotAttempt.CompareAndSwap(false, true)
}

// getDataSize returns how many bytes of file, whose attributes are current, are in the read's range.
func (l *readLock) getDataSize(file *tree.File) uint64 {
	return min(l.length, file.Attributes.Size-min(file.Attributes.Size, l.offset))
}

// replaceLockWithSnapshot keeps the inode locked if the copy fails. An error has stopped the volume.
func (r *Reader) replaceLockWithSnapshot(call *fscall.Call, file *tree.File, lock *readLock) error {
	lock.isCopying.Store(true)
	defer func() {
		lock.isCopying.Store(false)
		lock.expiry.Reset(visibility.MaxPartGap)
	}()
	size := lock.getDataSize(file)
	read := r.beginRead(call.Request, file)
	snapshot, err := r.copyRange(file, lock.offset, size)
	read.End()
	release := func() { membuffer.Free(snapshot) }
	if stopErr := r.CheckRead(file, r.Lifecycle.Err()); stopErr != nil || err != nil {
		release()
		r.Logger.Warn("a slow client's large read delays writers of its file, since its range could not be copied",
			"host", call.Session.Host, "size", size, "error", err, "remedy", "give the server more memory, or read in smaller calls")
		return stopErr
	}
	lock.sourceMu.Lock()
	defer lock.sourceMu.Unlock()
	lock.unlock()
	lock.snapshot, lock.unlock = snapshot, release
	return nil
}

// copyRange returns a buffer that the caller must free, after an error too.
func (r *Reader) copyRange(source *tree.File, offset, size uint64) ([]byte, error) {
	buffer, err := membuffer.Allocate(size)
	for start := uint64(0); err == nil && start < size; start += protocol.MaxDataSize {
		data := buffer[start:min(start+protocol.MaxDataSize, size)]
		var count int
		if count, err = source.ReadAt(data, offset+start); err == nil && count < len(data) {
			err = unix.ESTALE // another process has truncated it
		}
		r.Progress.RecordStep()
	}
	return buffer, err
}

// readSnapshot is readData for a part of a read that has a snapshot.
func (l *readLock) readSnapshot(call *fscall.Call) error {
	request := call.Request
	offset := request.Offset - l.offset
	if request.Offset < l.offset || offset > l.length || request.Length > l.length-offset || request.Flags&protocol.FlagPageCache != 0 {
		return unix.EINVAL
	}
	buffer := call.AllocateData(int(max(1, request.Length)))
	call.Reply.Data = buffer[:copy(buffer[:request.Length], l.snapshot[min(offset, uint64(len(l.snapshot))):])]
	return nil
}
