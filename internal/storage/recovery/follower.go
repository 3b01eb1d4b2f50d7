package recovery

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FollowerState is what a standby's checkpoint has beyond a primary's.
type FollowerState struct {
	// IsComplete is false from the start of a catch-up to its end. The other fields are then void.
	IsComplete bool
	// AppliedPosition is in the standby's own log. The tree has everything up to it.
	AppliedPosition wal.Position
	// In the primary's log: the end of what was received, and of what the primary had flushed by then.
	ReceivedPosition, ConfirmedPosition wal.Position

	unfinished []record.Record // intents, so that they pin no room in the log
	stamps     []record.DirectoryStamp
}

// Code implements codec.Message.
func (s *FollowerState) Code(c *codec.Codec) {
	c.Bool(&s.IsComplete)
	for _, field := range [...]*uint64{&s.AppliedPosition, &s.ReceivedPosition, &s.ConfirmedPosition} {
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

// Follower applies a primary's log to a standby's tree: each change once it has the outcome, alone or in a changeGroup,
// advancing the marker after each. That is redo without end, so a crash is handled in the same way. Its user must serialize all uses.
//
// Invariant: before the tree has a change, the standby's log durably has its outcome, or an intent from
// which Finish repeats it exactly. As on a primary, the marker may thus be beyond the end of the log.
type Follower struct {
	FollowerState
	*Redo
	// During recovery: the tree has the metadata up to survivedPosition, and
	// contents is the data that those changes wrote.
	survivedPosition wal.Position
	contents         contentTable
	syncedAhead      []protocol.FileID // see findSyncedAhead
	inPlace          map[largewrite.StageKey]*largewrite.UndoRecord
	// ApplyErr ended a recovery. The log is kept for the next, unless a catch-up starts first.
	ApplyErr error
	// noted has the aliases with a note, by the number of snapshots since.
	noted   [3][]tree.Alias
	notedMu spin.Mutex  // guards noted among the changes of a group
	group   changeGroup // empty between calls
	// onApplied, unless it is nil, gets the position in the primary's log up to which the tree has the records.
	onApplied func(wal.Position)
	// onChange, unless it is nil, gets each change before it is applied.
	onChange ChangeVisitor
	// undoTasks wait for TakeUndoTasks.
	undoTasks     []UndoTask
	UndoTaskAdded chan struct{}
}

// NewFollower returns the follower of replica that continues from state.
func NewFollower(replica *Replica, state *FollowerState) *Follower {
	f := &Follower{FollowerState: *state, Redo: NewRedo(replica), inPlace: map[largewrite.StageKey]*largewrite.UndoRecord{}, UndoTaskAdded: make(chan struct{}, 1)}
	for index := range state.unfinished {
		f.AddRecord(0, &state.unfinished[index])
	}
	for _, stamp := range state.stamps {
		f.directoryTimes[stamp.Directory] = &directoryTime{modifyTime: stamp.ModifyTime}
	}
	return f
}

// Start prepares a follower that no recovery has made. onApplied gets later records' positions
// in the primary's log, and onChange each change.
func (f *Follower) Start(onApplied func(wal.Position), onChange ChangeVisitor) (err error) {
	replica := f.replica
	f.onApplied, f.onChange = onApplied, onChange
	if f.notes, err = readAliasNotes(replica.StateDirectory, replica.Marker.Path); err != nil {
		return err
	}
	f.noted[0] = f.notes.list()
	return replica.Marker.Advance(replica.Log.GetDurablePosition())
}

// RestoreDirectoryTimes gives the directories the mtimes of the applied changes.
func (f *Follower) RestoreDirectoryTimes() error { return f.directoryTimes.restore(f.replica) }

// PrepareSnapshot sets the directories' mtimes. removeNotes removes the notes that both checkpoints have, and may run beside other uses of f.
func (f *Follower) PrepareSnapshot() (_ *FollowerState, removeNotes func() error, _ error) {
	if f.ApplyErr != nil {
		return nil, nil, f.ApplyErr
	}
	if err := f.directoryTimes.restore(f.replica); err != nil {
		return nil, nil, err
	}
	state := f.FollowerState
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
	notes, obsolete := f.notes, f.noted[2]
	f.directoryTimes, f.noted = kept, [3][]tree.Alias{nil, f.noted[0], f.noted[1]}
	return &state, func() error { return notes.remove(obsolete) }, nil
}

// Recover applies the batches in the standby's own log.
func (f *Follower) Recover(batches []ReceivedBatch) (err error) {
	replica := f.replica
	if f.notes, err = readAliasNotes(replica.StateDirectory, replica.Marker.Path); err != nil {
		return err
	}
	defer replica.Stages.AllocateUndoReserve()
	if f.noted[0] = f.notes.list(); !f.IsComplete {
		return nil
	}
	if err := replica.SyncFileSystem(); err != nil { // after a kill, what it shows may be in the page cache only
		return err
	}
	if f.survivedPosition, err = replica.Marker.Read(replica.Log.GetDurablePosition()); err != nil {
		return err
	}
	if err := f.loadUndoRecords(); err != nil {
		return err
	}
	batches = slices.DeleteFunc(batches, func(batch ReceivedBatch) bool { return batch.Position <= f.AppliedPosition })
	if f.syncedAhead, err = f.findSyncedAhead(batches); err != nil {
		return err
	}
	f.contents = contentTable{}
	for _, batch := range batches {
		if err := f.ApplyBatches([]ReceivedBatch{batch}); err != nil {
			return err
		}
	}
	return f.restoreSurvivedContents()
}

func (f *Follower) restoreSurvivedContents() error {
	contents := f.contents
	for _, file := range f.syncedAhead {
		delete(contents, file)
	}
	f.contents, f.syncedAhead = nil, nil
	return f.replica.restoreContents(contents)
}

// ApplyBatches applies the records of one or more batches, which are appended to the standby's log. It flushes that log if a change needs it.
func (f *Follower) ApplyBatches(batches []ReceivedBatch) (err error) {
	for _, batch := range batches {
		f.AppliedPosition = batch.Position
		err = batch.visitRecords(func(position, primaryPosition wal.Position, next *record.Record) error {
			return f.applyRecord(batch, position, primaryPosition, next)
		})
		if f.ReceivedPosition = batch.End; err != nil {
			break
		}
	}
	if err == nil {
		err = f.applyGroup()
	}
	if err != nil { // with the outcome, the next start repeats the failure, and so knows that this replica cannot take over
		_ = f.replica.Log.Flush(math.MaxUint64) // its failure is reported by the log
		return err
	}
	f.ConfirmedPosition = batches[len(batches)-1].ConfirmedPosition // only now does the tree have all that precedes it
	return nil
}

// applyRecord applies next, or adds its change to the group.
func (f *Follower) applyRecord(batch ReceivedBatch, position, primaryPosition wal.Position, next *record.Record) error {
	f.AppliedPosition = position
	f.finished = f.finished[:0]
	hasDurableIntent := f.Redo.unfinished[next.ID].position < batch.ConfirmedPosition
	f.AddRecord(primaryPosition, next)
	f.replica.ApplyRecord(primaryPosition, next)
	if next.StagePart != nil {
		f.finished = append(f.finished, loggedChange{id: next.ID, end: next, position: primaryPosition})
	}
	if len(f.finished) > 0 {
		if !hasDurableIntent || !f.finished[0].followsFromIntent() {
			if err := f.replica.Log.Flush(batch.Position); err != nil {
				return err
			}
		}
		if f.onChange != nil {
			f.onChange.visitChange(&f.finished[0])
		}
		if err := f.scheduleChange(f.finished[0], position); err != nil {
			return err
		}
	}
	f.group.endPosition = primaryPosition
	if len(f.group.changes) == 0 {
		f.reportApplied()
	}
	return nil
}

// scheduleChange applies change, which is at position in the standby's log, or adds it to the group.
func (f *Follower) scheduleChange(change loggedChange, position wal.Position) error {
	isGrouped := f.onApplied != nil && mayRunInParallel(&change) // a recovery applies one change at a time
	if !isGrouped || !f.group.accepts(&change) {
		if err := f.applyGroup(); err != nil {
			return err
		}
	}
	if change.end.Effects != nil {
		if change.intent == nil {
			return f.describeApplyError(change, errors.New("the outcome has no intent"))
		}
		f.directoryTimes.add(change.intent, change.end, true, false)
	}
	if isGrouped {
		f.group.addChange(change, position)
		return nil
	}
	return f.describeApplyError(change, f.applyChange(change, position))
}

// applyGroup applies and empties the group.
func (f *Follower) applyGroup() error {
	if len(f.group.changes) == 0 {
		return nil
	}
	err := f.group.runInParallel(func(change loggedChange) error { return f.describeApplyError(change, f.changeTree(change)) })
	if f.group.clear(); err == nil {
		err = f.advanceMarker(f.group.markerPosition)
	}
	if err == nil {
		f.reportApplied()
	}
	return err
}

func (f *Follower) reportApplied() {
	if f.onApplied != nil {
		f.onApplied(f.group.endPosition)
	}
}

// describeApplyError returns nil if err is nil.
func (f *Follower) describeApplyError(change loggedChange, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("apply the change at position %d of the primary's log: %w", change.position, f.replica.describeChange(change.intent, err))
}

// followsFromIntent reports whether completing the intent alone has the same effect as the finished change.
func (c *loggedChange) followsFromIntent() bool {
	return c.intent != nil && c.intent.IsCompletedBy(c.end.Outcome) && !c.end.Effects.IsSynced && !c.intent.NeedsOutcome()
}

// applyChange brings the tree up to a change that the tree lacks, has, or has in part if no change beyond the marker conflicts with it.
func (f *Follower) applyChange(change loggedChange, position wal.Position) error {
	if position <= f.survivedPosition {
		return f.noteSurvivedChange(change)
	}
	if f.contents != nil {
		if err := f.restoreSurvivedContents(); err != nil {
			return err
		}
	}
	if err := f.changeTree(change); err != nil {
		return err
	}
	if err := f.advanceMarker(position); err != nil {
		return err
	}
	if change.intent != nil {
		f.replica.Stages.RemoveStage(change.id.Session, change.intent.StageID)
	}
	return f.endInPlaceWrite(change)
}

// changeTree makes the system calls of change. For the changes of one group, it runs concurrently.
func (f *Follower) changeTree(change loggedChange) (err error) {
	in, end := change.intent, change.end
	switch {
	case end.StagePart != nil:
		err = f.applyPart(end, change.position)
	case in == nil:
		err = f.replica.RemoveOrphan(end.FreedOrphan)
	case change.isUnloggedSuccess():
		err = f.applyUnloggedWrite(in)
	case end.Outcome.Errno == 0:
		err = f.repeatIntent(change)
	}
	if err == nil && end.Effects != nil && end.Effects.IsSynced && !change.isUnloggedSuccess() {
		err = f.settleSyncedFile(change)
	}
	return cmp.Or(err, f.replica.Lifecycle.RunFailpoint("followed"))
}

func (f *Follower) advanceMarker(position wal.Position) error {
	return cmp.Or(f.replica.Marker.Advance(position), f.replica.Lifecycle.RunFailpoint("marker-advanced"))
}

func (f *Follower) noteSurvivedChange(change loggedChange) error {
	if change.end.StagePart != nil {
		return f.noteSurvivedPart(change.end)
	}
	f.restoreAliases(change)
	f.contents.add(change)
	return f.endInPlaceWrite(change)
}

// repeatIntent applies a success with the primary's results.
func (f *Follower) repeatIntent(change loggedChange) error {
	replica, in, logged := f.replica, change.intent, change.end.Effects.NewFile
	switch count := change.end.Outcome.Count; {
	case in.Op == protocol.OpWrite && count < in.Length:
		in.Length, in.Data = count, in.Data[:min(count, uint64(len(in.Data)))]
		if in.StageID != 0 {
			if err := os.Truncate(replica.Stages.GetStagePath(change.id.Session, in.StageID), int64(count)); err != nil {
				return err
			}
		}
	case in.Op == protocol.OpCreateTemporary: // an interrupted attempt may have left its file
		if err := replica.Orphans.Unlink(logged.ID); err != nil {
			return err
		}
	}
	own, err := f.repeatSuccess(change)
	if err != nil || logged == (tree.Alias{}) {
		return err
	}
	f.notedMu.Lock()
	f.noted[0] = append(f.noted[0], own)
	f.notedMu.Unlock()
	return replica.RetryWithoutQuotas(func() error { return f.notes.add(own) })
}

// settleSyncedFile copies what the primary's kernel chose for a change that is not
// repeatable, or left after one that failed. As there, earlier data is then durable.
func (f *Follower) settleSyncedFile(change loggedChange) error {
	logged := change.end.Effects
	file, err := f.replica.Tree.OpenFile(change.intent.File, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = file.Stat(); err == nil && file.Attributes.Mode != logged.Mode {
		err = unix.Fchmod(file.FD, logged.Mode&^unix.S_IFMT)
	}
	if err == nil && file.Attributes.ModifyTime != logged.ModifyTime {
		err = f.replica.RestoreTimes(file, record.TimeOmitted, logged.ModifyTime)
	}
	return cmp.Or(err, unix.Fsync(file.FD))
}

// Finish brings the tree to where a recovery of the primary would.
func (f *Follower) Finish() error {
	if f.ApplyErr != nil {
		return f.ApplyErr
	}
	if err := f.replica.Log.Flush(math.MaxUint64); err != nil { // the last part may have intents that are not durable
		return err
	}
	if err := f.settleUndoRecords(); err != nil {
		return err
	}
	f.finished = nil // only shipped payloads need a rollback, which takes no history
	defer f.refillReserves()
	if len(f.Redo.unfinished) > 0 {
		if err := f.lendReserves(); err != nil {
			return err
		}
	}
	if err := f.rollBackAndComplete(); err != nil {
		return err
	}
	marks := f.replica.Marks
	for _, m := range marks.List() { // their positions are the other log's
		marks.ReplayRecord(0, &record.Record{Mark: &m})
	}
	return nil
}

func (c *loggedChange) isUnloggedSuccess() bool {
	return c.intent != nil && c.intent.IsUnlogged() && c.intent.IsCompletedBy(c.end.Outcome)
}

// findSyncedAhead returns the files with an unlogged write beyond the marker. Each was
// synced with that payload, which restoring its content as of the marker would cut off.
func (f *Follower) findSyncedAhead(batches []ReceivedBatch) (files []protocol.FileID, _ error) {
	scan := NewRedo(f.replica)
	maps.Copy(scan.unfinished, f.Redo.unfinished)
	for _, batch := range batches {
		err := batch.visitRecords(func(ownPosition, primaryPosition wal.Position, next *record.Record) error {
			scan.finished = scan.finished[:0]
			scan.AddRecord(primaryPosition, next)
			if ownPosition > f.survivedPosition && len(scan.finished) > 0 && scan.finished[0].isUnloggedSuccess() {
				files = append(files, scan.finished[0].intent.File)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}

// applyUnloggedWrite sets the mtime, which is all that the file lacks.
func (f *Follower) applyUnloggedWrite(in *record.Intent) error {
	file, err := f.replica.Tree.OpenFile(in.File, unix.O_PATH)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.SetTimes(record.TimeOmitted, in.Time)
}
