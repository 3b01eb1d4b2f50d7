package fusefs

import (
	"nelmark.example/nelfs/internal/fusedev"
	"nelmark.example/nelfs/internal/protocol"
)

// maxIdleSeconds is how long the kernel keeps an unused node. A file's costs the
// server a hold, and with zero timeouts saves no round trip.
const maxIdleSeconds = 10

// EvictFiles implements client.Kernel.
func (fs *fileSystem) EvictFiles(files []protocol.FileID) {
	fs.device.Prune(fs.nodes.markUnlinked(files))
}

func (t *nodeTable) markUnlinked(files []protocol.FileID) (ids []uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, file := range files {
		if unlinked := t.byFile[file]; unlinked != nil {
			unlinked.isUnlinked, unlinked.idleSeconds = true, 0
			ids = append(ids, unlinked.id)
		}
	}
	return ids
}

// evictUnusedNodes runs once a second. It makes the kernel forget idle files,
// and unlinked ones that were in use when EvictFiles came.
func (fs *fileSystem) evictUnusedNodes() {
	fs.forgetMissedResizes()
	go fs.watchOpenDirectories()
	ids, names := fs.nodes.collectUnused()
	fs.device.Prune(ids)
	for _, name := range names {
		fs.device.InvalidateEntry(name.parent.id, name.name)
	}
}

// collectUnused returns the nodes to prune, and the names of unlinked files that
// the kernel still has. Invalidating such a name works on every kernel, and lets
// the last close evict the file. It waits for a node's second run, since this
// mount's own rename may not yet have given the name to another file.
func (t *nodeTable) collectUnused() (ids []uint64, names []entryName) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, file := range t.byID {
		if file.id == fusedev.RootID {
			continue
		}
		file.idleSeconds++
		if len(file.handles) == 0 && (file.isUnlinked || file.idleSeconds%maxIdleSeconds == 0) {
			ids = append(ids, file.id)
		}
		if file.isUnlinked && file.idleSeconds > 1 && t.byName[file.name] == file {
			names = append(names, file.name)
			delete(t.byName, file.name)
		}
	}
	return ids, names
}
