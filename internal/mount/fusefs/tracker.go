package fusefs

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

// walkObserver shows how far the path walks of other threads have come.
type walkObserver interface {
	// GetWalkProgress returns the thread's LookupEpoch, and whether it may be looking a name up in parent.
	GetWalkProgress(threadID uint32, parent *inode.Node) (lookupEpoch uint64, mayBeInParent bool)
}

// dentryTracker keeps the dentries of one volume that are in use where the server has their directories.
type dentryTracker struct {
	nodes    *inode.Table
	server   *remote.Volume
	device   *kernel.Device
	ownCalls *selfcall.Runner
	threads  walkObserver
	logger   *slog.Logger

	moveCount        atomic.Int32 // the renames and rmdirs that hold directory locks in this kernel
	scanMu           sync.Mutex   // orders the scans
	startedScanCount atomic.Uint64
	followMu         sync.Mutex   // see followMove
	vacateMu         sync.Mutex   // see vacateName; no own call takes it
	dueScanCount     atomic.Int32 // runs of watchAttachments that still scan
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

// newDentryTracker returns an empty tracker, which becomes the inode.NameObserver of nodes.
func newDentryTracker(nodes *inode.Table, server *remote.Volume, device *kernel.Device, ownCalls *selfcall.Runner, threads walkObserver, logger *slog.Logger) *dentryTracker {
	tracker := &dentryTracker{nodes: nodes, server: server, device: device, ownCalls: ownCalls, threads: threads, logger: logger}
	nodes.SetNameObserver(tracker)
	return tracker
}

// dentryState is what the lookups of one system call leave for its later upcalls. Its zero value is empty.
type dentryState struct {
	renameLookups  renameLookups
	movedDirectory *inode.Node   // see confirmMove
	aliasedWatches []*inode.Node // see registerDirectory
}

// dentryUpcall is an upcall whose reply may move or invalidate a dentry.
type dentryUpcall struct {
	*pathwalk.Upcall
	tracker *dentryTracker
	state   *dentryState
}

// bindDentry returns the dentryUpcall for walk, whose thread has state.
func (t *dentryTracker) bindDentry(walk *pathwalk.Upcall, state *dentryState) dentryUpcall {
	return dentryUpcall{walk, t, state}
}

// getState returns the state of the caller's system call.
func (u *dentryUpcall) getState() *dentryState {
	u.SyncState()
	return u.state
}
