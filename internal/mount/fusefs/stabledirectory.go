package fusefs

import (
	"math"
	"sync/atomic"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// stableDirectory is a directory whose latest lookup still describes the node table: byName
// and byFile have the node, under its own name. Most upcalls of a job repeat such a lookup.
// If the server's reply is the same, only the count changes, and that needs no lock.
//
// nodeTable.stableDirectories has them by name, and changes only under the node table's lock.
type stableDirectory struct {
	node        *node
	attributes  protocol.Attributes
	hasMoved    bool
	lookupCount atomic.Int64 // not yet in node.lookupCount; negative once the stability has ended
}

// findStable returns nil unless name belongs to a stableDirectory.
func (t *nodeTable) findStable(name entryName) *stableDirectory {
	value, _ := t.stableDirectories.Load(name)
	stable, _ := value.(*stableDirectory)
	return stable
}

// isConfirmedBy reports whether entry tells nothing new. s may be nil.
func (s *stableDirectory) isConfirmedBy(entry *protocol.Entry) bool {
	return s != nil && s.node.reference == entry.Node && s.attributes == entry.Attributes && !s.node.isMovePending.Load()
}

// countLookup counts one lookup, and returns false if the stability has ended.
func (s *stableDirectory) countLookup() bool { return s.lookupCount.Add(1) >= 0 }

// beginStabilityLocked follows a lookup that has put directory into byName and byFile.
func (t *nodeTable) beginStabilityLocked(directory *node) {
	t.endStabilityLocked(directory.name)
	if !t.nameObserver.IsContestedLocked(directory.name) {
		t.stableDirectories.Store(directory.name, &stableDirectory{node: directory, attributes: directory.attributes, hasMoved: directory.hasMoved})
	}
}

// endStabilityLocked accompanies each change to the node that has name, and precedes each use of its lookupCount.
func (t *nodeTable) endStabilityLocked(name entryName) {
	if stable := t.findStable(name); stable != nil {
		t.stableDirectories.Delete(name)
		stable.node.lookupCount += uint64(stable.lookupCount.Swap(math.MinInt64))
	}
}

func (t *nodeTable) endAllStabilityLocked() {
	for name := range t.stableDirectories.Range {
		t.endStabilityLocked(name.(entryName))
	}
}
