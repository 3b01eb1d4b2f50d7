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
	// Pending moves can leave a loop in the recorded names, hence the bound.
	for ; current != nil && len(names) < protocol.MaxPathSize/2; current = current.name.parent {
		if current.id == fusedev.RootID {
			slices.Reverse(names)
			return path.Join(fs.device.GetMountpoint(), path.Join(names...)), true
		}
		names = append(names, current.name.name)
	}
	return "", false
}
