package volume

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/session"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func prepareWrite(p *plan) error {
	request, in := p.call.Request, &p.intent
	p.volume.waitForReplaySpace(p.call, max(request.Length, uint64(len(request.Data))))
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
	} else if in.StageID != 0 && request.Mode == protocol.WriteInPlace {
		err = p.checkOtherClients() // now, since the file changes before the intent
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
	err := e.writePayload()
	switch {
	case err == nil:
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

// writePayload sets count. It leaves at most maxUnsyncedSize bytes unsynced.
func (e *execution) writePayload() error {
	e.count = 0
	for chunk := range slices.Chunk(e.payload, maxUnsyncedSize) {
		if e.count > 0 {
			if err := e.volume.syncData(e.target); err != nil {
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

func (e *execution) undoExtension() error {
	if err := e.target.Stat(); err != nil || e.target.Attributes.Size == e.PriorSize {
		return err
	}
	return unix.Ftruncate(e.target.FD, int64(e.PriorSize))
}

func prepareAllocate(p *plan) error {
	request := p.call.Request
	if request.Mode&^(unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0 {
		return unix.EOPNOTSUPP // the other modes are not idempotent, and FUSE does not send them
	}
	p.intent.Mode, p.intent.Offset, p.intent.Length, p.intent.Durability = request.Mode, request.Offset, request.Length, record.DurableBySync
	if request.Mode&unix.FALLOC_FL_PUNCH_HOLE == 0 {
		p.volume.waitForReplaySpace(p.call, request.Length)
	}
	_, err := p.lockOpenTarget()
	return err
}

func executeAllocate(e *execution) error {
	var err error
	if e.Mode&^unix.FALLOC_FL_KEEP_SIZE == unix.FALLOC_FL_ZERO_RANGE { // XFS zeroes first, and may then find no room
		err = unix.Fallocate(e.target.FD, unix.FALLOC_FL_KEEP_SIZE, int64(e.Offset), int64(e.Length))
	}
	if !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EDQUOT) {
		err = unix.Fallocate(e.target.FD, e.Mode, int64(e.Offset), int64(e.Length))
	}
	if err != nil {
		_ = e.undoExtension() // ext4 extends the file as it goes; only an append-only file keeps that
	}
	return err
}
