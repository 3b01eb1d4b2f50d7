package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// followerState is what a standby's checkpoint has beyond a primary's.
type followerState struct {
	// IsComplete is false from the start of a catch-up to its end. The other fields are then void.
	isComplete bool
	// appliedPosition is in the standby's own log. The tree has everything up to it.
	appliedPosition wal.Position
	// In the primary's log: the end of what was received, and of what the primary had flushed by then.
	receivedPosition, confirmedPosition wal.Position

	unfinished []record.Record // intents, so that they pin no room in the log
	stamps     []record.DirectoryStamp
}

func (s *followerState) Code(c *codec.Codec) {
	c.Bool(&s.isComplete)
	for _, field := range [...]*uint64{&s.appliedPosition, &s.receivedPosition, &s.confirmedPosition} {
		codec.Unsigned(c, field)
	}
	for index := range codec.List(c, &s.unfinished, math.MaxInt32) {
		s.unfinished[index].Code(c)
	}
	for index := range codec.List(c, &s.stamps, math.MaxInt32) {
		s.stamps[index].Directory.Code(c)
		s.stamps[index].ModifyTime.Code(c)
	}
}

// follower applies a primary's log to a standby's tree: each change once its
// outcome is durable here, one at a time, advancing the marker after each. That
// is redo without end, so a crash is handled in the same way. Volume.roleMu guards it.
type follower struct {
	followerState
	*redo
	// During recovery: the tree has the metadata up to survivedPosition, and
	// contents is the data that those changes wrote.
	survivedPosition wal.Position
	contents         contentTable
	syncedAhead      []protocol.FileID // see findSyncedAhead
	inPlace          map[largewrite.StageKey]*largewrite.UndoRecord
	// applyErr ended a recovery. The log is kept for the next, unless a catch-up starts first.
	applyErr error
	// noted has the aliases with a note, by the number of snapshots since.
	noted [3][]tree.Alias
	// onApplied, unless it is nil, gets each record's position in the primary's log.
	onApplied func(wal.Position)
	// undoTasks wait for SaveUndoRecords.
	undoTasks     []undoTask
	undoTaskAdded chan struct{}
}

func newFollower(v *Volume, state *followerState) *follower {
	f := &follower{followerState: *state, redo: newRedo(v), inPlace: map[largewrite.StageKey]*largewrite.UndoRecord{}, undoTaskAdded: make(chan struct{}, 1)}
	for index := range state.unfinished {
		f.addRecord(0, &state.unfinished[index])
	}
	for _, stamp := range state.stamps {
		f.directoryTimes[stamp.Directory] = &directoryTime{modifyTime: stamp.ModifyTime}
	}
	return f
}

// prepareSnapshot sets the directories' mtimes, and removes the notes that both checkpoints have.
func (f *follower) prepareSnapshot() (*followerState, error) {
	if f.applyErr != nil {
		return nil, f.applyErr
	}
	if err := f.directoryTimes.restore(f.volume); err != nil {
		return nil, err
	}
	state := f.followerState
	state.unfinished, state.stamps = nil, nil
	kept := directoryTimes{}
	for _, change := range f.listUnfinished() {
		state.unfinished = append(state.unfinished, record.Record{ID: change.id, Intent: change.intent})
		// Its outcome may have an earlier stamp than one that was applied already.
		for _, id := range [...]protocol.FileID{change.intent.Entry.Parent, change.intent.Source.Parent} {
			if latest := f.directoryTimes[id]; latest != nil && kept[id] == nil {
				kept[id], state.stamps = latest, append(state.stamps, record.DirectoryStamp{Directory: id, ModifyTime: latest.modifyTime})
			}
		}
	}
	obsolete := f.noted[2]
	f.directoryTimes, f.noted = kept, [3][]tree.Alias{nil, f.noted[0], f.noted[1]}
	return &state, f.notes.remove(obsolete)
}

// recover applies the batches in the standby's own log.
func (f *follower) recover(batches []receivedBatch) (err error) {
	v := f.volume
	if f.notes, err = readAliasNotes(v.options.StateDirectory, v.marker.Path); err != nil {
		return err
	}
	defer v.stages.AllocateUndoReserve()
	if f.noted[0] = f.notes.list(); !f.isComplete {
		return nil
	}
	if err := v.store.SyncFileSystem(); err != nil { // after a kill, what it shows may be in the page cache only
		return err
	}
	if f.survivedPosition, err = v.marker.Read(v.log.GetDurablePosition()); err != nil {
		return err
	}
	if err := f.loadUndoRecords(); err != nil {
		return err
	}
	batches = slices.DeleteFunc(batches, func(batch receivedBatch) bool { return batch.position <= f.appliedPosition })
	if f.syncedAhead, err = f.findSyncedAhead(batches); err != nil {
		return err
	}
	f.contents = contentTable{}
	for _, batch := range batches {
		if err := f.applyBatch(batch); err != nil {
			return err
		}
	}
	return f.restoreSurvivedContents()
}

func (f *follower) restoreSurvivedContents() error {
	contents := f.contents
	for _, file := range f.syncedAhead {
		delete(contents, file)
	}
	f.contents, f.syncedAhead = nil, nil
	return f.volume.restoreContents(contents)
}

// receivedBatch is a part of the primary's log, and its position in the standby's.
type receivedBatch struct {
	*record.ShippedBatch
	position wal.Position
}

