package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	maxNamesPerBatch = 1024
	// entryCost is what one file counts against the rate limit, beside its data.
	entryCost = 1024
	// maxRetryCount is how often the last round repeats a name that waits for a change to another.
	maxRetryCount = 3
)

// Options configure a Copier.
type Options struct {
	Source Source
	// DetachedPath is a directory on the tree's mount, for files that have lost
	// their name here, and may yet turn up under another.
	DetachedPath   string
	BytesPerSecond int64
	// Differences, unless it is nil, includes all that differs between the trees, and replaces the scan.
	Differences *Changes
	// The trees were equal but for the files that have changed since these times,
	// each by its own machine's clock. They are zero if that is not known.
	SourceTime, OwnTime protocol.Timestamp
	Progress            *Progress
	OnStep              func(step string) error
	// RetryWithoutQuotas runs action, and again if a quota refuses it: a user may be above a limit in the source.
	RetryWithoutQuotas func(action func() error) error
}

// Progress counts the files that were visited, and the bytes that were found equal or copied.
type Progress struct{ FileCount, ByteCount atomic.Uint64 }

// Copier makes a tree equal to a source, in rounds. Nothing else may use that tree.
//
// Invariant: between rounds, each name, attribute and block in a directory that
// has been visited is equal to the source's, is in a queue, or has changed since
// the round began. So one round on a source that stands still completes the copy.
// With Options.Differences, every file that the tree has counts as visited.
type Copier struct {
	Options
	tree          *Tree
	isIncremental bool
	// The scan is limited in rate. Changes are not, or they could outrun the copy.
	scan, changes queue
	sweep         queue   // see reviewShortage; nothing else runs until it is empty
	backlog       Changes // changes that wait, merged, until the earlier ones have left their queue
	// These are sums of Changes.Count: of those that have left the queue, that are in it, and in backlog.
	copiedCount, copyingCount, backlogCount int
	fileLocks                               keylock.Table // held from the read of a file to the end of its update
	protections                             sync.Map      // by file ID: the Protection to set at the round's end
	projects                                projectSurvey
	dropped                                 sync.Map // the IDs of large files; see dropCachedData

	mu             sync.Mutex                             // guards the names in the tree, and these fields
	directoryTimes map[protocol.FileID]protocol.Timestamp // the source's mtimes of the visited directories
	touched        map[protocol.FileID]bool               // directories whose mtime may differ from that
	compared       map[protocol.FileID]bool               // large files that a second visit can skip
	postponed      Changes                                // for the next round
	shortage       error                                  // the lack of space for which this round has postponed something
	shortageCount  int                                    // of consecutive rounds with a shortage

	lastRoundFailures map[entryKey]int // see mayRetry; nil outside RunLastRound
}

type entryKey struct {
	directory protocol.FileID
	name      string
	file      protocol.FileID
}

// NewCopier starts a copy into t, whose root has the source's root ID. t must be synced.
func NewCopier(t *Tree, options Options) (*Copier, error) {
	c := &Copier{
		Options: options, tree: t, projects: projectSurvey{tree: t}, directoryTimes: map[protocol.FileID]protocol.Timestamp{},
		touched: map[protocol.FileID]bool{}, compared: map[protocol.FileID]bool{},
	}
	c.scan.limiter, c.changes.limiter = rate.NewLimiter(rate.Limit(options.BytesPerSecond), maxReadSize), rate.NewLimiter(rate.Inf, 0)
	c.directoryTimes[OrphanDirectory] = protocol.Timestamp{}
	c.pushScan(&c.scan, OrphanDirectory) // always, since an orphan is freed before that is logged
	if c.isIncremental = options.Differences != nil; c.isIncremental {
		c.pushChanges(&c.scan, options.Differences)
		c.Differences = nil
	} else {
		t.Aliases.PrefetchIndex()
		c.directoryTimes[t.Root] = protocol.Timestamp{}
		c.pushScan(&c.scan, t.Root)
		c.pushUpdate(&c.scan, t.Root, Range{})
	}
	if err := c.createDetachedDirectory(); !c.noteShortage(err) {
		return c, err
	}
	c.shortageCount = sweepInterval - 1
	return c, c.reviewShortage()
}

// RunRound reads changes again, and continues the scan. The source must have
// taken changes after the previous round ended.
func (c *Copier) RunRound(ctx context.Context, changes *Changes) error {
	c.backlog.Merge(changes)
	c.backlogCount += changes.Count
	if err := c.sweep.run(ctx); err != nil || len(c.sweep.tasks) > 0 {
		return err
	}
	if err := c.createDetachedDirectory(); err != nil { // NewCopier may have found no space
		return err
	}
	c.backlog.Merge(&c.postponed)
	c.postponed = Changes{}
	if err := c.copyChanges(ctx); err != nil {
		return err
	}
	if len(c.changes.tasks) == 0 {
		c.pushChanges(&c.changes, &c.backlog)
		c.backlog, c.copyingCount, c.backlogCount = Changes{}, c.backlogCount, 0
		if err := c.copyChanges(ctx); err != nil {
			return err
		}
	}
	if err := c.scan.run(ctx); err != nil {
		return err
	}
	if err := c.removeDetached(false); err != nil && !c.noteShortage(err) {
		return err
	}
	return cmp.Or(c.restoreDirectoryTimes(), c.restoreProtections(), c.reviewShortage(), c.OnStep("round-copied"))
}

