package volume

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
	"nelmark.example/nelfs/internal/wal"
)

// recover rebuilds the volume's memory from the log, and brings the tree up to
// it. It changes the log only by its final checkpoints, so after a crash it
// starts again from the same records.
func (v *Volume) recover() (err error) {
	r := &redo{volume: v, unfinished: map[requestID]loggedChange{}, directoryTimes: directoryTimes{}}
	if err := v.replayLog(r); errors.Is(err, wal.ErrCorrupt) {
		return fmt.Errorf("state directory %q: %w; %s", v.options.StateDirectory, err, rollbackRemedy)
	} else if err != nil {
		return fmt.Errorf("state directory %q: %w", v.options.StateDirectory, err)
	}
	if len(v.history.epochs) > 0 && v.history.root != v.tree.Root {
		return fmt.Errorf("export directory %q is not the directory that state directory %q belongs to; %s",
			v.options.ExportDirectory, v.options.StateDirectory, rollbackRemedy)
	}
	if err := r.run(); err != nil {
		return fmt.Errorf("recover export directory %q: %w", v.options.ExportDirectory, err)
	}
	v.history.startEpoch(v.tree.Root, v.log.GetDurablePosition())
	// No record has this epoch or what redo found. Both checkpoint files get them,
	// since the log falls back to the older one if the newer is damaged.
	for range 2 {
		if err := v.log.Checkpoint(); err != nil {
			return err
		}
	}
	if err := r.notes.removeAll(); err != nil {
		return err
	}
	sessions := v.sessions.List()
	for _, recovered := range sessions {
		v.holds.AddSession(recovered.ID, true, recovered.HasHadPages.Load())
	}
	v.marks.awaitReplays()
	v.hasReplays.Store(len(v.marks.listAwaited()) > 0)
	v.options.Logger.Info("volume recovered", "epoch", v.GetWitness().Epoch, "sessions", len(sessions),
		"redone_changes", r.redoneCount, "completed_intents", len(r.unfinished))
	return v.step("recovered")
}

func (v *Volume) replayLog(r *redo) (err error) {
	options := v.options.getLogOptions()
	options.Snapshot = v.takeSnapshot
	options.BeforeWrite = v.syncUnloggedFiles
	options.OnFailure = func(err error) { _ = v.fail(err) }
	v.log, err = wal.Open(options, v.restoreSnapshot, func(position wal.Position, data []byte) error {
		next := new(record)
		if err := codec.Decode(bytes.Clone(data), next); err != nil || next.id.slot >= protocol.SlotCount || next.effects != nil && next.outcome == nil {
			return fmt.Errorf("%w: the record at position %d is invalid", wal.ErrCorrupt, position)
		}
		r.addRecord(position, next)
		v.applyRecord(position, next)
		return nil
	})
	return err
}

// applyRecord brings the memory state up to a durable record. Replaying
// a suffix of the log over a snapshot that already reflects part of it ends in
// the same state.
func (v *Volume) applyRecord(position wal.Position, r *record) {
	v.marks.replayRecord(position, r)
	v.applyToSessions(r)
}

// applyToSessions applies a record to the sessions and their locks, live and in recovery.
func (v *Volume) applyToSessions(r *record) {
	owner := v.sessions.Get(r.id.session)
	if r.lock != nil {
		v.fileLocks.Apply(*r.lock)
	}
	switch {
	case r.pageOwner != nil:
		v.pageOwners.apply(*r.pageOwner)
	case r.sessionStart != nil:
		v.sessions.Add(&session.Session{Identity: *r.sessionStart})
	case r.isSessionEnd:
		v.fileLocks.RemoveSession(r.id.session)
		v.sessions.Remove(r.id.session)
	case owner == nil:
	case r.hasPages:
		owner.HasHadPages.Store(true)
	case r.forfeitedEpoch != 0:
		owner.ForfeitedEpoch.Store(r.forfeitedEpoch)
	case r.outcome != nil:
		owner.Record(r.id.slot, r.id.sequence, *r.outcome)
	}
}

// takeSnapshot runs beside calls. It syncs the tree last, so that the tree has
// every change that the snapshot reflects or the log is about to drop.
func (v *Volume) takeSnapshot() ([]byte, error) {
	// Sessions first: a lock or mark whose session is missing then has records to replay.
	state := snapshot{version: formatVersion, history: &v.history, sessions: v.sessions.List()}
	state.locks, state.marks, state.aliases = v.fileLocks.ListLocks(), v.marks.list(), v.tree.Aliases.List()
	state.pageOwners = v.pageOwners.list()
	data := codec.Append(nil, &state)
	if err := v.step("snapshot-taken"); err != nil {
		return nil, err
	}
	// This keeps the marker near the log's end. After a recovery it may also move
	// back, since the positions of lost records are used again.
	if err := v.marker.advance(v.log.GetDurablePosition()); err != nil {
		return nil, err
	}
	return data, v.syncTree()
}

func (v *Volume) restoreSnapshot(data []byte) error {
	if len(data) == 0 { // a new volume
		return nil
	}
	state := snapshot{history: &v.history}
	err := codec.Decode(data, &state)
	if state.version != formatVersion {
		return fmt.Errorf("the state has format version %d, and this nelfs reads version %d; upgrade nelfs", state.version, formatVersion)
	}
	if err != nil || slices.Contains(state.sessions, nil) {
		return fmt.Errorf("%w: the checkpoint is invalid", wal.ErrCorrupt)
	}
	for _, restored := range state.sessions {
		v.sessions.Add(restored)
	}
	for _, held := range state.locks {
		v.fileLocks.Apply(held)
	}
	for _, m := range state.marks {
		v.marks.replayRecord(m.position, &record{mark: &m})
	}
	for _, owner := range state.pageOwners {
		v.pageOwners.apply(owner)
	}
	for _, alias := range state.aliases {
		v.tree.Aliases.Bind(alias)
	}
	return nil
}
