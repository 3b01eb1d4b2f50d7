package fusefs

import (
	"path"
	"slices"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// walkToRootLocked yields n, which may be nil, and its recorded ancestors. Pending moves can leave
// a loop in the recorded names, whose nodes it may yield several times before it ends (Brent's algorithm).
func (n *node) walkToRootLocked(yield func(*node) bool) {
	var checkpoint *node
	for count := 1; n != nil && n != checkpoint && yield(n); n, count = n.name.parent, count+1 {
		if count&(count-1) == 0 {
			checkpoint = n
		}
	}
}

// isAncestorLocked reports whether moving n below descendant would make a loop.
func (n *node) isAncestorLocked(descendant *node) bool {
	for ancestor := range descendant.walkToRootLocked {
		if ancestor == n {
			return true
		}
	}
	return false
}

// isAtOrBelow reports whether n or one of its ancestors is a node of directory.
func (t *nodeTable) isAtOrBelow(n *node, directory protocol.FileID) bool {
	t.Lock()
	defer t.Unlock()
	for ancestor := range n.walkToRootLocked {
		if ancestor.reference.ID == directory {
			return true
		}
	}
	return false
}

// findKnownParent returns the directory of a node's latest name, or nil if the kernel has forgotten that.
func (t *nodeTable) findKnownParent(child *node) *node {
	t.Lock()
	defer t.Unlock()
	return t.byID[child.name.parent.getID()]
}

// findDirectory returns the last of the directories that the server has found
// under names, from base on, if the kernel's dentries form that same path.
func (t *nodeTable) findDirectory(base *node, names []string, found []protocol.Node) *node {
	t.Lock()
	defer t.Unlock()
	for index, name := range names {
		base = t.byName[entryName{base, name}]
		if base == nil || base.reference != found[index] || base.isMovePending.Load() || t.byFile[base.reference.ID] != base {
			return nil
		}
	}
	return base
}

// findPath returns the path of file below the root, from the names that the kernel was last given.
func (t *nodeTable) findPath(file protocol.FileID) (_ string, isFound bool) {
	t.Lock()
	defer t.Unlock()
	var names []string
	for current := range t.byFile[file].walkToRootLocked {
		if current.id == fusedev.RootID {
			slices.Reverse(names)
			return path.Join(names...), true
		}
		names = append(names, current.name.name)
	}
	return "", false
}
