package volume

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
)

// recover rebuilds the volume's memory from the log, and brings the tree up to
// it. It changes the log only by its final checkpoints, so after a crash it
// starts again from the same records.
func (v *Volume) recover() (err error) {
	if v.options.AllowUnsafeFileSystem {
		tree.CacheInlineDirectories(v.options.ExportDirectory)
	}
	r := newRedo(v)
	var opening errgroup.Group
	opening.Go(v.openOrphans) // listing 100,000 takes as long as the replay
	batches, err := v.replayLog(r)
	if err := opening.Wait(); err != nil {
		return err
	}
	if errors.Is(err, wal.ErrCorrupt) {
		return fmt.Errorf("state directory %q: %w; %s", v.options.StateDirectory, err, history.RollbackRemedy)
	} else if err != nil {
		return fmt.Errorf("state directory %q: %w", v.options.StateDirectory, err)
	}
	if !v.history.BelongsTo(v.tree.Root) {
		return fmt.Errorf("export directory %q is not the directory that state directory %q belongs to; %s",
			v.options.ExportDirectory, v.options.StateDirectory, history.RollbackRemedy)
	}
	if err := errors.Join(v.store.RestoreQuotas(), v.store.RestoreProtectionFlags()); err != nil {
		return fmt.Errorf("recover export directory %q: %w", v.options.ExportDirectory, err)
	}
	if v.follower != nil {
		r = v.follower.redo
		if err = v.follower.recover(batches); errors.Is(err, errNotRepeated) || errors.Is(err, unix.ENOSPC) {
			v.options.Logger.Error("the standby cannot apply its log, and cannot take over", "error", err,
				"remedy", "none, if its primary is running, from which it will catch up; otherwise repair the cause and restart the server")
			v.follower.applyErr = err
			return nil
		}
	} else if err = r.run(); err == nil {
		v.history.StartEpoch(v.tree.Root, v.log.GetDurablePosition())
	}
	if err != nil {
		return fmt.Errorf("recover export directory %q: %w", v.options.ExportDirectory, err)
	}
	return r.endRecovery()
}

// endRecovery saves a new epoch and what redo found, which no record has. Both
// checkpoint files get them, since the log falls back to the older one if the newer is damaged.
func (r *redo) endRecovery() error {
	v := r.volume
	for range 2 {
		if err := v.log.Checkpoint(); err != nil {
			return err
		}
	}
	if err := r.notes.remove(r.notes.list()); err != nil {
		return err
	}
	v.options.Logger.Info("volume recovered", "sessions", len(v.sessions.List()), "redone_changes", r.redoneCount, "unfinished_intents", len(r.unfinished))
	return v.lifecycle.RunFailpoint("recovered")
}

// replayLog gives a primary's records to r, and returns a standby's.
func (v *Volume) replayLog(r *redo) (batches []receivedBatch, err error) {
	options := v.options.getLogOptions()
	options.Snapshot = v.takeSnapshot
	options.BeforeWrite = v.syncUnloggedFiles
	options.Mirror = v.shipBatch
	options.OnFailure = func(err error) { _ = v.lifecycle.Fail(err) }
	v.log, err = wal.Open(options, v.restoreSnapshot, func(position wal.Position, data []byte) error {
		// A record of the other role predates the checkpoint, which reflects it.
		switch next, err := record.Decode(position, bytes.Clone(data)); {
		case err != nil:
			return err
		case next.Shipped != nil:
			batches = append(batches, receivedBatch{next.Shipped, position})
		case v.follower == nil:
			r.addRecord(position, next)
			v.applyRecord(position, next)
		}
		return nil
	})
	v.records.WAL = v.log
	return batches, err
}

// applyRecord brings the memory state up to a durable record. Replaying
// a suffix of the log over a snapshot that already reflects part of it ends in
// the same state.
func (v *Volume) applyRecord(position wal.Position, r *record.Record) {
	v.marks.ReplayRecord(position, r)
	v.applyToSessions(r)
}

// applyToSessions applies a record to the sessions and their locks, live and in recovery.
func (v *Volume) applyToSessions(r *record.Record) {
	owner := v.sessions.Get(r.ID.Session)
	if r.Lock != nil {
		v.applyLock(*r.Lock)
	}
	switch {
	case r.PageOwner != nil:
		v.coherenceTables.ApplyPageOwner(*r.PageOwner)
	case r.SessionStart != nil:
		v.sessions.Add(&session.Session{Identity: *r.SessionStart})
	case r.IsSessionEnd:
		v.fileLocks.RemoveSession(r.ID.Session)
		v.sessions.Remove(r.ID.Session)
	case owner == nil:
	case r.HasPages:
		owner.HasHadPages.Store(true)
	case r.ForfeitedEpoch != 0:
		owner.ForfeitedEpoch.Store(r.ForfeitedEpoch)
	case r.Outcome != nil:
		owner.Record(r.ID.Slot, r.ID.Sequence, *r.Outcome)
		v.coherenceTables.ApplyOutcome(owner.ID, r.Outcome)
	}
}

// applyLock applies the lock of a record or a snapshot.
func (v *Volume) applyLock(held filelock.Held) {
	if !v.coherenceTables.ApplyLock(held) {
		v.fileLocks.Apply(held)
	}
}
