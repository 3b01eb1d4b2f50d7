package inode

import (
	"time"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// NameState is an EntryName.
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
	RemovalTime, LinkTime                                    time.Duration // until RemovalEnd and LinkEnd
	IsDirectory, IsLinkable, IsMovePending, IsUnlinked       bool
	MayHaveWatch                                             bool
	HasHardLinks, HasPages, IsIndexedByFile, IsIndexedByName bool
}

// GetID returns the ID of n, or zero for nil.
func (n *Node) GetID() uint64 {
	if n == nil {
		return 0
	}
	return n.ID
}

// Export returns the form of e in a handoff.
func (e EntryName) Export() NameState { return NameState{e.Parent.GetID(), e.Name} }

// Export returns the state of every node. exportCacheLocked adds that of the node's cache.
func (t *Table) Export(exportCacheLocked func(*Node, *NodeState)) (states []NodeState, clock, lastID uint64) {
	t.Lock()
	defer t.Unlock()
	t.endAllStabilityLocked()
	states = make([]NodeState, 0, len(t.byID))
	for id, known := range t.byID {
		if id == known.ID { // the root is there twice
			states = append(states, t.exportNodeLocked(known))
			exportCacheLocked(known, &states[len(states)-1])
		}
	}
	return states, t.clock.Load(), t.lastID
}

func (t *Table) exportNodeLocked(n *Node) NodeState {
	now := monotime.Now()
	return NodeState{
		ID: n.ID, LookupCount: n.LookupCount, ChangedAt: n.ChangedAt, Reference: n.Reference, Attributes: n.Attributes, Holds: n.Holds, Name: n.Name.Export(),
		Watcher:     n.Watcher,
		RemovalTime: max(0, time.Duration(n.RemovalEnd.Load())-now), LinkTime: max(0, time.Duration(n.LinkEnd.Load())-now),
		IsDirectory: n.IsDirectory, IsLinkable: n.IsLinkable.Load(), IsMovePending: n.IsMovePending.Load(), IsUnlinked: n.isUnlinked, MayHaveWatch: n.MayHaveWatch.Load(),
		HasHardLinks: n.HasHardLinks, IsIndexedByFile: t.byFile[n.Reference.ID] == n, IsIndexedByName: t.byName[n.Name] == n,
	}
}

// Finder maps IDs to nodes during an import.
type Finder struct {
	table *Table
	byID  map[uint64]*Node
}

// Find returns nil for zero. It makes up a node that the kernel has forgotten, and to which others still point.
func (f Finder) Find(id uint64) *Node {
	if f.byID[id] == nil && id != 0 {
		f.byID[id] = f.table.newNode(id, invalidReference, false)
	}
	return f.byID[id]
}

// FindName is the inverse of EntryName.export.
func (f Finder) FindName(state NameState) EntryName {
	return EntryName{f.Find(state.Parent), state.Name}
}

// Import is the inverse of export for a new table, apart from the nodes' caches.
func (t *Table) Import(states []NodeState, clock, lastID uint64) Finder {
	nodes := Finder{t, make(map[uint64]*Node, len(states))}
	nodes.byID[fusedev.RootID] = t.Get(fusedev.RootID)
	t.clock.Store(clock)
	t.lastID = lastID
	for index := range states {
		t.importNode(&states[index], nodes)
	}
	return nodes
}

func (t *Table) importNode(state *NodeState, nodes Finder) {
	n, now := nodes.Find(state.ID), monotime.Now()
	n.Reference, n.Attributes, n.Holds, n.Name = state.Reference, state.Attributes, state.Holds, nodes.FindName(state.Name)
	n.LookupCount, n.ChangedAt, n.Watcher = state.LookupCount, state.ChangedAt, state.Watcher
	n.IsDirectory, n.isUnlinked, n.HasHardLinks = state.IsDirectory, state.IsUnlinked, state.HasHardLinks
	n.IsLinkable.Store(state.IsLinkable)
	n.MayHaveWatch.Store(state.MayHaveWatch)
	n.IsMovePending.Store(state.IsMovePending)
	n.HasMoved = n.IsDirectory
	n.IsUsed.Store(true)
	n.RemovalEnd.Store(int64(now + state.RemovalTime))
	n.LinkEnd.Store(int64(now + state.LinkTime))
	t.byID[n.ID] = n
	if state.IsIndexedByFile {
		t.byFile[n.Reference.ID] = n
	}
	if state.IsIndexedByName {
		t.byName[n.Name] = n
	}
}
