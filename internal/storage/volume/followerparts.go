package volume

import (
	"cmp"
	"errors"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A standby makes an in-place write in place too. Its payloads follow its undo record, and are
// durable before its intent is logged. The undo records on the disk say which writes are in place.

func (f *follower) loadUndoRecords() error {
	records, err := f.volume.stages.ListUndoRecords()
	for _, u := range records {
		f.inPlace[u.GetStageKey()] = u
	}
	return err
}

// applyPart applies a record that has a ReceivePart.
func (f *follower) applyPart(r *record.Record, primaryPosition wal.Position) error {
	if r.IsUndoRecord() {
		return f.startInPlaceWrite(string(r.StagePart.Data), primaryPosition)
	}
	return f.volume.stages.WriteStagePart(r.ID.Session, r.StagePart, func(write func() error) error { return write() })
}

// startInPlaceWrite takes the header that largewrite.InPlaceWrite.Ship has made.
func (f *follower) startInPlaceWrite(header string, primaryPosition wal.Position) error {
	name, modeText, _ := strings.Cut(header, " ")
	u, err := largewrite.ParseUndoRecord(name)
	mode, modeErr := strconv.ParseUint(modeText, 8, 32)
	if err := cmp.Or(err, modeErr); err != nil {
		return err
	}
	// Restoring the file's earlier content would cut the parts off, so recovery must not need to.
	if err := f.syncFile(u.File); err != nil {
		return err
	}
	if isRecovering := f.onApplied == nil; u.IsLarge() && !isRecovering {
		f.queueUndoTask(undoTask{u, uint32(mode), primaryPosition})
		return nil
	}
	// A record that has survived a crash has the image from before any part.
	isSaved := f.inPlace[u.GetStageKey()] != nil
	if err := f.volume.stages.PrepareStandbyWrite(u, uint32(mode), isSaved); errors.Is(err, largewrite.ErrReserveInUse) {
		return unix.ENOSPC
	} else if err != nil {
		return err
	}
	if !isSaved {
		f.inPlace[u.GetStageKey()] = u
	}
	return nil
}

func (f *follower) syncFile(id protocol.FileID) error {
	file, err := f.volume.tree.OpenFile(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fsync(file.FD)
}

// noteSurvivedPart is applyPart for a record that the tree has.
func (f *follower) noteSurvivedPart(r *record.Record) error {
	if !r.IsUndoRecord() {
		return nil
	}
	u, err := largewrite.ParseUndoRecord(string(r.StagePart.Data))
	if err == nil {
		delete(f.contents, u.File)
	}
	return err
}

// endInPlaceWrite removes the undo record of a change that the marker has passed.
func (f *follower) endInPlaceWrite(change loggedChange) error {
	if change.intent == nil {
		return nil
	}
	key := largewrite.StageKey{Session: change.id.Session, StageID: change.intent.StageID}
	u := f.inPlace[key]
	if u == nil || u.Id != change.id {
		return nil
	}
	delete(f.inPlace, key)
	return f.volume.stages.SettleUndoRecord(u, change.end.Outcome.Errno == 0)
}
