package fusefs

import (
	"path"
	"slices"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FindPath implements client.PathFinder, from the names that the kernel was last given.
func (fs *fileSystem) FindPath(file protocol.FileID) (string, bool) {
	nodes := fs.nodes
	nodes.mu.Lock()
	defer nodes.mu.Unlock()
	current := nodes.byFile[file]
	if root := fs.root.reference.Load(); file == (protocol.FileID{}) || root != nil && root.ID == file {
		current = nodes.byID[fusedev.RootID]
	}
	var names []string
	for current := range current.walkToRootLocked {
		if current.id == fusedev.RootID {
			slices.Reverse(names)
			return path.Join(fs.device.GetMountpoint(), path.Join(names...)), true
		}
		names = append(names, current.name.name)
	}
	return "", false
}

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
