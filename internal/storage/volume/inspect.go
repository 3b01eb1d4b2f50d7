package volume

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// This file answers administrators. It takes no lock on a name or inode, so it
// works while calls hang, and its results may be a moment old.

// Statistics describe a volume. The counters start when it is opened.
type Statistics struct {
	Calls *metrics.Counts
	Log   wal.Statistics
	Usage protocol.Usage

	SessionCount, ConnectedCount, BusySlotCount int
	HoldCount                                   int64
	OrphanCount, LockCount, LockWaitCount       int
	DuplicateCount, ExpiryCount, EvictionCount  uint64
}

// ReadStatistics returns the volume's Statistics, in time linear in the number of sessions and orphans.
func (v *Volume) ReadStatistics() Statistics {
	statistics := Statistics{
		Calls: v.monitor.calls.ReadCounts(), Log: v.log.ReadStatistics(), OrphanCount: len(v.store.Orphans.List()),
		DuplicateCount: v.monitor.duplicateCount.Load(), ExpiryCount: v.monitor.expiryCount.Load(), EvictionCount: v.monitor.evictionCount.Load(),
	}
	statistics.Log.FlushAge = v.GetFlushAge()
	statistics.LockCount, statistics.LockWaitCount = v.state.FileLocks.Count()
	_ = v.runInspection(func() error { // Usage stays zero
		usage, err := v.tree.GetUsage()
		if err == nil {
			statistics.Usage = *usage
		}
		return err
	})
	for _, state := range v.ListSessions() {
		statistics.SessionCount++
		statistics.BusySlotCount += state.BusySlotCount
		statistics.HoldCount += state.HoldCount
		if state.IsConnected {
			statistics.ConnectedCount++
		}
	}
	return statistics
}

// GetFlushAge returns how long the log's running flush has taken, or zero. An early
// creation counts as one, since a hung disk blocks it before its flush starts.
func (v *Volume) GetFlushAge() time.Duration {
	return max(v.log.ReadStatistics().FlushAge, v.records.GetRoundAge(), v.committer.GetOldestCreationAge())
}

// WatchCalls passes each answered call to watcher, which must not block, until stop is called.
func (v *Volume) WatchCalls(watcher func(*session.Session, metrics.Call)) (stop func()) {
	return v.monitor.calls.Watch(watcher)
}

// SessionState describes a session.
type SessionState struct {
	*session.Session
	IsConnected              bool
	Silence                  time.Duration // since the client was last heard
	BusySlotCount, LockCount int
	HoldCount                int64
}

// ListSessions returns every session.
func (v *Volume) ListSessions() []SessionState {
	sessions := v.state.Sessions.List()
	states := make([]SessionState, len(sessions))
	for index, listed := range sessions {
		activity, account := listed.ReadActivity(), v.holds.GetAccount(listed.ID)
		states[index] = SessionState{
			Session: listed, IsConnected: account.IsConnected(), Silence: time.Duration(activity.IdleTicks) * tickInterval,
			BusySlotCount: activity.BusySlotCount, LockCount: v.state.FileLocks.CountLocks(listed.ID), HoldCount: account.GetCount(),
		}
	}
	return states
}

// ListLocks returns the locks that are held, and the requests that wait.
func (v *Volume) ListLocks() (held, waiting []filelock.Held) {
	return v.state.FileLocks.ListLocks(), v.state.FileLocks.ListWaiting()
}

// FindHolders returns, by session ID, how clients use file. IsComplete is false
// while a session that outlived a restart has not said what it holds.
func (v *Volume) FindHolders(file protocol.FileID) (holders map[uint64]protocol.HoldSet, isComplete bool) {
	holders = map[uint64]protocol.HoldSet{}
	for kind := protocol.HoldReference; kind <= protocol.HoldPages; kind <<= 1 {
		for _, id := range v.holds.FindSessions(file, kind) {
			holders[id] |= kind
		}
	}
	return holders, v.holds.IsComplete()
}

// FindFile looks up a path below the root with the server's privilege, and follows no symlink.
func (v *Volume) FindFile(path string) (protocol.FileID, error) {
	id := v.tree.Root
	for name := range strings.FieldsFuncSeq(path, func(character rune) bool { return character == '/' }) {
		if err := resolve.CheckName(name); err != nil {
			return id, err
		}
		if err := v.inspectFile(id, func(directory *tree.File) error {
			child, err := v.tree.OpenChild(directory, name)
			if err == nil {
				id = child.ID
				child.Close()
			}
			return err
		}); err != nil {
			return id, err
		}
	}
	return id, nil
}

func (v *Volume) inspectFile(id protocol.FileID, action func(*tree.File) error) error {
	return v.runInspection(func() error {
		file, err := v.tree.OpenFile(id, unix.O_PATH)
		if err != nil {
			return err
		}
		defer file.Close()
		return action(file)
	})
}

// NewPathFinder returns a function that gives one of a file's paths below the
// root, and remembers it. If the kernel's name cache has none, the result has the
// inode number instead.
func (v *Volume) NewPathFinder() func(protocol.FileID) string {
	root, _ := v.inspectPath(v.tree.Root)
	paths := map[protocol.FileID]string{{}: "", v.tree.Root: ""}
	return func(id protocol.FileID) string {
		if path, isKnown := paths[id]; isKnown {
			return path
		}
		path, err := v.inspectPath(id)
		switch relative, relativeErr := filepath.Rel(root, path); {
		case errors.Is(err, unix.ESTALE) || v.store.Orphans.Contains(id) && !filepath.IsLocal(relative):
			paths[id] = fmt.Sprintf("<deleted inode %d>", id.Inode)
		case relativeErr != nil || !filepath.IsLocal(relative):
			paths[id] = fmt.Sprintf("<inode %d>", id.Inode)
		default:
			paths[id] = relative
		}
		return paths[id]
	}
}

func (v *Volume) inspectPath(id protocol.FileID) (path string, err error) {
	err = v.runInspection(func() (err error) {
		path, err = v.resolver.ReadKernelPath(id)
		return err
	})
	return path, err
}

// CheckState returns the reason why Open would refuse the volume's directories. It changes nothing.
func CheckState(options Options) error { return options.checkState() }
