// Package dentry keeps the kernel's dentries valid through other clients' renames, where programs
// depend on them: working directories, open directories, and mountpoints with their ancestors.
//
// Invariants: a watched directory has a hold, so the server reports its moves, and the mount
// then moves its dentry. No reply to a LOOKUP invalidates the dentry of an existing directory
// with a mount at or below it.
//
// Lock order: Tracker.followMu or vacateMu, Tracker.scanMu, and then the node table's lock.
package dentry

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// WalkObserver shows how far the path walks of other threads have come.
type WalkObserver interface {
	// GetWalkProgress returns the thread's LookupEpoch, and whether it may be looking a name up in parent.
	GetWalkProgress(threadID uint32, parent *inode.Node) (lookupEpoch uint64, mayBeInParent bool)
}

// Tracker keeps the dentries of one volume that are in use where the server has their directories.
type Tracker struct {
	nodes    *inode.Table
	server   *remote.Volume
	device   *kernel.Device
	ownCalls *selfcall.Runner
	threads  WalkObserver
	logger   *slog.Logger

	moveCount        atomic.Int32 // the renames and rmdirs that hold directory locks in this kernel
	scanMu           sync.Mutex   // orders the scans
	startedScanCount atomic.Uint64
	followMu         sync.Mutex   // see FollowMove
	vacateMu         sync.Mutex   // see vacateName; no own call takes it
	dueScanCount     atomic.Int32 // runs of WatchAttachments that still scan
	temporaryNames   sync.Map     // *node by name, during moveToTemporaryName
	repairs          sync.Map     // has the *node of each running repairAttached
	reattachments    sync.Map     // by the *node of each running reattachWatch: whether it must start again

	walkEpoch atomic.Uint64 // of the latest earlierWalks

	// The lock of nodes guards the rest.
	isMountpoint map[*inode.Node]bool // has every attached node
	formerNames  map[inode.EntryName]formerName
	earlierWalks map[inode.EntryName][]*earlierWalks
	hintedFiles  map[protocol.FileID]time.Time   // when a lookup may have prepared a mount on each
	coveredFiles map[inode.EntryName]*inode.Node // the mountpoints that are not directories, by their dentries' names
}

// NewTracker returns an empty tracker, which becomes the inode.NameObserver of nodes.
func NewTracker(nodes *inode.Table, server *remote.Volume, device *kernel.Device, ownCalls *selfcall.Runner, threads WalkObserver, logger *slog.Logger) *Tracker {
	tracker := &Tracker{nodes: nodes, server: server, device: device, ownCalls: ownCalls, threads: threads, logger: logger}
	nodes.SetNameObserver(tracker)
	return tracker
}

// CallState is what the lookups of one system call leave for its later upcalls. Its zero value is empty.
type CallState struct {
	renameLookups  RenameLookups
	movedDirectory *inode.Node   // see ConfirmMove
	aliasedWatches []*inode.Node // see RegisterDirectory
}

// Upcall is an upcall whose reply may move or invalidate a dentry.
type Upcall struct {
	*pathwalk.Upcall
	tracker *Tracker
	state   *CallState
}

// Bind returns the Upcall for walk, whose thread has state.
func (t *Tracker) Bind(walk *pathwalk.Upcall, state *CallState) Upcall {
	return Upcall{walk, t, state}
}

// getState returns the state of the caller's system call.
func (u *Upcall) getState() *CallState {
	u.SyncState()
	return u.state
}
