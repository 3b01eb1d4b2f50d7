package changejournal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The journal learns of other processes' changes from fanotify. While the server is down, or if fanotify
// reports such a change or an overflow, there is a gap. A survey closes it: it reads the inode table,
// and adds each inode with a ctime in the gap as unexplained. A catch-up compares the whole of those.

const (
	maxSurveyedCount   = 1_000_000
	segmentSurveyCount = 8192
	// These limit the surveys between two catch-ups, since a foreign writer would cause one after another.
	maxSurveyCount    = 4
	minSurveyInterval = time.Minute
)

// watchState is guarded by Journal.mu.
type watchState struct {
	watchedUntil protocol.Timestamp // the ctime from which changes may be missing
	generation   uint64             // of the Watch, at watchedUntil
	hasGap       bool               // watchedUntil advances only by a survey
	isCopying    bool               // likewise, and only a catch-up starts that survey
	surveyCount  int

	// explained has the files that the first survey omits.
	explained map[protocol.FileID]bool
}

// readCoarseClock returns a time that no later ctime precedes.
func readCoarseClock() protocol.Timestamp {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // fails only for an invalid clock
	return protocol.Timestamp{Seconds: now.Sec, Nanoseconds: uint32(now.Nsec)}
}

func makeTimestamp(t time.Time) protocol.Timestamp {
	return protocol.Timestamp{Seconds: t.Unix(), Nanoseconds: uint32(t.Nanosecond())}
}

// readWatch returns a generation that reflects every foreign change before now.
func (j *Journal) readWatch() (now protocol.Timestamp, generation uint64) {
	now = readCoarseClock()
	return now, j.options.Watch.Refresh()
}

// checkWatch advances watchedUntil, or notes a gap.
func (j *Journal) checkWatch() {
	now, generation := j.readWatch()
	j.mu.Lock()
	defer j.mu.Unlock()
	if generation != j.generation {
		j.hasGap, j.explained = true, nil
	}
	if !j.hasGap && !j.isCopying {
		j.watchedUntil = now
	} else if readCoarseClock().Compare(j.watchedUntil) < 0 {
		j.discardLocked(errors.New("the clock was set back"))
	}
}

// ExplainCrash takes the files that the log, the marks and the undo records name, before recovery sets their ctimes.
// The first survey omits those whose ctime precedes the gap. A later ctime may hide another process's change, whose event the crash has lost.
func (j *Journal) ExplainCrash(files map[protocol.FileID][]treecopy.Range) {
	j.mu.Lock()
	watchedUntil := j.watchedUntil
	j.mu.Unlock()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(backing.MaxParallelFileCount)
	explained := map[protocol.FileID]bool{}
	for id := range files {
		group.Go(func() error {
			attributes, err := j.options.Store.StatIfPresent(id)
			isWatched := attributes.ChangeTime.Compare(watchedUntil) < 0 && attributes.ChangeTime.Nanoseconds != 0 // or it may lack nanoseconds
			if err == nil && attributes.Mode != 0 && isWatched {
				mu.Lock()
				defer mu.Unlock()
				explained[id] = true
			}
			return nil
		})
	}
	_ = group.Wait() // a file with an error stays unexplained
	j.mu.Lock()
	defer j.mu.Unlock()
	j.explained = explained
}

// Survey closes any gap, or discards the journal. No copy may be running. It returns an error only if ctx has ended.
func (j *Journal) Survey(ctx context.Context) error { return j.survey(ctx, true) }

// SurveyInBackground is Survey beside a possible copy. It keeps a gap short: a survey cannot tell the server's own changes from others.
func (j *Journal) SurveyInBackground(ctx context.Context) error {
	j.mu.Lock()
	isMarkOld := j.IsEnabled() && time.Since(j.repairMarkTime) > minSurveyInterval
	if j.mu.Unlock(); isMarkOld { // an online check or a write can change it too
		_ = j.readRepairMark() // an old one costs at most a scan
	}
	return j.survey(ctx, false)
}

func (j *Journal) readRepairMark() error {
	mark, err := j.options.Store.Tree.ReadRepairMark()
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.repairMarkTime = time.Now(); err != nil {
		return fmt.Errorf("find out whether the file system has been repaired: %w", err)
	}
	j.repairMark = mark
	return nil
}

func (j *Journal) survey(ctx context.Context, isForCatchUp bool) error {
	if !j.IsEnabled() {
		return nil
	}
	j.surveyMu.Lock()
	defer j.surveyMu.Unlock()
	j.checkWatch()
	j.mu.Lock()
	isDue := len(j.periods) > 0 && (j.isCopying && isForCatchUp || j.hasGap && !j.isCopying)
	isDue = isDue && (isForCatchUp || time.Since(j.surveyedAt) >= minSurveyInterval)
	if isDue && !isForCatchUp {
		if j.surveyCount++; j.surveyCount > maxSurveyCount {
			j.discardLocked(errors.New("other processes keep changing the export directory or its file system"))
		}
	}
	since, explained, isDue := j.watchedUntil, j.explained, isDue && len(j.periods) > 0
	if j.mu.Unlock(); !isDue {
		return nil
	}

	start := time.Now()
	if !isForCatchUp {
		j.surveyedAt = start
	}
	now, generation := j.readWatch()
	syncErr := j.options.Store.SyncFileSystem()
	files, err := j.options.Store.Tree.ListChangedFiles(ctx, since, maxSurveyedCount)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if err := cmp.Or(syncErr, err); err != nil {
		j.Discard(fmt.Errorf("find the inodes that changed while the tree was not watched: %w", err))
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if generation == j.generation {
		files = slices.DeleteFunc(files, func(id protocol.FileID) bool { return explained[id] })
	}
	for batch := range slices.Chunk(files, segmentSurveyCount) {
		j.recent = append(j.recent, segment{periodNumber: j.periodNumber, end: NoPosition + 1, changes: &treecopy.Changes{Unexplained: batch}})
	}
	j.isLastOpen, j.watchState = false, watchState{watchedUntil: now, generation: generation, isCopying: j.isCopying && !isForCatchUp, surveyCount: j.surveyCount}
	j.options.Logger.Info("read the inode table for changes while the tree was not watched", "changed_inodes", len(files), "duration", time.Since(start))
	return nil
}

// Close follows the replica's last change.
func (j *Journal) Close() error {
	for now := makeTimestamp(time.Now()); j.HasBaseline() && readCoarseClock().Compare(now) <= 0 && makeTimestamp(time.Now()).Compare(now) >= 0; {
		time.Sleep(time.Millisecond) // until watchedUntil can be after the replica's own ctimes
	}
	return j.save(false)
}
