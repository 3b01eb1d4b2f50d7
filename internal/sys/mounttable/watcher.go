package mounttable

import (
	"fmt"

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
	byMount  map[int]Restrictions
	byDevice map[uint64]Restrictions // the union over its mounts
}

// summarizeTable returns the zero summary after an error.
func summarizeTable(mounts Table, err error) summary {
	if err != nil {
		return summary{}
	}
	s, isCovered := summary{map[int]Restrictions{}, map[uint64]Restrictions{}}, map[int]bool{}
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
		s.byMount[mount.ID] = restrictions
		s.byDevice[mount.Device] |= restrictions
	}
	return s
}

// Watcher keeps the summary of a mount table current. It is not safe for concurrent use.
type Watcher struct {
	table   [1]unix.PollFd
	read    func() summary
	current summary
}

func openWatcher(path string, read func() summary) (*Watcher, error) {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return &Watcher{table: [1]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLPRI}}, read: read}, nil
}

// Watch returns a Watcher for the mounts of this process. All such watchers share one read of each change.
func Watch() (*Watcher, error) { return openWatcher(tablePath, getOwnSummary) }

// WatchThread returns a Watcher for the mounts of the thread with that ID, while it stays in its mount namespace.
func WatchThread(id int) (*Watcher, error) {
	return openWatcher(getThreadTablePath(id), func() summary { return summarizeTable(ReadThread(id)) })
}

// Close releases the watcher's reference to its mount namespace.
func (w *Watcher) Close() { unix.Close(int(w.table[0].Fd)) }

func (w *Watcher) getSummary() summary {
	if count, err := unix.Poll(w.table[:], 0); count != 0 || err != nil || w.current.byMount == nil {
		w.current = w.read()
	}
	return w.current
}

// GetRestrictions returns the restrictions that the mount with that ID has now.
func (w *Watcher) GetRestrictions(mountID int) Restrictions {
	if restrictions, exists := w.getSummary().byMount[mountID]; exists {
		return restrictions
	}
	return Opaque
}

var own struct {
	mu      spin.Mutex // held from the poll, which consumes the event, until the summary is replaced
	watcher *Watcher
}

func getOwnSummary() summary {
	own.mu.Lock()
	defer own.mu.Unlock()
	if own.watcher == nil {
		var err error
		if own.watcher, err = openWatcher(tablePath, func() summary { return summarizeTable(Read()) }); err != nil {
			return summary{}
		}
	}
	return own.watcher.getSummary()
}

// IsPlain reports whether this process has mounts of a device now, and none has a restriction.
func IsPlain(device uint64) bool {
	restrictions, exists := getOwnSummary().byDevice[device]
	return exists && restrictions == 0
}

// HasMount reports whether the mount with that ID is in this process's table now. A detached mount is not.
func HasMount(mountID int) bool {
	_, exists := getOwnSummary().byMount[mountID]
	return exists
}
