package fusefs

import (
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel assumes that only its own renames move a file. This file keeps it
// from drawing wrong conclusions when a lookup shows another client's rename.

// renameLookups are the results of a thread's lookups in one rename system call,
// in the order of each name's first. The kernel may look a name up twice.
type renameLookups struct {
	names []entryName
	files []protocol.FileID // zero after a failure
}

// recordRenameLookup returns the earlier name under which the caller's rename has
// found file too, if any. vfs_rename would then return success without an
// upcall, although another client may have made the same rename in between.
func (u *upcall) recordRenameLookup(name entryName, file protocol.FileID) (source entryName, isFound bool) {
	if u.getSystemCall().Kind != caller.KindRename {
		return entryName{}, false
	}
	lookups := &u.getState().renameLookups
	if len(lookups.names) > protocol.MaxPathSize {
		*lookups = renameLookups{}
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
	paths := u.getPaths()
	return u.getSystemCall().GetFlags()&unix.RENAME_NOREPLACE != 0 &&
		path.Base(paths[0]) == source.name && path.Base(paths[1]) == target.name
}

// registerDirectory is register for a lookup that has found a directory.
//
// If its one dentry has another parent, the kernel moves that, which repairs getcwd and ".."
// for its users. The move fails with ESTALE while a rename or the old parent holds a lock. So it is
// attempted only if the kernel would walk again. Otherwise the node retires, and the lookup
// succeeds with a new inode.
//
// The kernel applies concurrent replies in any order, so after a directory's first move the table
// cannot tell where the dentry is. Only a revalidation, which moves nothing, is then certain to succeed.
func (u *upcall) registerDirectory(name entryName, reply *protocol.Reply, clock uint64) *node {
	state, t, file := u.getState(), u.fs.nodes, reply.GetLastEntry().Node.ID
	holdsParent := u.mayHoldParentLock(name.name)
	isLastWalk := holdsParent || state.mayBeLastWalk && u.getOwnCall() == nil
	t.mu.Lock()
	defer t.mu.Unlock()
	known := t.byFile[file]
	if known != nil && known.mayMoveLocked(u.node) && (isLastWalk || known.isReserved && !known.isUsed.Load() || known.isAncestorLocked(u.node)) {
		appearsInPlace := known.name.parent == u.node && !known.isMovePending.Load()
		t.mu.Unlock()
		isKept := u.isRevalidation(appearsInPlace) || u.prepareAttachedMove(known, holdsParent)
		t.mu.Lock()
		if current := t.byFile[file]; current != nil && (!isKept || current != known) {
			t.retireLocked(current)
		}
	}
	if known = t.byFile[file]; known != nil && known.name != name {
		t.endStabilityLocked(known.name)
		known.hasMoved = true // a rename in progress may move the dentry, and recordRename then misses it
		if known.name.parent != u.node {
			t.markMovePendingLocked(known)
		}
	}
	found := t.registerLocked(name, reply, clock, false)
	found.isReserved = found.isReserved || isLastWalk
	if found.hasMoved {
		state.movedDirectory = found
	}
	return found
}

func (n *node) mayMoveLocked(parent *node) bool { return n.hasMoved || n.name.parent != parent }

func (t *nodeTable) markMovePendingLocked(directory *node) {
	t.endStabilityLocked(directory.name)
	directory.hasMoved = true
	directory.isMovePending.Store(true)
}

// mayHoldParentLock reports whether name may be the last component of a call that changes its
// parent. Then rename holds the locks of a move itself, mkdir, link and the like
// do not walk again, and an open needs its second walk for sendCreate.
func (u *upcall) mayHoldParentLock(name string) bool {
	switch call := u.getSystemCall(); {
	case call.Kind == caller.KindRename, call.Kind == caller.KindOtherPath && !call.UsesTargetAttributes(), call.Kind == caller.KindUnknown,
		call.Kind == caller.KindOpen && call.GetFlags()&unix.O_CREAT != 0:
		paths := u.getPaths()
		return paths[0] == "" || path.Base(paths[0]) == name || path.Base(paths[1]) == name
	default:
		return false
	}
}

// prepareAttachedMove returns whether directory is attached. A new inode would hide its mounts, so the
// mount moves the dentry below the upcall's node, with retries. The caller's move then needs no lock.
func (u *upcall) prepareAttachedMove(directory *node, holdsParent bool) (isAttached bool) {
	if _, isAttached = u.fs.scanAttachments()[directory]; !isAttached {
		return false
	}
	user, _ := u.readCredentials() // the lookup has read them already
	if holdsParent || u.getOwnCall() != nil {
		go u.fs.repairAttached(directory, &user)
	} else if u.node.id == fusedev.RootID {
		u.fs.moveToTemporaryName(directory, "", &user)
	} else if location := u.fs.getKnownLocation(u.node); location != "" {
		u.fs.moveToTemporaryName(directory, location, &user)
	}
	return true
}

// confirmMove begins each upcall. A request on the directory shows that the thread's
// latest lookup has moved the dentry. Any other may start the walk that follows a failure.
func (u *upcall) confirmMove() {
	if u.node != nil && !u.node.isUsed.Load() {
		u.node.isUsed.Store(true)
	}
	switch state := &u.thread.state; state.movedDirectory {
	case nil:
	case u.node:
		u.node.isMovePending.Store(false)
		state.movedDirectory = nil
	default:
		state.movedDirectory, state.mayBeLastWalk = nil, true
	}
}

// requestSecondWalk returns the status for which the kernel walks the caller's path again, once.
func (u *upcall) requestSecondWalk() fuse.Status {
	u.getState().mayBeLastWalk = true
	return statusStale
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
