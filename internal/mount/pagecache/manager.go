// Package pagecache keeps the kernel's cached pages and sizes (i_size) coherent with the server.
// mmap, exec and sendfile use them whatever the open flags say.
//
// Invariants:
//   - Only one client at a time has pages of a file that it can dirty (pages.go).
//   - An open, a lock, a seek, a stat and a recall end only when i_size is a size that the
//     file has had during that call (size.go).
//   - No size reaches the kernel while it has the padding of a READ that ended below that size (readpages.go).
//   - While a file has pages, only a notification or this mount's own change raises i_size (resizingreply.go).
//
// Lock order: FileState.confirmMu, filePages.mu, and then the node table's or the client's lock.
package pagecache

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/isize"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/mount/transfer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Client is the part of client.Client that a Manager uses.
type Client interface {
	GetSession() uint64
	GetReadWindow() uint64
	ShouldSplitRead(size uint64) bool
	ReadParts(request *protocol.Request, expectedSize uint64, head []byte) (*protocol.Reply, transfer.Tail, error)
	WriteBack(request *protocol.Request, mayWriteBehind bool) error
	RecordPageLoss(file protocol.FileID, cause unix.Errno)
	HasWaitExpired(start time.Time, timeout time.Duration) bool
	IsInOutage() bool
	HasOverdueRecalls() bool
	WaitForOverdueRecalls(file protocol.FileID) error
}

// Manager keeps the kernel's cached pages and sizes of one volume's files coherent with the server.
type Manager struct {
	client   Client
	nodes    *inode.Table
	server   *remote.Volume
	device   *kernel.Device
	ownCalls *selfcall.Runner
	logger   *slog.Logger

	// missedResizes has the time of each recent resize of a file that was not
	// open, by FileID. An open that is in progress may have the earlier size.
	// Invariant: an entry remains until it expires or the kernel has a later size, so that every open waits.
	missedResizes sync.Map
	passCount     atomic.Uint64 // calls of RefreshAllFiles
	// refreshedSession is that of the last complete pass. Recalls outlive a connection, but not a session.
	refreshedSession atomic.Uint64
}

// NewManager returns the manager for nodes, whose allocator must be AllocateNode.
func NewManager(client Client, nodes *inode.Table, server *remote.Volume, device *kernel.Device, ownCalls *selfcall.Runner, logger *slog.Logger) *Manager {
	return &Manager{client: client, nodes: nodes, server: server, device: device, ownCalls: ownCalls, logger: logger}
}

// FileState is the state of this package for one node. It implements inode.AttributeCache.
type FileState struct {
	activeWriteCount  atomic.Int32 // see excludePages
	startedWriteCount atomic.Uint64
	isAllocating      atomic.Bool                   // the active write is a fallocate
	pageRecallNumber  atomic.Uint64                 // see NotePageRecall
	lastStoreSync     atomic.Pointer[chan struct{}] // see WaitForStoreSync

	confirmMu            sync.Mutex // held during one attempt to confirm the size
	isRefreshScheduled   atomic.Bool
	recallCount          atomic.Uint64
	isTruncationRecalled atomic.Bool // since the start of the latest refresh for a recall
	// exclusiveReset is the latest reply to a SETATTR or LINK, until it is known to be applied.
	exclusiveReset atomic.Pointer[isize.Reset]
	replacement    atomic.Pointer[refreshSource] // during replaceKernelSize
	lastChange     atomic.Pointer[refreshSource] // the latest confirmation that may have changed i_size, whose lookup can outlast it
	lastTimeout    atomic.Pointer[readTimeout]
	takeovers      takeoverList

	size  isize.Model
	pages *filePages // nil until it is used; the node table's lock guards the pointer
}

// AllocateNode returns a zero node with its FileState, in one allocation.
func AllocateNode(nodes *inode.Table) *inode.Node {
	allocated := new(struct {
		node  inode.Node
		state FileState
	})
	allocated.node.Cache = &allocated.state
	allocated.state.size.Attach(nodes, &allocated.node)
	return &allocated.node
}

func getFile(n *inode.Node) *FileState { return n.Cache.(*FileState) }

func getSize(n *inode.Node) *isize.Model { return &getFile(n).size }

// InitializeLocked implements inode.AttributeCache.
func (f *FileState) InitializeLocked(attributes *protocol.Attributes) {
	f.size.InitializeLocked(attributes)
}

// RecordReplyLocked implements inode.AttributeCache.
func (f *FileState) RecordReplyLocked(attributes *protocol.Attributes, clock uint64) {
	f.size.RecordReplyLocked(attributes, clock)
}

// GetSizeClockLocked implements inode.AttributeCache.
func (f *FileState) GetSizeClockLocked() uint64 { return f.size.GetClockLocked() }

// ExportFileLocked adds the FileState of file to state.
func ExportFileLocked(file *inode.Node, state *inode.NodeState) {
	minOffset, maxOffset := getSize(file).GetAppendOffsetsLocked()
	state.MinAppendOffset, state.AppendOffsetCount, state.HasPages = minOffset, maxOffset-minOffset+1, HasPagesLocked(file)
}

// ImportFile is the inverse of ExportFileLocked. The size is unknown, and the caller must have the pages dropped.
func (m *Manager) ImportFile(file *inode.Node, state *inode.NodeState) {
	getSize(file).Restore(state.MinAppendOffset, state.MinAppendOffset+state.AppendOffsetCount-1)
	if state.HasPages {
		cache, _, _ := m.getFilePages(file)
		cache.isInherited, cache.versions.hasReads = true, true // of an unknown version
	}
}
