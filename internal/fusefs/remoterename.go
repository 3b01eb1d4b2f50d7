package fusefs

import (
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/caller"
	"nelmark.example/nelfs/internal/protocol"
)

// The kernel assumes that only its own renames move a file. This file keeps it
// from drawing wrong conclusions when a lookup shows another client's rename.

// renameLookups are the results of a thread's lookups in one rename system call,
// in the order of each name's first. The kernel may look a name up twice.
type renameLookups struct {
	origin callOrigin
	names  []entryName
	files  []protocol.FileID // zero after a failure
}

// recordRenameLookup returns the earlier name under which the caller's rename has
// found file too, if any. vfs_rename would then return success without an
// upcall, although another client may have made the same rename in between.
func (u *upcall) recordRenameLookup(name entryName, file protocol.FileID) (source entryName, isFound bool) {
	if u.getSystemCall().Kind != caller.KindRename {
		return entryName{}, false
	}
	lookups := &u.thread.renameLookups
	if lookups.origin != *u.getOrigin() || len(lookups.names) > protocol.MaxPathSize {
		*lookups = renameLookups{origin: *u.getOrigin()}
	}
	index := slices.Index(lookups.names, name)
	if index < 0 {
		index = len(lookups.names)
		lookups.names, lookups.files = append(lookups.names, name), append(lookups.files, file)
	}
	lookups.files[index] = file
	if earlier := slices.Index(lookups.files, file); earlier < index {
		return lookups.names[earlier], true
	}
	return entryName{}, false
}

// isExclusiveRename reports whether the caller renames source to target with
// RENAME_NOREPLACE, which the kernel sends only if it finds no target.
func (u *upcall) isExclusiveRename(source, target entryName) bool {
	origin := u.getOrigin()
	return origin.systemCall.GetFlags()&unix.RENAME_NOREPLACE != 0 &&
		path.Base(origin.paths[0]) == source.name && path.Base(origin.paths[1]) == target.name
}

// directoryMove is a lookup that showed a known directory under a new parent.
// The kernel then moves the directory's one dentry, which repairs getcwd and ".."
// for its users. That fails with ESTALE while a rename or the old parent holds a
// lock, and the kernel repeats some system calls once. The move is pending until
// that thread makes a request on the directory.
type directoryMove foundDirectory

// prepareMove retires the node of a directory whose dentry the kernel could not
// move below the upcall's node, so that the lookup succeeds with a new inode.
func (u *upcall) prepareMove(name string, file protocol.FileID) {
	origin, nodes := u.getOrigin(), u.fs.nodes
	call := &origin.systemCall
	nodes.mu.Lock()
	defer nodes.mu.Unlock()
	directory := nodes.byFile[file]
	if directory == nil || directory.name.parent == u.node && !directory.isMovePending.Load() {
		return
	}
	move := directoryMove{directory, *call}
	// At a path's last component, rename holds the lock itself, and mkdir, link and
	// the like are not repeated.
	isLast := origin.paths[0] == "" || path.Base(origin.paths[0]) == name || path.Base(origin.paths[1]) == name
	mayFail := isLast && (call.Kind == caller.KindRename || call.Kind == caller.KindOtherPath || call.Kind == caller.KindUnknown)
	if mayFail || u.thread.lastMove == move && u.getOwnCall() == nil || directory.isAncestorLocked(u.node) {
		nodes.retireLocked(directory)
		return
	}
	directory.isMovePending.Store(true)
	u.thread.lastMove = move
}

func (u *upcall) confirmMove() {
	if u.thread.lastMove.directory == u.node {
		u.node.isMovePending.Store(false)
		u.thread.lastMove = directoryMove{}
	}
}

// isAncestorLocked reports whether moving n below descendant would make a loop.
func (n *node) isAncestorLocked(descendant *node) bool {
	// Pending moves can leave a loop in the recorded names, hence the bound.
	for range protocol.MaxPathSize {
		if descendant == nil || descendant == n {
			break
		}
		descendant = descendant.name.parent
	}
	return descendant != nil
}
