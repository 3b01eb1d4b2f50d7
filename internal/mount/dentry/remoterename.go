package dentry

import (
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel assumes that only its own renames move a file. This file keeps it
// from drawing wrong conclusions when a lookup shows another client's rename.

// RenameLookups are the results of a thread's lookups in one rename system call,
// in the order of each name's first. The kernel may look a name up twice.
type RenameLookups struct {
	names []inode.EntryName
	files []protocol.FileID // zero after a failure
}

// FindFile returns the file that the lookup of name has found, or zero.
func (l RenameLookups) FindFile(name inode.EntryName) protocol.FileID {
	if index := slices.Index(l.names, name); index >= 0 {
		return l.files[index]
	}
	return protocol.FileID{}
}

// RecordRenameLookup returns the earlier name under which the caller's rename has
// found file too, if any. vfs_rename would then return success without an
// upcall, although another client may have made the same rename in between.
func (u *Upcall) RecordRenameLookup(name inode.EntryName, file protocol.FileID) (source inode.EntryName, isFound bool) {
	kind := u.GetSystemCall().Kind
	if kind != caller.KindRename && (kind != caller.KindUnknown || !u.isAtRenamedName()) {
		return inode.EntryName{}, false
	}
	lookups := &u.getState().renameLookups
	if last := len(lookups.names) - 1; kind == caller.KindUnknown && last >= 0 && lookups.names[last] != name { // the state outlives such a call
		*lookups = RenameLookups{lookups.names[last:], lookups.files[last:]}
	}
	if len(lookups.names) > protocol.MaxPathSize {
		*lookups = RenameLookups{}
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
	return inode.EntryName{}, false
}

// TakeRenameLookups removes and returns the lookups that have preceded the caller's RENAME.
func (u *Upcall) TakeRenameLookups() (lookups RenameLookups) {
	state := u.getState()
	lookups, state.renameLookups = state.renameLookups, RenameLookups{}
	return lookups
}

// isAtRenamedName reports whether a caller whose system call cannot be decoded looks up the source or target of a rename.
func (u *Upcall) isAtRenamedName() bool {
	stack := u.Thread.ReadKernelStack()
	return stack.ContainsAny("renameat", "sys_rename") && !stack.IsInnerComponent()
}

// IsExclusiveRename reports whether the caller renames source to target with
// RENAME_NOREPLACE, which the kernel sends only if it finds no target.
func (u *Upcall) IsExclusiveRename(source, target inode.EntryName) bool {
	paths := u.GetPaths()
	return u.GetSystemCall().GetFlags()&unix.RENAME_NOREPLACE != 0 &&
		path.Base(paths[0]) == source.Name && path.Base(paths[1]) == target.Name
}

// MustHideRenameTarget reports whether the kernel would refuse the caller's rename for the types of target and
// of a source that has changed since its lookup, or is its ancestor. If it finds no target it sends RENAME, so that the server decides.
// It then also invalidates the target's dentry, so a directory that is in use is never hidden.
func (u *Upcall) MustHideRenameTarget(name inode.EntryName, target *protocol.Entry) bool {
	if !u.isReplacingRename() {
		return false
	}
	paths, lookups, t := u.GetPaths(), &u.getState().renameLookups, u.tracker
	index := slices.Index(lookups.names, name) - 1
	for earlier := index; earlier >= 0 && lookups.names[index].Name != path.Base(paths[0]); earlier-- {
		if u.isBelowAliased(u.Node, lookups.files[earlier]) { // the source may have been a component of the target's path
			index = earlier
		}
	}
	if index < 0 || name.Name != path.Base(paths[1]) || lookups.names[index].Name != path.Base(paths[0]) {
		return false
	}
	sourceName := lookups.names[index]
	t.nodes.Lock()
	source, known := t.nodes.FindFileLocked(lookups.files[index]), t.nodes.FindFileLocked(target.Node.ID)
	isRefused := source != nil && source.IsDirectory != target.Attributes.IsDirectory()
	isInUse := known != nil && (t.isAttachedLocked(known) || known.IsDirectory && (known.Watcher != nil || len(known.Handles) > 0))
	t.nodes.Unlock()
	if !isRefused || isInUse || !u.isAtLastComponent() {
		return false
	}
	if !u.isBelowAliased(u.Node, source.Reference.ID) && !u.hasSourceChanged(sourceName, source) {
		return false
	}
	_, isAttached := u.tracker.ScanAttachments()[known]
	return !isAttached
}

// hasSourceChanged reports whether source may have lost sourceName since the caller's lookup.
func (u *Upcall) hasSourceChanged(sourceName inode.EntryName, source *inode.Node) bool {
	user, _ := u.ReadCredentials() // the lookup has read them already
	reply, status := u.tracker.server.SendForThread(u.Header.Pid, &protocol.Request{Op: protocol.OpLookup, Caller: user, Target: protocol.Location{Base: sourceName.Parent.Reference, Path: sourceName.Name}})
	if !status.Ok() {
		return status == fuse.ENOENT || status == kernel.StatusStale
	}
	u.tracker.server.ReleaseHolds(reply)
	// A source that has left its name and returned has a new ctime.
	current := reply.GetLastEntry()
	return current.Node.ID != source.Reference.ID || current.Attributes.ChangeTime != u.tracker.nodes.GetAttributes(source).ChangeTime
}

// RegisterDirectory is register for a lookup that has found a directory. It returns nil to hide a rename's target: see renameloop.go.
//
// If its one dentry has another parent, the kernel moves that, which repairs getcwd and ".."
// for its users. The move fails with ESTALE while a rename or the old parent holds a lock. So it is
// attempted only if the kernel would walk again. Otherwise the lookup succeeds with a
// new inode, and the node retires. A watched node never does, since no refresh would find it
// again: the new inode is an alias, which serves this call alone, and reattachWatch makes the move.
//
// The kernel applies concurrent replies in any order, so after a directory's first move the table
// cannot tell where the dentry is. Only a revalidation, which moves nothing, is then certain to succeed.
func (u *Upcall) RegisterDirectory(name inode.EntryName, reply *protocol.Reply, clock uint64) *inode.Node {
	state, t, file := u.getState(), u.tracker, reply.GetLastEntry().Node.ID
	holdsParent := u.mayHoldParentLock(name.Name)
	isLastWalk := holdsParent || u.MayBeLastWalk() && !u.IsOwnCall()
	t.nodes.Lock()
	defer t.nodes.Unlock()
	known := t.nodes.FindFileLocked(file)
	if known != nil && known.MayMoveLocked(u.Node) && (isLastWalk || known.IsReserved && !known.IsUsed.Load() || known.IsAncestorLocked(u.Node)) {
		appearsInPlace := known.Name.Parent == u.Node && !known.IsMovePending.Load()
		isMovableWatch := known.Watcher != nil && !known.IsAncestorLocked(u.Node)
		t.nodes.Unlock()
		isKept := u.isRevalidation(appearsInPlace) || u.prepareAttachedMove(known, holdsParent) ||
			isMovableWatch && u.prepareWatchedMove(known, holdsParent, appearsInPlace)
		isHidden := !isKept && isMovableWatch && u.isTargetAboveSource(name, file)
		t.nodes.Lock()
		switch current := t.nodes.FindFileLocked(file); {
		case current == nil, isKept && current == known:
		case current.Watcher != nil:
			state.aliasedWatches = append(state.aliasedWatches, current)
			go u.tracker.reattachWatch(current)
			if isHidden {
				return nil
			}
			return t.nodes.RegisterLocked(name, reply, clock, true)
		default:
			t.nodes.RetireLocked(current)
		}
	}
	if known = t.nodes.FindFileLocked(file); known != nil && known.Name != name {
		t.nodes.EndStabilityLocked(known.Name)
		known.HasMoved = true // a rename in progress may move the dentry, and RecordRename then misses it
		if known.Name.Parent != u.Node {
			t.nodes.MarkMovePendingLocked(known)
		}
		if known.Watcher != nil && !u.IsOwnCall() { // the reply may predate a rename, and so move the dentry back
			go u.tracker.reattachWatch(known)
		}
	}
	found := t.nodes.RegisterLocked(name, reply, clock, false)
	found.IsReserved = found.IsReserved || isLastWalk
	if found.HasMoved {
		state.movedDirectory = found
	}
	return found
}

// mayHoldParentLock reports whether name may be the last component of a call that changes its
// parent. Then rename holds the locks of a move itself, mkdir, link and the like
// do not walk again, and an open needs its second walk for SendCreate.
func (u *Upcall) mayHoldParentLock(name string) bool {
	switch call := u.GetSystemCall(); {
	case call.Kind == caller.KindRename, call.Kind == caller.KindOtherPath && !call.UsesTargetAttributes(), call.Kind == caller.KindUnknown,
		call.Kind == caller.KindOpen && call.GetFlags()&unix.O_CREAT != 0:
		paths := u.GetPaths()
		return paths[0] == "" || path.Base(paths[0]) == name || path.Base(paths[1]) == name
	default:
		return false
	}
}

// prepareAttachedMove returns whether directory is attached. A new inode would hide its mounts, so the
// mount moves the dentry below the upcall's node, with retries. The caller's move then needs no lock.
func (u *Upcall) prepareAttachedMove(directory *inode.Node, holdsParent bool) (isAttached bool) {
	if _, isAttached = u.tracker.ScanAttachments()[directory]; !isAttached {
		return false
	}
	if holdsParent || u.IsOwnCall() {
		user, _ := u.ReadCredentials() // the lookup has read them already
		go u.tracker.repairAttached(directory, &user)
	} else {
		u.moveBelowParent(directory)
	}
	return true
}

// prepareWatchedMove returns whether the lookup may name a watched directory's own inode. An alias must not
// become a working directory or stay open. If a rename moves one, the directory's users follow only afterwards.
func (u *Upcall) prepareWatchedMove(directory *inode.Node, holdsParent, appearsInPlace bool) bool {
	switch call := u.GetSystemCall(); {
	case call.Kind == caller.KindRename: // if the table is wrong, the second walk gets the alias
		return appearsInPlace && !u.MayBeLastWalk()
	case holdsParent, u.IsOwnCall():
		return false
	case call.Number == unix.SYS_CHDIR, call.Kind == caller.KindOpen, call.Kind == caller.KindOpenHow:
		return u.moveBelowParent(directory)
	default:
		return false
	}
}

// moveBelowParent reports whether it has given a directory's dentry a temporary name in the upcall's node.
func (u *Upcall) moveBelowParent(directory *inode.Node) bool {
	location := ""
	if u.Node.ID != fusedev.RootID {
		if location = u.tracker.getKnownLocation(u.Node); location == "" {
			return false
		}
	}
	user, _ := u.ReadCredentials() // the lookup has read them already
	return u.tracker.moveToTemporaryName(directory, location, &user)
}

// ReattachAliased repairs the watched directories to whose aliases the kernel may apply the caller's rename or removal.
func (u *Upcall) ReattachAliased() {
	for _, directory := range u.getState().aliasedWatches {
		go u.tracker.reattachWatch(directory)
	}
}

// ConfirmMove ends a pending move, and must be called at the start of each upcall. A request on the directory shows that the thread's
// latest lookup has moved the dentry. Any other may start the walk that follows a failure.
func (u *Upcall) ConfirmMove() {
	if u.Node != nil && !u.Node.IsUsed.Load() {
		u.Node.IsUsed.Store(true)
	}
	switch state := u.state; state.movedDirectory {
	case nil:
	case u.Node:
		u.Node.IsMovePending.Store(false)
		state.movedDirectory = nil
	default:
		state.movedDirectory = nil
		u.MarkLastWalk()
	}
}
