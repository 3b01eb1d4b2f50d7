package volume

import (
	"cmp"
	"context"
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recovery"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// This file connects a replica in each role to its changejournal.Journal.

// openJournal precedes every write to the log and the tree. Without a Watch the journal stays disabled, and each catch-up scans.
func (v *Volume) openJournal() error {
	directoryPath := getDescriptorPath(v.stateLock)
	if v.watch == nil {
		return changejournal.Remove(directoryPath)
	}
	return v.journal.Open(changejournal.Options{Store: v.store, DirectoryPath: directoryPath, Watch: v.watch, MaxSize: v.options.MaxJournalSize, Logger: v.options.Logger})
}

// journalLoggedChanges adds the changes in the log, before recovery applies them.
func (v *Volume) journalLoggedChanges(logged *recovery.Redo) error {
	if !v.journal.HasBaseline() {
		return nil
	}
	v.noteProgress()
	var all treecopy.Changes
	err := logged.VisitChanges(func(in *record.Intent, created protocol.FileID, position wal.Position) {
		v.journal.AddIntent(in, created, position)
		all.AddIntent(in, created)
	})
	for id := range logged.ListUnsyncedFiles() {
		delete(all.Files, id)
	}
	v.journal.ExplainCrash(all.Files)
	return err
}

// journalUnappliedChanges follows a standby's recovery that has failed with cause. After a lack of space, its tree
// differs only in the logged changes, whatever their positions. Any other cause means that the tree is not as expected.
func (v *Volume) journalUnappliedChanges(logged *recovery.Redo, cause error) error {
	if !errors.Is(cause, unix.ENOSPC) {
		v.journal.Discard(cause)
		return nil
	}
	return logged.VisitChanges(func(in *record.Intent, created protocol.FileID, _ wal.Position) {
		v.journal.AddIntent(in, created, changejournal.NoPosition)
	})
}

// noteProgress tells the journal which changes the tree has. The caller holds roleMu, or is loading the replica.
func (v *Volume) noteProgress() {
	switch f := v.follower; {
	case f == nil:
		v.journal.NoteProgress(v.state.History.GetEpochNonce(), v.log.GetDurablePosition())
	case f.IsComplete:
		v.journal.NoteProgress(v.state.History.GetEpochNonce(), f.ConfirmedPosition)
	}
}

func (v *Volume) lockAndNoteProgress() {
	v.roleMu.Lock()
	defer v.roleMu.Unlock()
	if v.lifecycle.Err() == nil { // a standby may have failed inside a batch
		v.noteProgress()
	}
}

// runJournalSaver runs in every role.
func (v *Volume) runJournalSaver() {
	ctx, cancel := v.makeContext(context.Background())
	defer cancel()
	for v.journal.SurveyInBackground(ctx) == nil && v.lifecycle.WaitForSignal(nil, time.After(v.options.SyncInterval)) {
		v.lockAndNoteProgress()
		if err := v.journal.Save(); err != nil {
			_ = v.lifecycle.Fail(err)
		}
	}
}

// makeContext returns a context that also ends when the volume stops.
func (v *Volume) makeContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		v.lifecycle.WaitForSignal(ctx.Done(), nil)
		cancel()
	}()
	return ctx, cancel
}

// GetJournal returns the replica's journal of changes.
func (v *Volume) GetJournal() *changejournal.Journal { return v.journal }

// GetJournal is as for a Volume.
func (s *Standby) GetJournal() *changejournal.Journal { return s.volume.journal }

// ListChanges returns the latest state that both replicas have had, and the primary's changes since.
// The Point is zero if the standby must scan. A ChangeTracker must already be collecting the later changes.
func (v *Volume) ListChanges(ctx context.Context, standby []changejournal.Baseline) (changejournal.Point, [][]byte, error) {
	if err := v.journal.Survey(ctx); err != nil {
		return changejournal.Point{}, nil, err
	}
	v.lockAndNoteProgress()
	point := changejournal.FindCommonPoint(v.journal.ListBaselines(), standby)
	if segments, isComplete := v.journal.ListSegments(point); isComplete {
		return point, segments, nil
	}
	return changejournal.Point{}, nil, nil
}

// ListBaselines completes the journal before a catch-up, and returns the states from which that can continue.
func (s *Standby) ListBaselines(ctx context.Context) ([]changejournal.Baseline, error) {
	v := s.volume
	if !v.journal.HasBaseline() {
		return nil, nil
	}
	if err := s.Settle(); err != nil {
		return nil, err
	}
	v.roleMu.Lock()
	err := v.journalUnfinishedChanges()
	v.roleMu.Unlock()
	ctx, cancel := v.makeContext(ctx)
	defer cancel()
	err = cmp.Or(err, v.journal.Survey(ctx))
	return v.journal.ListBaselines(), err
}

// journalUnfinishedChanges precedes a promotion or a copy. The caller holds roleMu.
func (v *Volume) journalUnfinishedChanges() error {
	if v.follower == nil || !v.journal.HasBaseline() {
		return nil
	}
	v.noteProgress()
	return v.follower.VisitUnfinishedChanges(v.journal.AddIntent)
}
