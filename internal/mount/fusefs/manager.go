package fusefs

import (
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/mount/selfcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// pageClient is the part of client.Client that a pageManager uses.
type pageClient interface {
	GetSession() uint64
	ReadParts(request *protocol.Request, expectedSize uint64, head []byte) (*protocol.Reply, client.ReadTail, error)
	WriteBack(request *protocol.Request, mayWriteBehind bool) error
	RecordPageLoss(file protocol.FileID, cause unix.Errno)
	HasOverdueRecalls() bool
	WaitForOverdueRecalls(file protocol.FileID) error
}

// pageManager keeps the kernel's cached pages and sizes of one volume's files coherent with the server.
type pageManager struct {
	client   pageClient
	nodes    *inode.Table
	server   *remote.Volume
	device   *kernel.Device
	ownCalls *selfcall.Runner
	logger   *slog.Logger

	// missedResizes has the time of each recent resize of a file that was not
	// open, by FileID. An open that is in progress may have the earlier size.
	missedResizes sync.Map
	passCount     atomic.Uint64 // calls of refreshAllFiles
	// refreshedSession is that of the last complete pass. Recalls outlive a connection, but not a session.
	refreshedSession atomic.Uint64
}

// newPageManager returns the manager for nodes, whose allocator must be allocateNode.
func newPageManager(client pageClient, nodes *inode.Table, server *remote.Volume, device *kernel.Device, ownCalls *selfcall.Runner, logger *slog.Logger) *pageManager {
	return &pageManager{client: client, nodes: nodes, server: server, device: device, ownCalls: ownCalls, logger: logger}
}

// FileState is the state of this package for one node. It implements inode.AttributeCache.
type FileState struct {
	activeWriteCount  atomic.Int32 // see excludePages
	startedWriteCount atomic.Uint64
	isAllocating      atomic.Bool                   // the active write is a fallocate
	pageRecallNumber  atomic.Uint64                 // see NotePageRecall
	lastStoreSync     atomic.Pointer[chan struct{}] // see waitForStoreSync

	size  sizeState
	pages *pageCache // nil until it is used; the node table's lock guards the pointer
}

// allocateNode returns a zero node with its FileState, in one allocation.
func allocateNode() *inode.Node {
	allocated := new(struct {
		node  inode.Node
		state FileState
	})
	allocated.node.Cache = &allocated.state
	return &allocated.node
}

func getFile(n *inode.Node) *FileState { return n.Cache.(*FileState) }

func getSize(n *inode.Node) *sizeState { return &getFile(n).size }

// InitializeLocked implements inode.AttributeCache.
func (f *FileState) InitializeLocked(attributes *protocol.Attributes) { f.size.initialize(attributes) }

// RecordReplyLocked implements inode.AttributeCache.
func (f *FileState) RecordReplyLocked(attributes *protocol.Attributes, clock uint64) {
	f.size.recordReply(attributes)
	f.size.appendOffsets.recordReply(attributes.Size, clock)
}

// GetSizeClockLocked implements inode.AttributeCache.
func (f *FileState) GetSizeClockLocked() uint64 { return max(f.size.lastWriteAt, f.size.confirmedAt) }

// exportFileLocked adds the FileState of file to state.
func exportFileLocked(file *inode.Node, state *inode.NodeState) {
	minOffset, maxOffset := getSize(file).appendOffsets.getRange(0)
	state.MinAppendOffset, state.AppendOffsetCount, state.HasPages = minOffset, maxOffset-minOffset+1, hasPagesLocked(file)
}

// importFile is the inverse of exportFileLocked. The size is unknown, and the caller must have the pages dropped.
func (m *pageManager) importFile(file *inode.Node, state *inode.NodeState) {
	getSize(file).markUnknown()
	getSize(file).appendOffsets.setRange(state.MinAppendOffset, state.MinAppendOffset+state.AppendOffsetCount-1)
	if state.HasPages {
		cache, _, _ := m.getPageCache(file)
		cache.isInherited, cache.versions.hasReads = true, true // of an unknown version
	}
}
