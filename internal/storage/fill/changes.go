package fill

import (
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/cachewire"
)

// PolicyStatusPath has SELinux's mode, and counts the loads of its policy. It is a variable for tests.
var PolicyStatusPath = "/sys/fs/selinux/status"

// externalChanges is the latest that the feed has of what happens outside the server.
type externalChanges struct {
	policyStatus *os.File // nil without SELinux
	mu           sync.Mutex
	recorded     atomic.Pointer[externalState] // replaced under mu, after its KeyAll
}

type externalState struct {
	changeCount  uint64   // of the watch
	policyStatus [20]byte // struct selinux_kernel_status
}

// Initialize must precede the first use of f, and Close must follow the last.
func (f *Filler) Initialize() {
	f.external.policyStatus, _ = os.Open(PolicyStatusPath) // nil after an error
	f.external.recorded.Store(new(f.readExternalState()))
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
		_ = f.external.policyStatus.Close() // it was only read, or is nil
	}
}

// CanTrackChanges reports whether the server notices other processes' changes. Otherwise each validation would empty its cache.
func (f *Filler) CanTrackChanges() bool { return f.Watch.IsWatching() }

// MayCheckRoot reports whether a cache's verdicts for uid 0 are the primary's. A security policy can deny the server root's capabilities.
func (f *Filler) MayCheckRoot() bool { return f.external.policyStatus == nil }

func (f *Filler) readExternalState() externalState {
	state := externalState{changeCount: f.Watch.GetChangeCount()}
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
	f.external.mu.Lock()
	defer f.external.mu.Unlock()
	if state := f.readExternalState(); state != *f.external.recorded.Load() {
		f.Feed.Append(cachewire.Key{Kind: cachewire.KeyAll})
		f.external.recorded.Store(new(state))
	}
}

// AreExternalChangesRecorded returns true only if RecordExternalChanges would do nothing. It never waits.
func (f *Filler) AreExternalChangesRecorded() bool {
	_, isCurrent := f.Watch.TryRefresh()
	return isCurrent && f.readExternalState() == *f.external.recorded.Load()
}

// ReadChanges is changefeed.Feed.ReadChanges. isComplete is also false while a mutation is overdue, since every call must wait for that.
func (f *Filler) ReadChanges(cursor uint64, changes []cachewire.Key) (_ []cachewire.Key, nextCursor uint64, isComplete bool) {
	changes, nextCursor, isComplete = f.Feed.ReadChanges(cursor, changes)
	return changes, nextCursor, isComplete && !f.View.Gate.MayHaveOverdue()
}
