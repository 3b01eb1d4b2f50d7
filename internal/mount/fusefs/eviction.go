package fusefs

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/kernel"
)

// evictUnusedNodes, which runs once a second, makes the kernel forget idle files,
// and unlinked ones that were in use when EvictFiles came.
func (fs *fileSystem) evictUnusedNodes() {
	fs.pages.ForgetMissedResizes()
	go fs.dentries.WatchOpenDirectories()
	go fs.dentries.WatchAttachments()
	ids, names := fs.nodes.CollectUnused()
	fs.device.Prune(ids)
	if len(ids) > 0 && !kernel.GetFeatures().HasPrune {
		fs.pruneAllNodes()
	}
	for _, name := range names {
		fs.device.InvalidateEntry(name.Parent.ID, name.Name)
	}
}

// pruneAllNodes makes the kernel forget every node that nothing uses. It
// reconfigures the superblock without a change, which runs shrink_dcache_sb.
func (fs *fileSystem) pruneAllNodes() {
	fs.ownCalls.RunAtRoot(nil, func(root int) {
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

func (fs *fileSystem) Forget(id, count uint64) {
	forgotten := fs.nodes.Forget(id, count)
	if forgotten == nil {
		return
	}
	fs.device.RemovePagedNode(id)
	if forgotten.Holds != 0 {
		fs.client.Release(forgotten.Reference.ID, forgotten.Holds)
	}
}
