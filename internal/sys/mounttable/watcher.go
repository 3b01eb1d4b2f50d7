package mounttable

import (
	"fmt"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

// Restrictions is the set of what the kernel adds to path resolution on a mount.
type Restrictions uint8

// The restrictions.
const (
	ReadOnly Restrictions = 1 << iota
	NoExecution
	// Opaque: another mount covers a part of it, it maps IDs or follows no symlinks, or it is unknown.
	Opaque
)

var optionRestrictions = map[string]Restrictions{"ro": ReadOnly, "noexec": NoExecution, "nosymfollow": Opaque, "idmapped": Opaque}

// summary has the restrictions of one version of a table. It is immutable.
type summary struct {
	hasMount map[int]bool
	byDevice map[uint64]Restrictions // the union over its mounts
}

// summarizeTable returns the zero summary after an error.
func summarizeTable(mounts Table, err error) summary {
	if err != nil {
		return summary{}
	}
	s, isCovered := summary{map[int]bool{}, map[uint64]Restrictions{}}, map[int]bool{}
	for _, mount := range mounts {
		isCovered[mount.ParentID] = true
	}
	for _, mount := range mounts {
		var restrictions Restrictions
		if isCovered[mount.ID] {
			restrictions = Opaque
		}
		for _, option := range mount.Options {
			restrictions |= optionRestrictions[option]
		}
		s.hasMount[mount.ID] = true
		s.byDevice[mount.Device] |= restrictions
	}
	return s
}

// Watcher keeps the summary of a mount table current. It is not safe for concurrent use.
type Watcher struct {
	table   [1]unix.PollFd
	path    string
	current summary
}

func openWatcher(path string) (*Watcher, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return &Watcher{table: [1]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLPRI}}, path: path}, nil
}

// WatchThread returns a Watcher for the mounts of the thread with that ID, while it stays in its mount namespace.
func WatchThread(id int) (*Watcher, error) {
	return openWatcher(getThreadTablePath(id))
}

// Close releases the watcher's reference to its mount namespace.
func (w *Watcher) Close() { unix.Close(int(w.table[0].Fd)) }

func (w *Watcher) getSummary() summary {
	if count, err := unix.Poll(w.table[:], 0); count != 0 || err != nil || w.current.hasMount == nil {
		w.current = summarizeTable(readTable(w.path))
	}
	return w.current
}

// GetRestrictions returns the union of the restrictions that the mounts of device have now, since no FUSE request
// shows its mount. It is Opaque unless the table has a mount with mountID: a detached one is in no table.
func (w *Watcher) GetRestrictions(device uint64, mountID int) Restrictions {
	current := w.getSummary()
	if restrictions, exists := current.byDevice[device]; exists && current.hasMount[mountID] {
		return restrictions
	}
	return Opaque
}

// ownWatchers spreads concurrent callers, since each holds a lock during a system call.
var ownWatchers [16]struct {
	mu      spin.Mutex // held from the poll, which consumes the event, until the summary is replaced
	watcher *Watcher
	_       cpu.CacheLinePad
}

// GetOwnRestrictions is Watcher.GetRestrictions for the mounts of this process. Callers with different threadIDs rarely share a lock.
func GetOwnRestrictions(threadID int, device uint64, mountID int) Restrictions {
	own := &ownWatchers[threadID%len(ownWatchers)]
	own.mu.Lock()
	defer own.mu.Unlock()
	if own.watcher == nil {
		var err error
		if own.watcher, err = openWatcher(OwnTablePath); err != nil {
			return Opaque
		}
	}
	return own.watcher.GetRestrictions(device, mountID)
}
