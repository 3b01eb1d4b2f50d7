package fill

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/cachewire"
)

// PolicyStatusPath has SELinux's mode, and counts the loads of its policy. It is a variable for tests.
var PolicyStatusPath = "/sys/fs/selinux/status"

// MountTablePath reports the changes of mounts, each of which repeats or refuses the running fills. It is a variable for tests.
var MountTablePath = mounttable.OwnTablePath

// externalChanges is the latest that the feed has of what happens outside the server.
type externalChanges struct {
	policyStatus *os.File                  // nil without SELinux
	mounts       *mounttable.ChangeCounter // nil if the mount table cannot be opened

	mu               sync.Mutex
	recorded         atomic.Pointer[externalState] // replaced under mu, after its KeyAll
	mountDescription string                        // from tree.RefreshMount, after recorded.mountChangeCount was read
}

type externalState struct {
	changeCount      uint64   // of the watch
	mountChangeCount uint64   // of the whole mount namespace
	policyStatus     [20]byte // struct selinux_kernel_status
}

// Initialize must precede the first use of f, and Close must follow the last.
func (f *Filler) Initialize() {
	f.external.policyStatus, _ = os.Open(PolicyStatusPath)             // nil after an error
	f.external.mounts, _ = mounttable.NewChangeCounter(MountTablePath) // nil after an error
	f.external.recorded.Store(new(f.readExternalState()))
	f.external.mountDescription, _ = f.Tree.RefreshMount() // after an error, the next one differs
	f.Watch.SetListener(func(file unix.FileHandle) {
		for _, inode := range f.Tree.ListInodeNumbers(file) {
			f.Feed.Append(cachewire.Key{Kind: cachewire.KeyInode, Inode: inode})
		}
	})
}

// Close accepts a nil Filler.
func (f *Filler) Close() {
	if f != nil {
		f.Watch.SetListener(nil)
		f.external.mounts.Close()
		_ = f.external.policyStatus.Close() // it was only read, or is nil
	}
}

// CanTrackChanges reports whether the server notices other processes' changes. Otherwise each validation would empty its cache.
func (f *Filler) CanTrackChanges() bool { return f.Watch.IsWatching() && f.external.mounts != nil }

// MayCheckRoot reports whether a cache's verdicts for uid 0 are the primary's. A security policy can deny the server root's capabilities.
func (f *Filler) MayCheckRoot() bool { return f.external.policyStatus == nil }

func (f *Filler) readExternalState() externalState {
	state := externalState{changeCount: f.Watch.GetChangeCount(), mountChangeCount: f.external.mounts.ReadCount()}
	if status := f.external.policyStatus; status != nil {
		var content [len(state.policyStatus)]byte
		_, _ = status.ReadAt(content[:], 0) // after an error it differs
		state.policyStatus = content
	}
	return state
}

// RecordExternalChanges returns once the feed has each change by another process that has returned.
func (f *Filler) RecordExternalChanges() {
	f.Watch.Refresh()
	f.abandonOverdueRechecks()
	f.recordExternalState()
}

func (f *Filler) recordExternalState() {
	f.external.mu.Lock()
	defer f.external.mu.Unlock()
	state, recorded := f.readExternalState(), *f.external.recorded.Load()
	if state == recorded {
		return
	}
	if state.mountChangeCount != recorded.mountChangeCount && !f.hasMountChangedLocked() {
		recorded.mountChangeCount = state.mountChangeCount // a server's other mounts must not empty its caches
	}
	if state != recorded {
		f.Feed.Append(cachewire.Key{Kind: cachewire.KeyAll})
	}
	f.external.recorded.Store(new(state))
}

func (f *Filler) hasMountChangedLocked() bool {
	description, err := f.Tree.RefreshMount()
	hasChanged := err != nil || description != f.external.mountDescription
	f.external.mountDescription = description
	return hasChanged
}

// recordMountChanges returns the mount table's count of changes, once the feed and the tree have those. If that is
// still the count after a fill, the fill has seen the recorded mounts. Otherwise a second remount could hide the first.
func (f *Filler) recordMountChanges() (mountChangeCount uint64) {
	if mountChangeCount = f.external.mounts.ReadCount(); mountChangeCount != f.external.recorded.Load().mountChangeCount {
		f.recordExternalState()
	}
	return mountChangeCount
}

// AreExternalChangesRecorded returns true only if RecordExternalChanges would do nothing. It never waits.
func (f *Filler) AreExternalChangesRecorded() bool {
	_, isCurrent := f.Watch.TryRefresh()
	return isCurrent && !f.rechecks.isOverdue() && f.readExternalState() == *f.external.recorded.Load()
}

// ReadChanges is changefeed.Feed.ReadChanges. isComplete is also false while a mutation is overdue, since every call must wait for that.
func (f *Filler) ReadChanges(cursor uint64, changes []cachewire.Key) (_ []cachewire.Key, nextCursor uint64, isComplete bool) {
	changes, nextCursor, isComplete = f.Feed.ReadChanges(cursor, changes)
	return changes, nextCursor, isComplete && !f.View.Gate.MayHaveOverdue()
}
