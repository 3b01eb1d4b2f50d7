package fusefs

import (
	"math"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// TableState is a volume's tables while no handler runs. Nodes and handles are
// named by their IDs, and nil by zero.
type TableState struct {
	Clock, LastNodeID, LastHandleID uint64
	Nodes                           []NodeState
	Handles                         []HandleState // in the order of client.SessionState.Writers
	Locks                           []LockState
	FailedUnlocks                   []*protocol.Request
	Threads                         []ThreadState
	HasSplitReads                   bool // always true; see checkVersion
}

// NameState is an entryName.
type NameState struct {
	Parent uint64
	Name   string
}

// NodeState is a node.
type NodeState struct {
	MinAppendOffset, AppendOffsetCount                       uint64 // both zero: any offset
	ID, LookupCount, ChangedAt                               uint64
	Reference                                                protocol.Node
	Attributes                                               protocol.Attributes
	Holds                                                    protocol.HoldSet
	Name                                                     NameState
	Watcher                                                  *protocol.Credentials
	RemovalTime, LinkTime                                    time.Duration // until removalEnd and linkEnd
	IsDirectory, IsLinkable, IsMovePending, IsUnlinked       bool
	MayHaveWatch                                             bool
	HasHardLinks, HasPages, IsIndexedByFile, IsIndexedByName bool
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
	SplitReads            []SplitReadState
	ReadRetries           []ReadRetryState
	RingWrite             RingWriteState
}

// RingWriteState is the writeContinuation, writeFailure and failedWriter of a ringState.
type RingWriteState struct {
	Thread, FailedWriter    uint32
	Offset, End, MinimumEnd uint64
	MustBeAtEnd             bool
	Failure                 fuse.Status
}

// SplitReadState is the retryKey of the next part of an io_uring read.
type SplitReadState struct {
	Thread     uint32
	NextOffset uint64
}

// ReadRetryState is the retryKey and retry of an io_uring read that has got EAGAIN.
type ReadRetryState struct {
	Thread, Size uint32
	Offset       uint64
	Verdict      fuse.Status
	AttemptCount int
}

// LockState is a heldLock and its owner.
type LockState struct {
	Family                    protocol.LockFamily
	Owner, Handle, Start, End uint64
}

// ThreadState is what a thread's system call needs at its next upcall. Its plan
// is only a shortcut, and is discarded.
type ThreadState struct {
	ID                      uint32
	SystemCallID            caller.SystemCallID
	TrackerID               uint32 // for which SystemCallID is valid
	IsWalkingAgain          bool
	LastDirectory, LastMove DirectoryState
	SplitWrite              SplitWriteState
	Rename                  RenameState
	Prediction              PredictionState
	DeferredFailures        []deferredFailure
}

// DirectoryState is a directory that a system call has looked up.
type DirectoryState struct {
	Node       uint64
	SystemCall caller.Registers // of the whole ThreadState; set only in LastDirectory
}

// SplitWriteState is a splitWrite.
type SplitWriteState struct {
	Handle, NextOffset, Remaining, Written uint64
	IsSent                                 bool
}

// RenameState is a renameLookups.
type RenameState struct {
	Names []NameState
	Files []protocol.FileID
}

// PredictionState is a prediction.
type PredictionState struct {
	Base       uint64
	Answers    map[NameState]uint64
	Unverified map[uint64]protocol.Location
}

func (n *node) getID() uint64 {
	if n == nil {
		return 0
	}
	return n.id
}

func (e entryName) export() NameState { return NameState{e.parent.getID(), e.name} }

// exportTables also returns the handles' writers.
func (fs *fileSystem) exportTables() (state TableState, writers []*client.Writer) {
	fs.threads.byID.VisitAll(func(id uint32, thread *thread) { // no upcall holds a thread, so this excludes everybody
		fs.discardAnswers(&thread.state)
		fs.discardAnnouncement(thread)
		// A successor with another TrackerID could not tell that the call has ended.
		if callID := thread.state.id; callID == 0 || callID == thread.GetSystemCallID() {
			state.Threads = append(state.Threads, thread.state.export(id))
		}
	})

	fs.nodes.mu.Lock()
	fs.nodes.endAllStabilityLocked()
	state.Clock, state.LastNodeID, state.Nodes = fs.nodes.clock.Load(), fs.nodes.lastID, make([]NodeState, 0, len(fs.nodes.byID))
	for id, known := range fs.nodes.byID {
		if id == known.id { // the root is there twice
			state.Nodes = append(state.Nodes, fs.nodes.exportNodeLocked(known))
		}
	}
	fs.nodes.mu.Unlock()

	// Only handlers change the other tables, apart from retryUnlocks.
	state.LastHandleID, state.FailedUnlocks, state.HasSplitReads = fs.handles.lastID, fs.locks.failed, true
	for _, h := range fs.handles.byID {
		writers = append(writers, h.writer)
		state.Handles = append(state.Handles, h.export())
	}
	for _, owners := range fs.locks.byNode {
		for owner, locks := range owners {
			for _, held := range locks {
				state.Locks = append(state.Locks, LockState{owner.family, owner.id, held.handle.id, held.start, held.end})
			}
		}
	}
	return state, writers
}

func (h *handle) export() HandleState {
	exported := HandleState{
		ID: h.id, Node: h.node.id, LockSession: h.lockSession.Load(), Remote: h.remote, Holds: h.holds,
		DeferralFlag: h.deferralFlag, UsesPageCache: h.usesPageCache.Load(), ShortOffsets: h.shortOffsets.export(),
		StaleOffsets: h.ring.staleOffsets, UpdatedPosition: h.ring.updatedPosition, ProgramDirectory: h.programDirectory.getID(),
	}
	next := h.ring.continuation
	exported.RingWrite = RingWriteState{next.thread, h.ring.failedWriter, next.offset, next.end, next.minimumEnd, next.mustBeAtEnd, h.ring.writeFailure}
	if h.ring.lostPosition != nil {
		exported.LostPositions = []uint64{*h.ring.lostPosition}
	}
	for key, expected := range h.ring.retries {
		if key.size == 0 {
			exported.SplitReads = append(exported.SplitReads, SplitReadState{key.thread, key.offset})
		} else {
			exported.ReadRetries = append(exported.ReadRetries, ReadRetryState{key.thread, key.size, key.offset, expected.verdict, expected.attemptCount})
		}
	}
	return exported
}

func (t *nodeTable) exportNodeLocked(n *node) NodeState {
	now := monotime.Now()
	minOffset, maxOffset := n.size.appendOffsets.getRange(0)
	return NodeState{
		ID: n.id, LookupCount: n.lookupCount, ChangedAt: n.changedAt, Reference: n.reference, Attributes: n.attributes, Holds: n.holds, Name: n.name.export(),
		Watcher:         n.watcher,
		MinAppendOffset: minOffset, AppendOffsetCount: maxOffset - minOffset + 1,
		RemovalTime: max(0, time.Duration(n.removalEnd.Load())-now), LinkTime: max(0, time.Duration(n.linkEnd.Load())-now),
		IsDirectory: n.isDirectory, IsLinkable: n.isLinkable.Load(), IsMovePending: n.isMovePending.Load(), IsUnlinked: n.isUnlinked, MayHaveWatch: n.mayHaveWatch.Load(),
		HasHardLinks: n.hasHardLinks, HasPages: n.pages != nil, IsIndexedByFile: t.byFile[n.reference.ID] == n, IsIndexedByName: t.byName[n.name] == n,
	}
}

func (s *systemCallState) export(id uint32) ThreadState {
	split, rename, p, registers := &s.splitWrite, &s.renameLookups, &s.prediction, s.registers.GetRegisters()
	state := ThreadState{
		ID: id, SystemCallID: s.id, TrackerID: caller.GetTrackerID(), IsWalkingAgain: s.isWalkingAgain, DeferredFailures: s.deferredFailures,
		LastDirectory: DirectoryState{s.lastDirectory.getID(), registers},
		LastMove:      DirectoryState{Node: s.movedDirectory.getID()},
		Rename:        RenameState{Files: rename.files},
		Prediction: PredictionState{
			Base:    p.base.getID(),
			Answers: map[NameState]uint64{}, Unverified: map[uint64]protocol.Location{},
		},
	}
	if split.remaining > 0 {
		state.SplitWrite = SplitWriteState{split.handle.id, split.nextOffset, split.remaining, split.written, split.isSent}
	}
	for _, name := range rename.names {
		state.Rename.Names = append(state.Rename.Names, name.export())
	}
	for name, answer := range p.answers {
		state.Prediction.Answers[name.export()] = answer.getID()
	}
	for directory, location := range p.unverified {
		state.Prediction.Unverified[directory.id] = location
	}
	return state
}

// nodeFinder maps IDs to nodes during an import.
type nodeFinder map[uint64]*node

// find makes up a node that the kernel has forgotten, and to which others still point.
func (f nodeFinder) find(id uint64) *node {
	if f[id] == nil && id != 0 {
		// The zero reference would be the root's.
		f[id] = &node{id: id, reference: protocol.Node{ID: protocol.FileID{Inode: math.MaxUint64}}}
	}
	return f[id]
}

func (f nodeFinder) findName(state NameState) entryName {
	return entryName{f.find(state.Parent), state.Name}
}

// importTables fills the tables of a new file system, and returns the files that may have cached pages.
func (fs *fileSystem) importTables(state *TableState, writers []*client.Writer) (cachedFiles []protocol.FileID) {
	nodes := make(nodeFinder, len(state.Nodes))
	nodes[fusedev.RootID] = fs.nodes.get(fusedev.RootID)
	fs.nodes.clock.Store(state.Clock)
	fs.nodes.lastID = state.LastNodeID
	for index := range state.Nodes {
		if imported := fs.nodes.importNode(&state.Nodes[index], nodes); imported.pages != nil {
			cachedFiles = append(cachedFiles, imported.reference.ID)
		}
	}
	fs.handles.lastID, fs.locks.failed = state.LastHandleID, state.FailedUnlocks
	for index, open := range state.Handles {
		h := &handle{id: open.ID, node: nodes.find(open.Node), remote: open.Remote, writer: writers[index], holds: open.Holds, deferralFlag: open.DeferralFlag}
		h.programDirectory = fs.nodes.byID[open.ProgramDirectory]
		h.lockSession.Store(open.LockSession)
		h.usesPageCache.Store(open.UsesPageCache)
		h.shortOffsets.add(open.ShortOffsets)
		h.ring.staleOffsets, h.ring.updatedPosition = open.StaleOffsets, open.UpdatedPosition
		write := open.RingWrite
		h.ring.continuation = writeContinuation{write.Thread, write.Offset, write.End, write.MinimumEnd, write.MustBeAtEnd}
		h.ring.failedWriter, h.ring.writeFailure = write.FailedWriter, write.Failure
		if len(open.LostPositions) > 0 {
			h.ring.lostPosition = &open.LostPositions[0]
		}
		if len(open.ReadRetries) > 0 {
			h.ring.retries = map[retryKey]retry{}
		}
		for _, read := range open.ReadRetries {
			h.ring.retries[retryKey{read.Thread, read.Size, read.Offset}] = retry{verdict: read.Verdict, attemptCount: read.AttemptCount}
		}
		for _, split := range open.SplitReads {
			h.ring.expectRetry(retryKey{thread: split.Thread, offset: split.NextOffset}, retry{})
		}
		if h.node.handles == nil {
			h.node.handles = map[*handle]struct{}{}
		}
		fs.handles.byID[h.id], h.node.handles[h] = h, struct{}{}
	}
	for _, held := range state.Locks {
		locker, owner := fs.handles.byID[held.Handle], lockOwner{held.Family, held.Owner}
		fs.locks.storeLocked(locker.node, owner, append(fs.locks.byNode[locker.node][owner], heldLock{locker, held.Start, held.End}))
	}
	for index := range state.Threads {
		fs.importThread(&state.Threads[index], nodes)
	}
	return cachedFiles
}

func (t *nodeTable) importNode(state *NodeState, nodes nodeFinder) *node {
	n, now := nodes.find(state.ID), monotime.Now()
	n.reference, n.attributes, n.holds, n.name = state.Reference, state.Attributes, state.Holds, nodes.findName(state.Name)
	n.lookupCount, n.changedAt, n.watcher = state.LookupCount, state.ChangedAt, state.Watcher
	n.isDirectory, n.isUnlinked, n.hasHardLinks = state.IsDirectory, state.IsUnlinked, state.HasHardLinks
	n.size.markUnknown()
	n.size.appendOffsets.setRange(state.MinAppendOffset, state.MinAppendOffset+state.AppendOffsetCount-1)
	n.isLinkable.Store(state.IsLinkable)
	n.mayHaveWatch.Store(state.MayHaveWatch)
	n.isMovePending.Store(state.IsMovePending)
	n.hasMoved = n.isDirectory
	n.removalEnd.Store(int64(now + state.RemovalTime))
	n.linkEnd.Store(int64(now + state.LinkTime))
	t.byID[n.id] = n
	if state.IsIndexedByFile {
		t.byFile[n.reference.ID] = n
	}
	if state.IsIndexedByName {
		t.byName[n.name] = n
	}
	if state.HasPages {
		cache, _, _ := t.getPageCache(n)
		cache.isInherited, cache.versions.hasReads = true, true // of an unknown version
	}
	return n
}

func (fs *fileSystem) importThread(state *ThreadState, nodes nodeFinder) {
	t := fs.threads.acquire(state.ID)
	defer fs.threads.release(t)
	split, rename, p := &state.SplitWrite, &state.Rename, &state.Prediction
	registers := state.LastDirectory.SystemCall
	s := &t.state
	*s = systemCallState{registers: registers.GetSystemCall(), isWalkingAgain: state.IsWalkingAgain, deferredFailures: state.DeferredFailures}
	s.lastDirectory, s.movedDirectory = nodes.find(state.LastDirectory.Node), nodes.find(state.LastMove.Node)
	if written := fs.handles.byID[split.Handle]; written != nil {
		s.splitWrite = splitWrite{
			handle: written, nextOffset: split.NextOffset, remaining: split.Remaining, written: split.Written,
			isSent: split.IsSent,
		}
	}
	if state.SystemCallID != 0 && state.TrackerID == caller.GetTrackerID() {
		s.id = state.SystemCallID
	} else if s.splitWrite.handle != nil && registers == (caller.Registers{}) {
		s.id = t.GetSystemCallID() // nothing else links this call's requests; exportTables has dropped the ended calls
	}
	s.renameLookups.files = rename.Files
	for _, name := range rename.Names {
		s.renameLookups.names = append(s.renameLookups.names, nodes.findName(name))
	}
	if registers != (caller.Registers{}) {
		s.prediction = importPrediction(p, nodes)
	}
}

func importPrediction(state *PredictionState, nodes nodeFinder) prediction {
	p := prediction{base: nodes.find(state.Base), unverified: map[*node]protocol.Location{}}
	if len(state.Answers) > 0 {
		p.answers = map[entryName]*node{}
	}
	for name, answer := range state.Answers {
		p.answers[nodes.findName(name)] = nodes.find(answer)
	}
	for directory, location := range state.Unverified {
		p.unverified[nodes.find(directory)] = location
	}
	return p
}
