package volume

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
	"nelmark.example/nelfs/internal/wal"
)

// followerState is what a standby's checkpoint has beyond a primary's.
type followerState struct {
	// isComplete is false from the start of a catch-up to its end. The other fields are then void.
	isComplete bool
	// appliedPosition is in the standby's own log. The tree has everything up to it.
	appliedPosition wal.Position
	// In the primary's log: the end of what was received, and of what the primary had flushed by then.
	receivedPosition, confirmedPosition wal.Position

	unfinished []record // intents, so that they pin no room in the log
	stamps     []directoryStamp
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
		s.stamps[index].directory.Code(c)
		s.stamps[index].modifyTime.Code(c)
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
	// applyErr ended a recovery. The log is kept for the next, unless a catch-up starts first.
	applyErr error
	// noted has the aliases with a note, by the number of snapshots since.
	noted [3][]tree.Alias
}

func newFollower(v *Volume, state *followerState) *follower {
	f := &follower{followerState: *state, redo: newRedo(v)}
	for index := range state.unfinished {
		f.addRecord(0, &state.unfinished[index])
	}
	for _, stamp := range state.stamps {
		f.directoryTimes[stamp.directory] = &directoryTime{modifyTime: stamp.modifyTime}
	}
	return f
}

// prepareSnapshot sets the directories' mtimes, and removes the notes that both checkpoints have.
func (f *follower) prepareSnapshot() (*followerState, error) {
	if f.applyErr != nil {
		return nil, f.applyErr
	}
	if err := f.directoryTimes.restore(f.volume.tree); err != nil {
		return nil, err
	}
	state := f.followerState
	state.unfinished, state.stamps = nil, nil
	kept := directoryTimes{}
	for _, change := range f.listUnfinished() {
		state.unfinished = append(state.unfinished, record{id: change.id, intent: change.intent})
		// Its outcome may have an earlier stamp than one that was applied already.
		for _, id := range [...]protocol.FileID{change.intent.entry.parent, change.intent.source.parent} {
			if latest := f.directoryTimes[id]; latest != nil && kept[id] == nil {
				kept[id], state.stamps = latest, append(state.stamps, directoryStamp{id, latest.modifyTime})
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
	if f.notes, err = readAliasNotes(v.options.StateDirectory, v.marker.path); err != nil {
		return err
	}
	if f.noted[0] = f.notes.list(); !f.isComplete {
		return nil
	}
	if err := v.tree.Sync(); err != nil { // after a kill, what it shows may be in the page cache only
		return err
	}
	if f.survivedPosition, err = v.marker.read(v.log.GetDurablePosition()); err != nil {
		return err
	}
	f.contents = contentTable{}
	for _, batch := range batches {
		if batch.position > f.appliedPosition {
			if err := f.applyBatch(batch); err != nil {
				return err
			}
		}
	}
	return f.restoreSurvivedContents()
}

func (f *follower) restoreSurvivedContents() error {
	contents := f.contents
	f.contents = nil
	return f.volume.restoreContents(contents)
}

// receivedBatch is a part of the primary's log, and its position in the standby's.
type receivedBatch struct {
	*ShippedBatch
	position wal.Position
}

func (f *follower) applyBatch(batch receivedBatch) error {
	position := batch.position // each record gets one of its own inside the batch's
	err := batch.ForEachRecord(func(primaryPosition wal.Position, data []byte) error {
		next, err := decodeRecord(primaryPosition, data)
		if err != nil {
			return err
		}
		position++
		f.finished = f.finished[:0]
		f.addRecord(primaryPosition, next)
		f.volume.applyRecord(primaryPosition, next)
		if next.stagePart != nil {
			f.finished = append(f.finished, loggedChange{id: next.id, end: next})
		}
		if len(f.finished) > 0 {
			if err := f.applyChange(f.finished[0], position); err != nil {
				return fmt.Errorf("apply the change at position %d of the primary's log: %w", primaryPosition, err)
			}
		}
		return nil
	})
	f.appliedPosition, f.receivedPosition, f.confirmedPosition = position, batch.End, batch.ConfirmedPosition
	return err
}

// applyChange takes a change that the tree lacks, has, or has in part if it is the first beyond the marker.
func (f *follower) applyChange(change loggedChange, position wal.Position) (err error) {
	v, in, end := f.volume, change.intent, change.end
	if end.effects != nil {
		if in == nil {
			return errors.New("the outcome has no intent")
		}
		f.directoryTimes.add(in, end, true, false)
	}
	if position <= f.survivedPosition {
		f.noteSurvivedChange(change)
		return nil
	}
	if f.contents != nil {
		if err := f.restoreSurvivedContents(); err != nil {
			return err
		}
	}
	switch {
	case end.stagePart != nil:
		err = v.writeStagePart(change.id.session, end.stagePart, func(write func() error) error { return write() })
	case in == nil:
		err = v.removeOrphan(end.freedOrphan)
	case end.outcome.Errno == 0:
		err = f.repeatIntent(change)
	}
	if err == nil && end.effects != nil && end.effects.isSynced {
		err = f.settleSyncedFile(change)
	}
	if err := cmp.Or(err, v.step("followed")); err != nil {
		return err
	}
	if err := cmp.Or(v.marker.advance(position), v.step("marker-advanced")); err != nil {
		return err
	}
	if in != nil {
		v.removeStage(change.id.session, in.stageID)
	}
	return nil
}

func (f *follower) noteSurvivedChange(change loggedChange) {
	if change.end.stagePart == nil {
		f.restoreAliases(change)
		f.contents.add(change)
	}
}

// repeatIntent applies a success with the primary's results.
func (f *follower) repeatIntent(change loggedChange) error {
	v, in, logged := f.volume, change.intent, change.end.effects.newFile
	switch count := change.end.outcome.Count; {
	case in.op == protocol.OpWrite && count < in.length:
		in.length, in.data = count, in.data[:min(count, uint64(len(in.data)))]
		if in.stageID != 0 {
			if err := os.Truncate(v.getStagePath(change.id.session, in.stageID), int64(count)); err != nil {
				return err
			}
		}
	case in.op == protocol.OpCreateTemporary: // an interrupted attempt may have left its file
		if err := v.orphans.Unlink(logged.ID); err != nil {
			return err
		}
	}
	own, err := f.repeatSuccess(change)
	if err != nil || logged == (tree.Alias{}) {
		return err
	}
	f.noted[0] = append(f.noted[0], own)
	return f.notes.add(own)
}

// settleSyncedFile copies what the primary's kernel chose for a change that is not
// repeatable, or left after one that failed. As there, earlier data is then durable.
func (f *follower) settleSyncedFile(change loggedChange) error {
	logged := change.end.effects
	file, err := f.volume.tree.OpenFile(change.intent.file, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	if err = file.Stat(); err == nil && file.Attributes.Mode != logged.mode {
		err = unix.Fchmod(file.FD, logged.mode&^unix.S_IFMT)
	}
	if err == nil && file.Attributes.ModifyTime != logged.modifyTime {
		err = file.SetTimes(timeOmitted, logged.modifyTime)
	}
	return cmp.Or(err, unix.Fsync(file.FD))
}

// finish brings the tree to where a recovery of the primary would.
func (f *follower) finish() error {
	if f.applyErr != nil {
		return f.applyErr
	}
	if err := f.completeAllUnfinished(); err != nil {
		return err
	}
	marks := &f.volume.marks
	for _, file := range slices.Collect(maps.Keys(marks.files)) { // their positions are the other log's
		m := marks.files[file]
		marks.replayRecord(0, &record{mark: &m})
	}
	return nil
}