func (c *Copier) copyChanges(ctx context.Context) error {
	err := c.changes.run(ctx)
	if len(c.changes.tasks) == 0 {
		c.copiedCount, c.copyingCount = c.copiedCount+c.copyingCount, 0
	}
	return err
}

// CountChanges returns the sums of Changes.Count that the rounds have copied, and that they have begun to copy.
func (c *Copier) CountChanges() (copiedCount, copyingCount int) { return c.copiedCount, c.copyingCount }

// pushChanges schedules the names last. An update of a file that is still absent then costs nothing, and its creation copies it whole.
func (c *Copier) pushChanges(q *queue, changes *Changes) {
	for directory, names := range changes.Names {
		c.pushNames(q, directory, names)
	}
	slices.SortFunc(changes.Unexplained, func(a, b protocol.FileID) int {
		return cmp.Or(cmp.Compare(a.Inode, b.Inode), cmp.Compare(a.Generation, b.Generation))
	})
	for batch := range slices.Chunk(slices.Compact(changes.Unexplained), maxNamesPerBatch) {
		c.pushUnexplained(q, batch)
	}
	for file, ranges := range changes.Files {
		for _, data := range ranges {
			c.pushUpdate(q, file, data)
		}
	}
	for file, ranges := range changes.Allocations {
		for _, allocated := range ranges {
			c.pushAllocation(q, file, allocated)
		}
	}
}

// pushUnexplained compares the whole of each file, and all names in each directory. It touches only
// those that both replicas have, since any other may be outside the tree.
func (c *Copier) pushUnexplained(q *queue, files []protocol.FileID) {
	q.push(func(_ context.Context, q *queue) error {
		var isLive []bool
		err := c.Source.FindLive(files, &isLive)
		for index, id := range files {
			if index < len(isLive) && isLive[index] {
				c.pushScan(q, id)
				c.pushUpdate(q, id, Range{End: EndOfFile})
			}
		}
		return err
	})
}

// isVisitedLocked reports whether changes to a directory are copied. If not, its scan is still to come, or it is gone.
func (c *Copier) isVisitedLocked(directory protocol.FileID) bool {
	_, isVisited := c.directoryTimes[directory]
	return isVisited || c.isIncremental
}

// IsScanning reports whether some of the tree has not been visited yet, or has found no space.
func (c *Copier) IsScanning() bool { return len(c.scan.tasks) > 0 || c.shortageCount > 0 }

// IsBehind reports whether the last round lacked the time for some of its changes.
func (c *Copier) IsBehind() bool {
	return len(c.sweep.tasks) == 0 && (len(c.changes.tasks) > 0 || !c.backlog.IsEmpty())
}

// RunLastRound completes the copy, if the source has stood still from the taking
// of changes to its end. Otherwise, more rounds may follow.
func (c *Copier) RunLastRound(ctx context.Context, changes *Changes) error {
	c.lastRoundFailures = map[entryKey]int{}
	defer func() { c.lastRoundFailures = nil }()
	// Each round places at least the postponed directory that is nearest to the root.
	for isDone := false; !isDone; changes = new(Changes) {
		if err := c.RunRound(ctx, changes); err != nil {
			return err
		}
		isDone = !c.IsScanning() && !c.IsBehind() && c.postponed.IsEmpty()
	}
	return nil
}

// Finish follows the last round. It removes the files that have no name.
func (c *Copier) Finish() error { return cmp.Or(c.removeDetached(true), c.restoreProtections()) }

func (c *Copier) restoreDirectoryTimes() error {
	for id := range c.touched {
		modifyTime, isVisited := c.directoryTimes[id]
		if delete(c.touched, id); !isVisited || id == OrphanDirectory {
			continue
		}
		directory, err := c.tree.open(id, unix.O_PATH)
		if err == nil {
			if err = directory.Stat(); err == nil && directory.Attributes.ModifyTime != modifyTime {
				err = cmp.Or(c.unprotectFile(directory), c.tree.copyTimes(directory, protocol.Timestamp{Nanoseconds: unix.UTIME_OMIT}, modifyTime))
			}
			directory.Close()
		}
		if err != nil && !errors.Is(err, unix.ESTALE) {
			return fmt.Errorf("set the mtime of inode %d: %w", id.Inode, err)
		}
	}
	return nil
}
