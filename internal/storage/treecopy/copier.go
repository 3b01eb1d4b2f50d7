package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	workerCount = 32
	// queueTimeout is how long a round works on each queue. The source keeps its
	// changes in memory for that long.
	queueTimeout     = 3 * time.Second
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
type Copier struct {
	Options
	tree *Tree
	// The scan is limited in rate. Changes are not, or they could outrun the copy.
	scan, changes queue
	sweep         queue         // see reviewShortage; nothing else runs until it is empty
	backlog       Changes       // changes that wait, merged, until the earlier ones have left their queue
	fileLocks     keylock.Table // held from the read of a file to the end of its update
	protections   sync.Map      // by file ID: the Protection to set at the round's end
	projects      projectSurvey
	dropped       sync.Map // the IDs of large files; see dropCachedData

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

// task carries no result of the source, which a later round could have outdated.
type task func(ctx context.Context, q *queue) error

// queue is last in, first out, which keeps it short.
type queue struct {
	limiter *rate.Limiter
	mu      sync.Mutex
	tasks   []task
}

func (q *queue) push(next task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tasks = append(q.tasks, next)
}

func (q *queue) pop() (next task) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if last := len(q.tasks) - 1; last >= 0 {
		next = q.tasks[last]
		q.tasks = slices.Delete(q.tasks, last, last+1)
	}
	return next
}

// run returns, with no task running, once the queue is empty or queueTimeout has passed.
func (q *queue) run(ctx context.Context) error {
	deadline := time.Now().Add(queueTimeout)
	group, taskCtx := errgroup.WithContext(ctx)
	finished := make(chan struct{}, workerCount)
	for runningCount := 0; taskCtx.Err() == nil && time.Now().Before(deadline); runningCount-- {
		for ; runningCount < workerCount; runningCount++ {
			next := q.pop()
			if next == nil {
				break
			}
			group.Go(func() error {
				defer func() { finished <- struct{}{} }()
				return next(taskCtx, q)
			})
		}
		if runningCount == 0 {
			break
		}
		<-finished
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// NewCopier starts a copy into t, whose root has the source's root ID. t must be synced.
func NewCopier(t *Tree, options Options) (*Copier, error) {
	c := &Copier{
		Options: options, tree: t, projects: projectSurvey{tree: t}, directoryTimes: map[protocol.FileID]protocol.Timestamp{},
		touched: map[protocol.FileID]bool{}, compared: map[protocol.FileID]bool{},
	}
	c.scan.limiter, c.changes.limiter = rate.NewLimiter(rate.Limit(options.BytesPerSecond), maxReadSize), rate.NewLimiter(rate.Inf, 0)
	for _, root := range []protocol.FileID{OrphanDirectory, t.Root} {
		c.directoryTimes[root] = protocol.Timestamp{}
		c.pushScan(&c.scan, root)
	}
	c.pushUpdate(&c.scan, t.Root, Range{})
	if err := c.createDetachedDirectory(); !c.noteShortage(err) {
		return c, err
	}
	c.shortageCount = sweepInterval - 1
	return c, c.reviewShortage()
}

// RunRound reads changes again, and continues the scan. The source must have
// taken changes after the previous round ended.
func (c *Copier) RunRound(ctx context.Context, changes *Changes) error {
	c.backlog.merge(changes)
	if err := c.sweep.run(ctx); err != nil || len(c.sweep.tasks) > 0 {
		return err
	}
	if err := c.createDetachedDirectory(); err != nil { // NewCopier may have found no space
		return err
	}
	c.backlog.merge(&c.postponed)
	c.postponed = Changes{}
	if err := c.changes.run(ctx); err != nil {
		return err
	}
	if len(c.changes.tasks) == 0 {
		c.pushBacklog()
		if err := c.changes.run(ctx); err != nil {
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

func (c *Copier) pushBacklog() {
	for directory, names := range c.backlog.Names {
		c.pushNames(&c.changes, directory, names)
	}
	for file, ranges := range c.backlog.Files {
		for _, data := range ranges {
			c.pushUpdate(&c.changes, file, data)
		}
	}
	for file, ranges := range c.backlog.Allocations {
		for _, allocated := range ranges {
			c.pushAllocation(&c.changes, file, allocated)
		}
	}
	c.backlog = Changes{}
}

// IsScanning reports whether some of the tree has not been visited yet, or has found no space.
func (c *Copier) IsScanning() bool { return len(c.scan.tasks) > 0 || c.shortageCount > 0 }

// IsBehind reports whether the last round lacked the time for some of its changes.
func (c *Copier) IsBehind() bool {
	return len(c.sweep.tasks) == 0 && (len(c.changes.tasks) > 0 || !c.backlog.isEmpty())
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
		isDone = !c.IsScanning() && !c.IsBehind() && c.postponed.isEmpty()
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
