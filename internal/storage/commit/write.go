package commit

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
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
	} else if err := p.admitDataAllocation(); err != nil {
		return err
	} else if in.StageID != 0 && request.Mode == protocol.WriteInPlace {
		err = p.committer.Recaller.CheckOtherClients(p.call, &p.intent) // now, since the file changes before the intent
		if err != nil {
			return err
		}
		return p.writeInPlace(file)
	}
	hasSpace, err := p.committer.hasRedoSpace(in.Length)
	if !hasSpace {
		in.Durability = record.DurableBySync
	}
	return err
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
	if err := p.checkReplaySpace(); err != nil {
		return err
	}
	return p.admitDataAllocation()
}

// writeInPlace receives the data of p's write into its locked file. It gives EEXIST if the
// write needs a stage, and ESTALE if parts did not arrive. endInPlaceWrite must follow.
func (p *plan) writeInPlace(locked *tree.File) (err error) {
	if p.inPlace, err = p.committer.LargeWrites.BeginInPlaceWrite(p.call, &p.intent, locked, p.getCredentials()); err != nil {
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
