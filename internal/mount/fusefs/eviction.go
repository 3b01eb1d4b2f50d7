package fusefs

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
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
	go fs.watchAttachments()
	ids, names := fs.nodes.collectUnused()
	fs.device.Prune(ids)
	if len(ids) > 0 && !kernel.GetFeatures().HasPrune {
		fs.pruneAllNodes()
	}
	for _, name := range names {
		fs.device.InvalidateEntry(name.parent.id, name.name)
	}
}

// pruneAllNodes makes the kernel forget every node that nothing uses. It
// reconfigures the superblock without a change, which runs shrink_dcache_sb.
func (fs *fileSystem) pruneAllNodes() {
	fs.callOnSelf(func(root int, _ *ownCall) {
		context, err := unix.Fspick(root, "", unix.FSPICK_EMPTY_PATH|unix.FSPICK_CLOEXEC)
		if err == nil {
			err = unix.FsconfigReconfigure(context)
			unix.Close(context)
		}
		if err != nil { // The log is written on an ordinary thread, which has the process's descriptors.
			go fs.logger.Error("cannot release unused files, so deleted ones keep their space", "error", err)
		}
	})
}

// collectUnused returns the nodes to prune, and the names of unlinked files that
// the kernel still has. Invalidating such a name works on every kernel, and lets
// the last close evict the file. It waits for a node's second run, since this
// mount's own rename may not yet have given the name to another file.
func (t *nodeTable) collectUnused() (ids []uint64, names []entryName) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.endAllStabilityLocked() // so that each directory's next lookup resets idleSeconds
	for _, file := range t.byID {
		if file.id == fusedev.RootID || file == t.refreshes.hiddenDirectory {
			continue
		}
		file.idleSeconds++
		if len(file.handles) == 0 && (file.isUnlinked || file.idleSeconds%maxIdleSeconds == 0) {
			ids = append(ids, file.id)
		}
		if file.isUnlinked && file.idleSeconds > 1 && t.byName[file.name] == file {
			names = append(names, file.name)
			t.deleteNameLocked(file.name)
		}
	}
	return ids, names
}
