package volume

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
)

// minRedoSpace is the free space below which writes are synced, so that a redo
// never needs the last blocks of the disk.
const minRedoSpace = 16 << 20

func prepareWrite(p *plan) error {
	request, in := p.call.Request, &p.intent
	file, err := p.lockOpenTarget()
	if err != nil {
		return err
	}
	in.offset, in.data, in.length = request.Offset, request.Data, uint64(len(request.Data))
	if request.StageID != 0 {
		in.stageID, in.data, in.length, in.isSynced = request.StageID, nil, request.Length, true
	}
	switch {
	case request.Flags&protocol.FlagAppend != 0:
		in.offset = file.Attributes.Size
	case file.IsAppendOnly:
		return unix.EPERM
	case request.Flags&protocol.FlagPageCache != 0:
		// Writeback never extends a file: it may have been truncated since the store.
		in.length = min(in.length, in.priorSize-min(in.priorSize, in.offset))
		in.data = in.data[:min(in.length, uint64(len(in.data)))]
	}
	if in.length == 0 {
		p.unchanged = &session.Result{Offset: in.offset}
	}
	usage, err := p.volume.tree.GetUsage()
	if err == nil && usage.AvailableBlockCount*usage.BlockSize < minRedoSpace+in.length {
		in.isSynced = true
	}
	return err
}

// executeWrite is idempotent, since the offset is fixed: it repairs a torn write.
func executeWrite(e *execution) error {
	count, err := e.target.WriteAt(e.payload, e.offset)
	e.count = uint64(count)
	switch {
	case err == nil:
	case e.offset >= e.priorSize && e.undoExtension() == nil:
		// An append lands whole or not at all, on a full disk too.
		e.count = 0
	case e.count > 0:
		return nil // a short write, as on a local disk
	}
	return err
}

func (e *execution) undoExtension() error {
	if err := e.target.Stat(); err != nil || e.target.Attributes.Size == e.priorSize {
		return err
	}
	return unix.Ftruncate(e.target.FD, int64(e.priorSize))
}

func prepareAllocate(p *plan) error {
	request := p.call.Request
	if request.Mode&^(unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_ZERO_RANGE) != 0 {
		return unix.EOPNOTSUPP // the other modes are not idempotent, and FUSE does not send them
	}
	p.intent.mode, p.intent.offset, p.intent.length, p.intent.isSynced = request.Mode, request.Offset, request.Length, true
	_, err := p.lockOpenTarget()
	return err
}

func executeAllocate(e *execution) error {
	var err error
	if e.mode&^unix.FALLOC_FL_KEEP_SIZE == unix.FALLOC_FL_ZERO_RANGE { // XFS zeroes first, and may then find no room
		err = unix.Fallocate(e.target.FD, unix.FALLOC_FL_KEEP_SIZE, int64(e.offset), int64(e.length))
	}
	if !errors.Is(err, unix.ENOSPC) && !errors.Is(err, unix.EDQUOT) {
		err = unix.Fallocate(e.target.FD, e.mode, int64(e.offset), int64(e.length))
	}
	if err != nil {
		_ = e.undoExtension() // ext4 extends the file as it goes; only an append-only file keeps that
	}
	return err
}
