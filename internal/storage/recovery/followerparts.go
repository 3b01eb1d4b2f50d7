package recovery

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

func (f *Follower) loadUndoRecords() error {
	records, err := f.replica.Stages.ListUndoRecords()
	for _, u := range records {
		f.inPlace[u.GetStageKey()] = u
	}
	return err
}

// applyPart applies a record that has a StagePart.
func (f *Follower) applyPart(r *record.Record, primaryPosition wal.Position) error {
	if r.IsUndoRecord() {
		return f.startInPlaceWrite(string(r.StagePart.Data), primaryPosition)
	}
	return f.replica.Stages.WriteStagePart(r.ID.Session, r.StagePart, func(write func() error) error { return write() })
}

// startInPlaceWrite saves or queues the undo record in the header that largewrite.InPlaceWrite.Ship has made.
func (f *Follower) startInPlaceWrite(header string, primaryPosition wal.Position) error {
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
		f.queueUndoTask(UndoTask{u, uint32(mode), primaryPosition})
		return nil
	}
	// A record that has survived a crash has the image from before any part.
	isSaved := f.inPlace[u.GetStageKey()] != nil
	if err := f.replica.Stages.PrepareStandbyWrite(u, uint32(mode), isSaved); errors.Is(err, largewrite.ErrReserveInUse) {
		return unix.ENOSPC
	} else if err != nil {
		return err
	}
	if !isSaved {
		f.inPlace[u.GetStageKey()] = u
	}
	return nil
}

func (f *Follower) syncFile(id protocol.FileID) error {
	file, err := f.replica.Tree.OpenFile(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fsync(file.FD)
}

// noteSurvivedPart is applyPart for a record that the tree has.
func (f *Follower) noteSurvivedPart(r *record.Record) error {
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
func (f *Follower) endInPlaceWrite(change loggedChange) error {
	if change.intent == nil {
		return nil
	}
	key := largewrite.StageKey{Session: change.id.Session, StageID: change.intent.StageID}
	u := f.inPlace[key]
	if u == nil || u.ID != change.id {
		return nil
	}
	delete(f.inPlace, key)
	return f.replica.Stages.SettleUndoRecord(u, change.end.Outcome.Errno == 0)
}

// UndoTask is a large undo record whose header the applier has passed.
type UndoTask struct {
	Record   *largewrite.UndoRecord
	Mode     uint32
	Position wal.Position
}

func (f *Follower) queueUndoTask(task UndoTask) {
	f.undoTasks = append(f.undoTasks, task)
	select {
	case f.UndoTaskAdded <- struct{}{}:
	default:
	}
}

// TakeUndoTasks returns and removes the queued tasks, in the order of the log.
func (f *Follower) TakeUndoTasks() (tasks []UndoTask) {
	tasks, f.undoTasks = f.undoTasks, nil
	return tasks
}

// FinishUndoTask notes that the undo record of task is saved.
func (f *Follower) FinishUndoTask(task UndoTask) { f.inPlace[task.Record.GetStageKey()] = task.Record }
