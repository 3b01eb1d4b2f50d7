package fusefs

import (
	"nelmark.example/nelfs/internal/protocol"
)

// DropPages implements client.Kernel.
func (fs *fileSystem) DropPages(files []protocol.FileID) {
	for _, file := range files {
		fs.nodes.mu.Lock()
		cached := fs.nodes.byFile[file]
		fs.nodes.mu.Unlock()
		if cached != nil {
			fs.device.InvalidateInode(cached.id)
		}
	}
}
