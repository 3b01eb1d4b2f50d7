package fusefs

import (
	"nelmark.example/nelfs/internal/mount/asyncio"
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/dentry"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/locks"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// TableState is a volume's tables while no handler runs. Nodes and handles are
// named by their IDs, and nil by zero.
type TableState struct {
	Clock, LastNodeID, LastHandleID uint64
	Nodes                           []inode.NodeState
	Handles                         []HandleState // in the order of client.SessionState.Writers
	Locks                           []locks.State
	FailedUnlocks                   []*protocol.Request
	Threads                         []ThreadState
	HasSplitReads                   bool // always true; see checkVersion
}

// HandleState is a handle.
type HandleState struct {
	ID, Node, LockSession uint64
	Remote                *protocol.Handle
	Holds                 protocol.HoldSet
	DeferralFlag          protocol.Flags
	UsesPageCache         bool
	ShortOffsets          []uint64
	StaleOffsets          []uint64
	UpdatedPosition       uint64
	ProgramDirectory      uint64
	LostPositions         []uint64 // at most one; gob omits a pointer to zero
	RingWrite             asyncio.RingWriteState
}

// ThreadState is what a thread's system call needs at its next upcall. Its plan
// is only a shortcut, and is discarded.
type ThreadState struct {
	ID                      uint32
	SystemCallID            caller.SystemCallID
	TrackerID               uint32 // for which SystemCallID is valid
	IsWalkingAgain          bool
	LastDirectory, LastMove DirectoryState
	SplitWrite              asyncio.SplitWriteState
	Rename                  dentry.RenameState
	Prediction              pathwalk.PredictionState
	DeferredFailures        []pathwalk.DeferredFailure
}

// DirectoryState is a directory that a system call has looked up.
type DirectoryState struct {
	Node       uint64
	SystemCall caller.Registers // of the whole ThreadState; set only in LastDirectory
}

// exportTables also returns the handles' writers.
func (fs *fileSystem) exportTables() (state TableState, writers []*client.Writer) {
	fs.threads.VisitAll(func(id uint32, thread *upcall.Thread, threadState *threadState) {
		fs.releaseThreadState(threadState)
		// A successor with another TrackerID could not tell that the call has ended.
		if callID, _ := thread.GetCall(); callID == 0 || thread.IsInSameCall() {
			state.Threads = append(state.Threads, exportThread(id, thread, threadState))
		}
	})
	state.Nodes, state.Clock, state.LastNodeID = fs.nodes.Export(pagecache.ExportFileLocked)
	state.Locks, state.FailedUnlocks = fs.locks.Export()
	state.LastHandleID, state.HasSplitReads = fs.handles.lastID, true
	for _, h := range fs.handles.listAll() {
		writers = append(writers, h.Writer)
		state.Handles = append(state.Handles, h.export())
	}
	return state, writers
}

func (h *openHandle) export() HandleState {
	ring := h.async.Export()
	return HandleState{
		ID: h.ID, Node: h.Node.ID, LockSession: h.LockSession.Load(), Remote: h.Remote, Holds: h.Holds, DeferralFlag: h.DeferralFlag,
		UsesPageCache: h.UsesPageCache.Load(), ShortOffsets: h.shortOffsets.export(), ProgramDirectory: h.ProgramDirectory.GetID(),
		StaleOffsets: ring.StaleOffsets, UpdatedPosition: ring.UpdatedPosition, LostPositions: ring.LostPositions,
		RingWrite: ring.RingWrite,
	}
}

func exportThread(id uint32, thread *upcall.Thread, state *threadState) ThreadState {
	callID, registers := thread.GetCall()
	walk := state.walk.Export()
	rename, movedDirectoryID := state.dentries.Export()
	return ThreadState{
		ID: id, SystemCallID: callID, TrackerID: caller.GetTrackerID(), SplitWrite: state.splitWrite.Export(),
		IsWalkingAgain: walk.IsWalkingAgain, Prediction: walk.Prediction, DeferredFailures: walk.DeferredFailures,
		LastDirectory: DirectoryState{walk.LastDirectory, registers}, LastMove: DirectoryState{Node: movedDirectoryID}, Rename: rename,
	}
}

// importTables fills the tables of a new file system, and returns the files that may have cached pages.
func (fs *fileSystem) importTables(state *TableState, writers []*client.Writer) (cachedFiles []protocol.FileID) {
	nodes := fs.nodes.Import(state.Nodes, state.Clock, state.LastNodeID)
	for index := range state.Nodes {
		imported := &state.Nodes[index]
		fs.pages.ImportFile(nodes.Find(imported.ID), imported)
		if imported.HasPages {
			cachedFiles = append(cachedFiles, imported.Reference.ID)
		}
	}
	fs.handles.lastID = state.LastHandleID
	for index := range state.Handles {
		fs.importHandle(&state.Handles[index], writers[index], nodes)
	}
	fs.locks.Restore(state.Locks, state.FailedUnlocks, fs.handles.get)
	for index := range state.Threads {
		fs.importThread(&state.Threads[index], nodes)
	}
	return cachedFiles
}

func (fs *fileSystem) importHandle(state *HandleState, writer *client.Writer, nodes inode.Finder) {
	h := newOpenHandle(&inode.Handle{
		ID: state.ID, Node: nodes.Find(state.Node), Remote: state.Remote, Writer: writer, Holds: state.Holds,
		DeferralFlag: state.DeferralFlag, ProgramDirectory: fs.nodes.Get(state.ProgramDirectory),
	})
	h.LockSession.Store(state.LockSession)
	h.UsesPageCache.Store(state.UsesPageCache)
	h.shortOffsets.add(state.ShortOffsets)
	h.async.Restore(asyncio.Snapshot{
		StaleOffsets: state.StaleOffsets, UpdatedPosition: state.UpdatedPosition, LostPositions: state.LostPositions,
		RingWrite: state.RingWrite,
	})
	fs.handles.byID[h.ID] = h
	fs.nodes.AddHandle(h.Handle)
}

func (fs *fileSystem) importThread(exported *ThreadState, nodes inode.Finder) {
	thread, state := fs.threads.Acquire(exported.ID)
	defer thread.Release()
	registers := exported.LastDirectory.SystemCall
	hasRegisters := registers != caller.Registers{}
	walk := pathwalk.Snapshot{IsWalkingAgain: exported.IsWalkingAgain, LastDirectory: exported.LastDirectory.Node, DeferredFailures: exported.DeferredFailures}
	if hasRegisters {
		walk.Prediction = exported.Prediction
	}
	state.walk.Restore(walk, nodes)
	state.dentries.Restore(exported.Rename, exported.LastMove.Node, nodes)
	written := fs.handles.getOpen(exported.SplitWrite.Handle)
	if written != nil {
		state.splitWrite.Restore(exported.SplitWrite, &written.async)
	}
	var callID caller.SystemCallID
	if exported.SystemCallID != 0 && exported.TrackerID == caller.GetTrackerID() {
		callID = exported.SystemCallID
	} else if written != nil && !hasRegisters {
		callID = thread.GetSystemCallID() // nothing else links this call's requests; exportTables has dropped the ended calls
	}
	thread.SetCall(callID, registers)
}
