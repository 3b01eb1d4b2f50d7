package volume

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
	"nelmark.example/nelfs/internal/wal"
)

type loggedIntent struct {
	record   *record
	position wal.Position
}

// recover rebuilds the volume's memory from the log, and completes the intents
// that have no outcome. It changes the log only by its final checkpoints, so
// after a crash it starts again from the same records.
func (v *Volume) recover() (err error) {
	unfinished := map[requestID]loggedIntent{}
	logOptions := v.options.getLogOptions()
	logOptions.Snapshot = v.takeSnapshot
	logOptions.OnFailure = func(err error) { _ = v.fail(err) }
	v.log, err = wal.Open(logOptions, v.restoreSnapshot, func(position wal.Position, data []byte) error {
		r := new(record)
		if err := codec.Decode(bytes.Clone(data), r); err != nil || r.id.slot >= protocol.SlotCount {
			return fmt.Errorf("%w: the record at position %d is invalid", wal.ErrCorrupt, position)
		}
		if r.intent != nil {
			unfinished[r.id] = loggedIntent{r, position}
		} else {
			delete(unfinished, r.id)
			v.applyRecord(r)
		}
		return nil
	})
	if errors.Is(err, wal.ErrCorrupt) {
		return fmt.Errorf("state directory %q: %w; %s", v.options.StateDirectory, err, rollbackRemedy)
	} else if err != nil {
		return fmt.Errorf("state directory %q: %w", v.options.StateDirectory, err)
	}
	if len(v.history.epochs) > 0 && v.history.root != v.tree.Root {
		return fmt.Errorf("export directory %q is not the directory that state directory %q belongs to; %s",
			v.options.ExportDirectory, v.options.StateDirectory, rollbackRemedy)
	}

	// They held compatible locks at the crash, so any order is a valid one.
	for _, logged := range slices.SortedFunc(maps.Values(unfinished), func(a, b loggedIntent) int { return cmp.Compare(a.position, b.position) }) {
		var locks []keylock.Request
		result, err := v.applyIntent(logged.record.id, logged.record.intent, &locks, true)
		v.keys.Unlock(locks...)
		if err != nil {
			return fmt.Errorf("complete the %v at log position %d: %w", logged.record.intent.op, logged.position, err)
		}
		v.applyRecord(&record{id: logged.record.id, outcome: &result})
	}
	v.history.startEpoch(v.tree.Root, v.log.GetDurablePosition())
	// No record has these outcomes or this epoch. Both checkpoint files get them,
	// since the log falls back to the older one if the newer is damaged.
	for range 2 {
		if err := v.log.Checkpoint(); err != nil {
			return err
		}
	}
	sessions := v.sessions.List()
	for _, recovered := range sessions {
		v.holds.AddSession(recovered.ID, true, recovered.HasHadPages.Load())
	}
	v.options.Logger.Info("volume recovered", "epoch", v.GetWitness().Epoch, "sessions", len(sessions), "completed_intents", len(unfinished))
	return v.step("recovered")
}

// applyRecord brings the memory state up to a record other than an intent, for
// live calls and replay alike. Replaying a suffix of the log over a snapshot
// that already reflects part of it ends in the same state.
func (v *Volume) applyRecord(r *record) {
	switch {
	case r.sessionStart != nil:
		v.sessions.Add(&session.Session{Identity: *r.sessionStart})
	case r.isSessionEnd:
		v.fileLocks.RemoveSession(r.id.session)
		v.sessions.Remove(r.id.session)
	case r.hasPages:
		if owner := v.sessions.Get(r.id.session); owner != nil {
			owner.HasHadPages.Store(true)
		}
	default:
		if r.lock != nil {
			v.fileLocks.Apply(*r.lock)
		}
		if owner := v.sessions.Get(r.id.session); owner != nil && r.outcome != nil {
			owner.Record(r.id.slot, r.id.sequence, *r.outcome)
		}
	}
}

// commitRecord makes a record that has no effect on the tree durable, and applies it.
func (v *Volume) commitRecord(r *record) error {
	data := codec.Append(nil, r)
	reservation, err := v.log.Reserve(len(data), 1)
	if err != nil {
		return v.fail(err)
	}
	if err := v.log.Flush(reservation.Append(data)); err != nil {
		return v.fail(err)
	}
	v.applyRecord(r)
	reservation.Release()
	return nil
}

// takeSnapshot runs beside calls. It needs no sync of the tree, because every
// mutation has synced its own inodes before its outcome.
func (v *Volume) takeSnapshot() ([]byte, error) {
	// Sessions first: a lock whose session is missing then has records to replay.
	state := snapshot{version: formatVersion, history: &v.history, sessions: v.sessions.List()}
	state.locks = v.fileLocks.ListLocks()
	return codec.Append(nil, &state), v.step("snapshot-taken")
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
	return nil
}