// visitRecords gives each record a position of its own inside the batch's.
func (b receivedBatch) visitRecords(visit func(ownPosition, primaryPosition wal.Position, next *record.Record) error) error {
	position := b.position
	return b.ForEachRecord(func(primaryPosition wal.Position, data []byte) error {
		next, err := record.Decode(primaryPosition, data)
		if err != nil {
			return err
		}
		position++
		return visit(position, primaryPosition, next)
	})
}

func (f *follower) applyBatch(batch receivedBatch) error {
	f.appliedPosition = batch.position
	err := batch.visitRecords(func(position, primaryPosition wal.Position, next *record.Record) error {
		f.appliedPosition = position
		f.finished = f.finished[:0]
		f.addRecord(primaryPosition, next)
		f.volume.applyRecord(primaryPosition, next)
		if next.StagePart != nil {
			f.finished = append(f.finished, loggedChange{id: next.ID, end: next})
		}
		if len(f.finished) > 0 {
			if err := f.applyChange(f.finished[0], position, primaryPosition); err != nil {
				return fmt.Errorf("apply the change at position %d of the primary's log: %w", primaryPosition, f.volume.describeChange(f.finished[0].intent, err))
			}
		}
		if f.onApplied != nil {
			f.onApplied(primaryPosition)
		}
		return nil
	})
	f.receivedPosition, f.confirmedPosition = batch.End, batch.ConfirmedPosition
	return err
}

// applyChange takes a change that the tree lacks, has, or has in part if it is the first beyond the marker.
func (f *follower) applyChange(change loggedChange, position, primaryPosition wal.Position) (err error) {
	v, in, end := f.volume, change.intent, change.end
	if end.Effects != nil {
		if in == nil {
			return errors.New("the outcome has no intent")
		}
		f.directoryTimes.add(in, end, true, false)
	}
	if position <= f.survivedPosition {
		return f.noteSurvivedChange(change)
	}
	if f.contents != nil {
		if err := f.restoreSurvivedContents(); err != nil {
			return err
		}
	}
	switch {
	case end.StagePart != nil:
		err = f.applyPart(end, primaryPosition)
	case in == nil:
		err = v.store.RemoveOrphan(end.FreedOrphan)
	case change.isUnloggedSuccess():
		err = f.applyUnloggedWrite(in)
	case end.Outcome.Errno == 0:
		err = f.repeatIntent(change)
	}
	if err == nil && end.Effects != nil && end.Effects.IsSynced && !change.isUnloggedSuccess() {
		err = f.settleSyncedFile(change)
	}
	if err := cmp.Or(err, v.lifecycle.RunFailpoint("followed")); err != nil {
		return err
	}
	if err := cmp.Or(v.marker.Advance(position), v.lifecycle.RunFailpoint("marker-advanced")); err != nil {
		return err
	}
	if in != nil {
		v.stages.RemoveStage(change.id.Session, in.StageID)
	}
	return f.endInPlaceWrite(change)
}

func (f *follower) noteSurvivedChange(change loggedChange) error {
	if change.end.StagePart != nil {
		return f.noteSurvivedPart(change.end)
	}
	f.restoreAliases(change)
	f.contents.add(change)
	return f.endInPlaceWrite(change)
}

// repeatIntent applies a success with the primary's results.
func (f *follower) repeatIntent(change loggedChange) error {
	v, in, logged := f.volume, change.intent, change.end.Effects.NewFile
	switch count := change.end.Outcome.Count; {
	case in.Op == protocol.OpWrite && count < in.Length:
		in.Length, in.Data = count, in.Data[:min(count, uint64(len(in.Data)))]
		if in.StageID != 0 {
			if err := os.Truncate(v.stages.GetStagePath(change.id.Session, in.StageID), int64(count)); err != nil {
				return err
			}
		}
	case in.Op == protocol.OpCreateTemporary: // an interrupted attempt may have left its file
		if err := v.orphans.Unlink(logged.ID); err != nil {
			return err
		}
	}
	own, err := f.repeatSuccess(change)
	if err != nil || logged == (tree.Alias{}) {
		return err
	}
	f.noted[0] = append(f.noted[0], own)
	return v.store.RetryWithoutQuotas(func() error { return f.notes.add(own) })
}

// settleSyncedFile copies what the primary's kernel chose for a change that is not
// repeatable, or left after one that failed. As there, earlier data is then durable.
func (f *follower) settleSyncedFile(change loggedChange) error {
	logged := change.end.Effects
	file, err := f.volume.tree.OpenFile(change.intent.File, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = file.Stat(); err == nil && file.Attributes.Mode != logged.Mode {
		err = unix.Fchmod(file.FD, logged.Mode&^unix.S_IFMT)
	}
	if err == nil && file.Attributes.ModifyTime != logged.ModifyTime {
		err = f.volume.store.RestoreTimes(file, record.TimeOmitted, logged.ModifyTime)
	}
	return cmp.Or(err, unix.Fsync(file.FD))
}

// finish brings the tree to where a recovery of the primary would.
func (f *follower) finish() error {
	if f.applyErr != nil {
		return f.applyErr
	}
	if err := f.settleUndoRecords(); err != nil {
		return err
	}
	f.finished = nil // only shipped payloads need a rollback, which takes no history
	defer f.refillReserves()
	if len(f.redo.unfinished) > 0 {
		if err := f.lendReserves(); err != nil {
			return err
		}
	}
	if err := f.rollBackAndComplete(); err != nil {
		return err
	}
	marks := f.volume.marks
	for _, m := range marks.List() { // their positions are the other log's
		marks.ReplayRecord(0, &record.Record{Mark: &m})
	}
	return nil
}
