package volume

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func prepareWrite(p *plan) error {
	request, in := p.call.Request, &p.intent
	file, err := p.lockOpenTarget()
	if err != nil {
		return err
	}
	in.Offset, in.Data, in.Length = request.Offset, request.Data, uint64(len(request.Data))
	if request.StageID != 0 {
		in.StageID, in.Data, in.Length, in.Durability = request.StageID, nil, request.Length, record.DurableBySync
	}
	switch {
	case request.Flags&protocol.FlagAppend != 0:
		in.Offset = file.Attributes.Size
	case file.IsAppendOnly:
		return unix.EPERM
	case request.IsAtEnd && in.Offset != file.Attributes.Size:
		return unix.EOPNOTSUPP
	case request.Flags&protocol.FlagPageCache != 0:
		// Writeback never extends a file: it may have been truncated since the store.
		in.Length = min(in.Length, in.PriorSize-min(in.PriorSize, in.Offset))
		in.Data = in.Data[:min(in.Length, uint64(len(in.Data)))]
	}
	if in.Length == 0 {
		p.unchanged = &session.Result{Offset: in.Offset}
	} else if err := p.checkReplaySpace(); err != nil {
		return err
	} else if in.StageID != 0 && request.Mode == protocol.WriteInPlace {
		err = p.volume.coherence.CheckOtherClients(p.call, &p.intent) // now, since the file changes before the intent
		if err != nil {
			return err
		}
		return p.writeInPlace(file)
	}
	hasSpace, err := p.volume.hasRedoSpace(in.Length)
	if !hasSpace {
		in.Durability = record.DurableBySync
	}
	return err
}

// executeWrite is idempotent, since the offset is fixed: it repairs a torn write.
func executeWrite(e *execution) error {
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
		e.writeErr = err
		return nil
	case e.Offset >= e.PriorSize && e.undoExtension() == nil:
		// An append lands whole or not at all, on a full disk too.
		e.count = 0
	case e.count > 0:
		e.writeErr = err
		return nil // a short write, as on a local disk
	}
	return err
}

// repeatWrite is executeWrite for a redo. The kernel zeroes the rest of the old last block only if the file still ends there.
func repeatWrite(e *execution) error {
	if !e.isWrittenInPlace && e.Offset > e.PriorSize {
		if err := e.undoExtension(); err != nil {
			return err
		}
	}
	return executeWrite(e)
}

// writePayload sets count. It leaves at most largewrite.MaxUnsyncedSize bytes unsynced.
func (e *execution) writePayload() error {
	e.count = 0
	for chunk := range slices.Chunk(e.payload, largewrite.MaxUnsyncedSize) {
		if e.count > 0 {
			if err := e.volume.store.SyncData(e.target); err != nil {
				return err
			}
		}
		count, err := e.target.WriteAt(chunk, e.Offset+e.count)
		e.count += uint64(count)
		if err != nil {
			return err
		}
	}
	return nil
}

// undoExtension gives the file its prior size, and keeps its preallocated blocks.
func (e *execution) undoExtension() error {
	if err := e.target.Stat(); err != nil || e.target.Attributes.Size == e.PriorSize {
		return err
	}
	return e.target.RestoreSize(e.PriorSize)
}

// mustAllocateFirst reports whether the undo of a failed extension would be refused, or would
// free preallocated blocks for other files to take.
func (e *execution) mustAllocateFirst() bool {
	return e.IsAppendOnly || e.target.Stat() == nil && e.target.HasPreallocation()
}

// allocateFirst gives blocks to the intent's range and changes nothing else. It leaves
// every error other than ENOSPC and EDQUOT to the system call that follows.
func (e *execution) allocateFirst() error {
	end := e.Offset + e.Length
	if _, err := unix.Seek(e.target.FD, int64(end), unix.SEEK_SET); err != nil || end < e.Offset { // beyond the size limit
		return nil
	}
	// Only the holes, since XFS needs free space even to allocate a range that has its blocks.
	holes, _ := e.target.ListHoles(tree.Extent{Start: e.Offset, End: end})
	// On ext4 a failing fallocate fills the disk for a moment. XFS checks first, and can reclaim more than it shows as free.
	usage, err := e.volume.tree.GetUsage()
	if err == nil && e.volume.tree.GetFileSystemType() == unix.EXT4_SUPER_MAGIC {
		usableBlockCount := usage.FreeBlockCount
		if live, isLive := e.driver.(*liveExecution); isLive && !live.isExemptFromLimits && e.Credentials.UID != 0 { // the others may use reserved blocks
			usableBlockCount = usage.AvailableBlockCount
		}
		if tree.SumSizes(holes) > usableBlockCount*usage.BlockSize {
			return unix.ENOSPC
		}
	}
	e.notePriorAllocation()
	for _, hole := range holes {
		if err := unix.Fallocate(e.target.FD, unix.FALLOC_FL_KEEP_SIZE, int64(hole.Start), int64(hole.End-hole.Start)); backing.IsDiskFull(err) {
			return err
		}
	}
	return nil
}

func prepareAllocate(p *plan) error {
	request := p.call.Request
	if request.Mode&^(unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0 {
		return unix.EOPNOTSUPP // the other modes are not idempotent, and FUSE does not send them
	}
	p.intent.Mode, p.intent.Offset, p.intent.Length, p.intent.Durability = request.Mode, request.Offset, request.Length, record.DurableBySync
	if _, err := p.lockOpenTarget(); err != nil || request.Mode&unix.FALLOC_FL_PUNCH_HOLE != 0 {
		return err
	}
	return p.checkReplaySpace()
}

func executeAllocate(e *execution) error {
	var err error
	switch e.Mode &^ unix.FALLOC_FL_KEEP_SIZE {
	case 0:
		e.notePriorAllocation()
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
		err = unix.Fallocate(e.target.FD, e.Mode, int64(e.Offset), int64(e.Length))
	}
	if err != nil {
		_ = e.undoExtension() // the call has failed anyway
	}
	return err
}

// writeInPlace receives the data of p's write into its locked file. It gives EEXIST if the
// write needs a stage, and ESTALE if parts did not arrive. endInPlaceWrite must follow.
func (p *plan) writeInPlace(locked *tree.File) (err error) {
	if p.inPlace, err = p.volume.largeWrites.BeginInPlaceWrite(p.call, &p.intent, locked, p.getCredentials()); err != nil {
		return err
	}
	p.intent.Mode = protocol.WriteInPlace
	return p.inPlace.WriteData()
}

// endInPlaceWrite keeps or undoes p's in-place write, if it has one. An error has stopped the volume.
func (p *plan) endInPlaceWrite(hasSucceeded bool) error {
	w := p.inPlace
	if w == nil {
		return nil
	}
	p.inPlace = nil
	return w.End(hasSucceeded)
}
