package inode

import (
	"math"
	"sync/atomic"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// StableDirectory is a directory whose latest lookup still describes the node table: byName
// and byFile have the node, under its own name. Most upcalls of a job repeat such a lookup.
// If the server's reply is the same, only the count changes, and that needs no lock.
//
// Table.stableDirectories has them by name, and changes only under the node table's lock.
type StableDirectory struct {
	Node        *Node
	attributes  protocol.Attributes
	HasMoved    bool
	lookupCount atomic.Int64 // not yet in node.LookupCount; negative once the stability has ended
}

// FindStable returns nil unless name belongs to a StableDirectory.
func (t *Table) FindStable(name EntryName) *StableDirectory {
	value, _ := t.stableDirectories.Load(name)
	stable, _ := value.(*StableDirectory)
	return stable
}

// IsConfirmedBy reports whether entry tells nothing new. s may be nil.
func (s *StableDirectory) IsConfirmedBy(entry *protocol.Entry) bool {
	return s != nil && s.Node.Reference == entry.Node && s.attributes == entry.Attributes && !s.Node.IsMovePending.Load()
}

// CountLookup counts one lookup, and returns false if the stability has ended.
func (s *StableDirectory) CountLookup() bool { return s.lookupCount.Add(1) >= 0 }

// beginStabilityLocked makes directory, which a lookup has put into byName and byFile, a StableDirectory unless its name is contested.
func (t *Table) beginStabilityLocked(directory *Node) {
	t.EndStabilityLocked(directory.Name)
	if !t.nameObserver.IsContestedLocked(directory.Name) {
		t.stableDirectories.Store(directory.Name, &StableDirectory{Node: directory, attributes: directory.Attributes, HasMoved: directory.HasMoved})
	}
}

// EndStabilityLocked removes the StableDirectory of name, and adds its lookups to the node's LookupCount.
// It must be called for each change to the node that has name, and before each use of that count.
func (t *Table) EndStabilityLocked(name EntryName) {
	if stable := t.FindStable(name); stable != nil {
		t.stableDirectories.Delete(name)
		stable.Node.LookupCount += uint64(stable.lookupCount.Swap(math.MinInt64))
	}
}

func (t *Table) endAllStabilityLocked() {
	for name := range t.stableDirectories.Range {
		t.EndStabilityLocked(name.(EntryName))
	}
}
