package recovery

import (
	"maps"

	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ChangeVisitor takes an intent that the tree may have any part of, its new file or zero, and the position of its outcome in the primary's log.
type ChangeVisitor func(in *record.Intent, created protocol.FileID, position wal.Position)

// visitChange skips a change that has no intent: a stage part, a freed orphan, or one whose intent a checkpoint has dropped.
func (visit ChangeVisitor) visitChange(change *loggedChange) {
	if change.intent != nil {
		visit(change.intent, change.end.Effects.NewFile.ID, change.position)
	}
}

// VisitChanges visits all that a recovery with r's records can change.
func (r *Redo) VisitChanges(visit ChangeVisitor) error {
	for index := range r.finished {
		visit.visitChange(&r.finished[index])
	}
	return r.VisitUnfinishedChanges(visit)
}

// VisitUnfinishedChanges visits what the tree may have, or a recovery or promotion may change, without an outcome in the log.
func (r *Redo) VisitUnfinishedChanges(visit ChangeVisitor) error {
	for _, change := range r.unfinished {
		visit(change.intent, protocol.FileID{}, changejournal.NoPosition)
	}
	for _, m := range r.replica.Marks.List() {
		truncation := record.Intent{File: m.File, PriorSize: m.Size, Change: protocol.AttributeChange{Mask: protocol.ChangeSize, Size: m.Size}}
		visit(&truncation, protocol.FileID{}, changejournal.NoPosition)
	}
	undoRecords, err := r.replica.Stages.ListUndoRecords()
	for _, u := range undoRecords {
		visit(u.MakeIntent(), protocol.FileID{}, changejournal.NoPosition)
	}
	return err
}

// ListUnsyncedFiles returns the files whose creation a power loss may have lost. They must not be
// opened before the redo: ext4 reports corruption for an inode in a part of its table that was never written.
func (r *Redo) ListUnsyncedFiles() map[protocol.FileID]bool {
	files := map[protocol.FileID]bool{}
	for _, change := range r.finished {
		if change.position > r.syncedPosition && change.end.Effects != nil {
			files[change.end.Effects.NewFile.ID] = true
		}
	}
	for _, change := range r.unfinished {
		if change.intent.IsCreation() {
			files[change.intent.File] = true
		}
	}
	return files
}

// ScanBatches returns a Redo, which must not be run, with the changes in the standby's own log.
func (f *Follower) ScanBatches(batches []ReceivedBatch) (*Redo, error) {
	scan := NewRedo(f.replica)
	maps.Copy(scan.unfinished, f.Redo.unfinished)
	for _, batch := range batches {
		err := batch.visitRecords(func(_, primaryPosition wal.Position, next *record.Record) error {
			scan.AddRecord(primaryPosition, next)
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	scan.syncedPosition = 0 // that was of the primary's tree
	return scan, nil
}
