package volume

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A slow client's locked read would delay writers for its whole transfer. Once one waits, the read's range
// is copied to a snapshot, a file without a name, which serves the remaining parts while the inode is unlocked.

// needsSnapshot is true for at most one part of lock. Pages never come from a snapshot, since they outlast the read.
func (v *Volume) needsSnapshot(call *Call, file *tree.File, lock *readLock) bool {
	networkTime := time.Since(lock.lockedAt) - time.Duration(lock.diskTime.Load())
	if networkTime <= maxContendedTransferTime || call.Request.Flags&protocol.FlagPageCache != 0 || lock.hasSnapshotAttempt.Load() || file.Stat() != nil {
		return false
	}
	return v.mustYieldLock(file.ID, networkTime, lock.sentSize.Load(), lock.getDataSize(file)) && lock.hasSnapshotAttempt.CompareAndSwap(false, true)
}

// getDataSize returns how many bytes of file, whose attributes are current, are in the read's range.
func (l *readLock) getDataSize(file *tree.File) uint64 {
	return min(l.length, file.Attributes.Size-min(file.Attributes.Size, l.offset))
}

// replaceLockWithSnapshot keeps the inode locked if the copy fails, or if the snapshots
// would take more space than they leave. An error has stopped the volume.
func (v *Volume) replaceLockWithSnapshot(call *Call, file *tree.File, lock *readLock) error {
	call.thread.Release() // it may have the credentials of any earlier call, and the copy needs the server's
	lock.isCopying.Store(true)
	defer func() {
		lock.isCopying.Store(false)
		lock.expiry.Reset(maxPartGap)
	}()
	size, totalSize := lock.getDataSize(file), &v.inPlace.readLocks.snapshotSize
	snapshot, err := v.copyRange(call, file, lock.offset, size, uint64(totalSize.Add(int64(size))))
	release := func() {
		snapshot.Close()
		totalSize.Add(-int64(size))
	}
	if stopErr := v.checkRead(file, v.Err()); stopErr != nil || err != nil {
		release()
		v.options.Logger.Warn("a slow client's large read delays writers of its file, since its range could not be copied",
			"host", call.Session.Host, "size", size, "error", err, "remedy", "keep twice that size free on the volume")
		return stopErr
	}
	lock.sourceMu.Lock()
	defer lock.sourceMu.Unlock()
	lock.unlock()
	lock.snapshot, lock.unlock = snapshot, release
	return nil
}

// copyRange gives ENOSPC unless twice totalSize is free. The caller must close the result, after an error too.
func (v *Volume) copyRange(call *Call, source *tree.File, offset, size, totalSize uint64) (*tree.File, error) {
	if !v.hasSpaceForCopy(totalSize) {
		return nil, unix.ENOSPC
	}
	fd, err := unix.Open(v.getStageDirectory(), unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return nil, err
	}
	writer := imageWriter{volume: v, file: &tree.File{FD: fd}, credentials: selectGroups(call.user.Granted, []uint32{}), capacity: size}
	buffer := make([]byte, protocol.MaxDataSize)
	for err == nil && writer.size < size {
		data := buffer[:min(protocol.MaxDataSize, size-writer.size)]
		var count int
		if count, err = source.ReadAt(data, offset+writer.size); err == nil && count < len(data) {
			err = unix.ESTALE // another process has truncated it
		} else if err == nil {
			_, err = writer.Write(data)
			v.noteProgress()
		}
	}
	return writer.file, err
}

// readSnapshot is readData for a part of a read that has a snapshot.
func (l *readLock) readSnapshot(call *Call) error {
	request := call.Request
	offset := request.Offset - l.offset
	if request.Offset < l.offset || offset > l.length || request.Length > l.length-offset || request.Flags&protocol.FlagPageCache != 0 {
		return unix.EINVAL
	}
	buffer := call.allocateData(int(max(1, request.Length)))
	count, err := l.snapshot.ReadAt(buffer[:request.Length], offset)
	if err == nil {
		call.Reply.Data = buffer[:count]
	}
	return err
}
