package inode

import (
	"path"
	"slices"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// WalkToRootLocked yields n, which may be nil, and its recorded ancestors. Pending moves can leave
// a loop in the recorded names, whose nodes it may yield several times before it ends (Brent's algorithm).
func (n *Node) WalkToRootLocked(yield func(*Node) bool) {
	var checkpoint *Node
	for count := 1; n != nil && n != checkpoint && yield(n); n, count = n.Name.Parent, count+1 {
		if count&(count-1) == 0 {
			checkpoint = n
		}
	}
}

// IsAncestorLocked reports whether moving n below descendant would make a loop.
func (n *Node) IsAncestorLocked(descendant *Node) bool {
	for ancestor := range descendant.WalkToRootLocked {
		if ancestor == n {
			return true
		}
	}
	return false
}

// IsAtOrBelow reports whether n or one of its ancestors is a node of directory.
func (t *Table) IsAtOrBelow(n *Node, directory protocol.FileID) bool {
	t.Lock()
	defer t.Unlock()
	for ancestor := range n.WalkToRootLocked {
		if ancestor.Reference.ID == directory {
			return true
		}
	}
	return false
}

// FindKnownParent returns the directory of a node's latest name, or nil if the kernel has forgotten that.
func (t *Table) FindKnownParent(child *Node) *Node {
	t.Lock()
	defer t.Unlock()
	return t.byID[child.Name.Parent.GetID()]
}

// FindPath returns the path of file below the root, from the names that the kernel was last given.
func (t *Table) FindPath(file protocol.FileID) (_ string, isFound bool) {
	t.Lock()
	defer t.Unlock()
	var names []string
	for current := range t.byFile[file].WalkToRootLocked {
		if current.ID == fusedev.RootID {
			slices.Reverse(names)
			return path.Join(names...), true
		}
		names = append(names, current.Name.Name)
	}
	return "", false
}
