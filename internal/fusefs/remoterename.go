package fusefs

import (
	"path"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/caller"
	"nelmark.example/nelfs/internal/protocol"
)

// The kernel assumes that only its own renames move a file. This file keeps it
// from drawing wrong conclusions when a lookup shows another client's rename.

// foundFile is the result of a thread's previous lookup.
type foundFile struct {
	file       protocol.FileID
	name       entryName
	systemCall caller.SystemCall
}

// isSourceOfRename reports whether the caller is in a rename whose source was
// also file. vfs_rename would return success without an upcall, although another
// client may have made the same rename between the two lookups. Such a target
// gets an alias node, so that the kernel sends RENAME and the server decides.
func (u *upcall) isSourceOfRename(name entryName, file protocol.FileID) bool {
	call, last := u.getSystemCall(), &u.thread.lastFound
	if call.Kind == caller.KindRename && last.file == file && last.name != name && last.systemCall == *call {
		return true
	}
	*last = foundFile{file, name, *call}
	return false
}

// isTargetOfExclusiveRename reports whether name is the target of a
// RENAME_NOREPLACE, which the kernel sends only if it finds no target.
func (u *upcall) isTargetOfExclusiveRename(name entryName) bool {
	call := u.getSystemCall()
	return call.GetFlags()&unix.RENAME_NOREPLACE != 0 && path.Base(u.thread.ReadPaths(call)[1]) == name.name
}

// directoryMove is a lookup that showed a known directory under a new parent.
// The kernel then moves the directory's one dentry, which repairs getcwd and ".."
// for its users. That fails with ESTALE while a rename or the old parent holds a
// lock, and the kernel repeats the system call once. The move is pending until
// that thread makes a request on the directory.
type directoryMove struct {
	directory  *node
	systemCall caller.SystemCall
}

// prepareMove retires the node of a directory whose dentry the kernel could not
// move below the upcall's node, so that the lookup succeeds with a new inode.
func (u *upcall) prepareMove(file protocol.FileID) {
	call, nodes := u.getSystemCall(), u.fs.nodes
	nodes.mu.Lock()
	defer nodes.mu.Unlock()
	directory := nodes.byFile[file]
	if directory == nil || directory.name.parent == u.node && !directory.isMovePending.Load() {
		return
	}
	move := directoryMove{directory, *call}
	if call.Kind == caller.KindRename || u.thread.lastMove == move || directory.isAncestorLocked(u.node) {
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
