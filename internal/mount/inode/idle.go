package inode

import (
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxIdleSeconds is how long the kernel keeps an unused node. A file's costs the
// server a hold, and with zero timeouts saves no round trip.
const maxIdleSeconds = 10

// MarkUnlinked records that files have no name on the server, and returns the IDs of their nodes.
func (t *Table) MarkUnlinked(files []protocol.FileID) (ids []uint64) {
	t.Lock()
	defer t.Unlock()
	for _, file := range files {
		if unlinked := t.byFile[file]; unlinked != nil {
			unlinked.isUnlinked, unlinked.idleSeconds = true, 0
			ids = append(ids, unlinked.ID)
		}
	}
	return ids
}

// CollectUnused returns the nodes to prune, and the names of unlinked files that
// the kernel still has. Invalidating such a name works on every kernel, and lets
// the last close evict the file. It waits for a node's second run, since this
// mount's own rename may not yet have given the name to another file.
func (t *Table) CollectUnused() (ids []uint64, names []EntryName) {
	t.Lock()
	defer t.Unlock()
	t.endAllStabilityLocked() // so that each directory's next lookup resets idleSeconds
	for _, file := range t.byID {
		if file.ID == fusedev.RootID || file == t.hiddenDirectory {
			continue
		}
		file.idleSeconds++
		if len(file.Handles) == 0 && (file.isUnlinked || file.idleSeconds%maxIdleSeconds == 0) {
			ids = append(ids, file.ID)
		}
		if file.isUnlinked && file.idleSeconds > 1 && t.byName[file.Name] == file {
			names = append(names, file.Name)
			t.deleteNameLocked(file.Name)
		}
	}
	return ids, names
}
