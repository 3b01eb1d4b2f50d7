package fusefs

import (
	"time"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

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

// getID returns the ID of n, or zero for nil.
func (n *node) getID() uint64 {
	if n == nil {
		return 0
	}
	return n.id
}

// export returns the form of e in a handoff.
func (e entryName) export() NameState { return NameState{e.parent.getID(), e.name} }

// export returns the state of every node. exportCacheLocked adds that of the node's cache.
func (t *nodeTable) export(exportCacheLocked func(*node, *NodeState)) (states []NodeState, clock, lastID uint64) {
	t.Lock()
	defer t.Unlock()
	t.endAllStabilityLocked()
	states = make([]NodeState, 0, len(t.byID))
	for id, known := range t.byID {
		if id == known.id { // the root is there twice
			states = append(states, t.exportNodeLocked(known))
			exportCacheLocked(known, &states[len(states)-1])
		}
	}
	return states, t.clock.Load(), t.lastID
}

func (t *nodeTable) exportNodeLocked(n *node) NodeState {
	now := monotime.Now()
	return NodeState{
		ID: n.id, LookupCount: n.lookupCount, ChangedAt: n.changedAt, Reference: n.reference, Attributes: n.attributes, Holds: n.holds, Name: n.name.export(),
		Watcher:     n.watcher,
		RemovalTime: max(0, time.Duration(n.removalEnd.Load())-now), LinkTime: max(0, time.Duration(n.linkEnd.Load())-now),
		IsDirectory: n.isDirectory, IsLinkable: n.isLinkable.Load(), IsMovePending: n.isMovePending.Load(), IsUnlinked: n.isUnlinked, MayHaveWatch: n.mayHaveWatch.Load(),
		HasHardLinks: n.hasHardLinks, IsIndexedByFile: t.byFile[n.reference.ID] == n, IsIndexedByName: t.byName[n.name] == n,
	}
}

// nodeFinder maps IDs to nodes during an import.
type nodeFinder struct {
	table *nodeTable
	byID  map[uint64]*node
}

// find returns nil for zero. It makes up a node that the kernel has forgotten, and to which others still point.
func (f nodeFinder) find(id uint64) *node {
	if f.byID[id] == nil && id != 0 {
		f.byID[id] = f.table.newNode(id, invalidReference, false)
	}
	return f.byID[id]
}

// findName is the inverse of entryName.export.
func (f nodeFinder) findName(state NameState) entryName {
	return entryName{f.find(state.Parent), state.Name}
}

// importNodes is the inverse of export for a new table, apart from the nodes' caches.
func (t *nodeTable) importNodes(states []NodeState, clock, lastID uint64) nodeFinder {
	nodes := nodeFinder{t, make(map[uint64]*node, len(states))}
	nodes.byID[fusedev.RootID] = t.get(fusedev.RootID)
	t.clock.Store(clock)
	t.lastID = lastID
	for index := range states {
		t.importNode(&states[index], nodes)
	}
	return nodes
}

func (t *nodeTable) importNode(state *NodeState, nodes nodeFinder) {
	n, now := nodes.find(state.ID), monotime.Now()
	n.reference, n.attributes, n.holds, n.name = state.Reference, state.Attributes, state.Holds, nodes.findName(state.Name)
	n.lookupCount, n.changedAt, n.watcher = state.LookupCount, state.ChangedAt, state.Watcher
	n.isDirectory, n.isUnlinked, n.hasHardLinks = state.IsDirectory, state.IsUnlinked, state.HasHardLinks
	n.isLinkable.Store(state.IsLinkable)
	n.mayHaveWatch.Store(state.MayHaveWatch)
	n.isMovePending.Store(state.IsMovePending)
	n.hasMoved = n.isDirectory
	n.isUsed.Store(true)
	n.removalEnd.Store(int64(now + state.RemovalTime))
	n.linkEnd.Store(int64(now + state.LinkTime))
	t.byID[n.id] = n
	if state.IsIndexedByFile {
		t.byFile[n.reference.ID] = n
	}
	if state.IsIndexedByName {
		t.byName[n.name] = n
	}
}
