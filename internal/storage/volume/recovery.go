package volume

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recovery"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
)

// recover rebuilds the volume's memory from the log, and brings the tree up to
// it. It changes the log only by its final checkpoints, so after a crash it
// starts again from the same records.
func (v *Volume) recover() (err error) {
	if v.options.AllowUnsafeFileSystem || v.options.IsReadOnly {
		tree.CacheInlineDirectories(v.options.ExportDirectory)
	}
	r := recovery.NewRedo(v.replica)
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
	if !v.state.History.BelongsTo(v.tree.Root) {
		return fmt.Errorf("export directory %q is not the directory that state directory %q belongs to; %s",
			v.options.ExportDirectory, v.options.StateDirectory, history.RollbackRemedy)
	}
	logged := r
	if v.follower != nil {
		logged, err = v.follower.ScanBatches(batches)
	}
	if err == nil {
		logged.Prefetch()
		err = v.journalLoggedChanges(logged)
	}
	if err := errors.Join(err, v.store.RestoreQuotas(), v.store.RestoreProtectionFlags()); err != nil {
		return fmt.Errorf("recover export directory %q: %w", v.options.ExportDirectory, err)
	}
	if v.follower != nil {
		r = v.follower.Redo
		if err = v.follower.Recover(batches); errors.Is(err, recovery.ErrNotRepeated) || errors.Is(err, unix.ENOSPC) {
			v.options.Logger.Error("the standby cannot apply its log, and cannot take over", "error", err,
				"remedy", "none, if its primary is running, from which it will catch up; otherwise repair the cause and restart the server")
			v.follower.ApplyErr = err
			return v.journalUnappliedChanges(logged, err)
		}
	} else if err = r.Run(v.options.keepsExtensions); err == nil {
		v.startEpochAfterRedo(r)
	}
	if err != nil {
		return fmt.Errorf("recover export directory %q: %w", v.options.ExportDirectory, err)
	}
	return r.End()
}

// startEpochAfterRedo ends the last epoch where the log ends. Its writes count as lost from the first that r has cut off.
func (v *Volume) startEpochAfterRedo(r *recovery.Redo) {
	end := v.log.GetDurablePosition()
	lostPosition := end
	if v.storedVersion >= record.PendingOutcomeVersion { // earlier ones reuse change numbers, so a durable write must not be replayed
		lostPosition = min(end, r.FindFirstCutWrite())
	}
	v.state.History.StartEpoch(v.tree.Root, end, lostPosition)
}

// replayLog gives a primary's records to r, and returns a standby's.
func (v *Volume) replayLog(r *recovery.Redo) (batches []recovery.ReceivedBatch, err error) {
	options := v.options.getLogOptions()
	c := &checkpointer{Volume: v}
	options.Snapshot, options.SyncState = c.takeSnapshot, c.syncTree
	options.OnReleaseWait = v.records.RequestRound
	options.Mirror, options.MirrorEarly = v.shipBatch, v.shipEarly
	options.OnFailure = func(err error) { _ = v.lifecycle.Fail(err) }
	v.log, err = wal.Open(options, v.restoreSnapshot, func(position wal.Position, data []byte) error {
		// A record of the other role predates the checkpoint, which reflects it.
		switch next, err := record.Decode(position, bytes.Clone(data)); {
		case err != nil:
			return err
		case next.Shipped != nil:
			batches = append(batches, recovery.ReceivedBatch{ShippedBatch: next.Shipped, Position: position})
		case v.follower == nil:
			r.AddRecord(position, next)
			v.state.ApplyRecord(position, next)
		}
		return nil
	})
	v.records.WAL, v.replica.Log = v.log, v.log
	return batches, err
}
