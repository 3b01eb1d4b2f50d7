package fusefs

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	u := fs.beginUpcall(header)
	defer u.end()
	defer u.endLookup()
	status := u.lookUp(entryName{u.node, name}, out)
	if status == fuse.ENOENT {
		if fs.nodes.recordAbsence(entryName{u.node, name}) && u.mayHoldParentLock(name) {
			u.waitForEarlierWalks(entryName{u.node, name}, protocol.FileID{})
		}
		u.prepareLink()
	}
	return status
}

func (u *upcall) lookUp(name entryName, out *fuse.EntryOut) fuse.Status {
	if status, isAnswered := u.lookUpHidden(name, out); isAnswered {
		return status
	}
	if isAnswered := u.lookUpTemporary(name, out); isAnswered {
		return fuse.OK
	}
	start := u.fs.nodes.beginLookup(name)
	if u.mayBeEarlierWalk(start) {
		return statusKeepsDentry
	}
	if status := u.getDeferredFailure(u.node.reference); !status.Ok() {
		return u.failLookup(start, status, out)
	}
	if status, isAnswered := u.lookUpPredicted(name, out); isAnswered && (status.Ok() || status == fuse.ENOENT) {
		return status
	} else if isAnswered {
		return u.failLookup(start, status, out)
	}
	clock := u.fs.nodes.getClock()
	reply, status := u.findEntry(name)
	if status == fuse.EACCES {
		reply, status = u.findWatchedAncestor(name.name)
	}
	if !status.Ok() {
		return u.failLookup(start, status, out)
	}
	entry := reply.GetLastEntry()
	if found := u.confirmStableDirectory(name, reply); found != nil {
		u.finishLookup(found, entry, out)
		return fuse.OK
	}
	status, isAnswered := u.protectDentry(start, entry.Node, status, out)
	if isAnswered {
		return status
	}
	purpose := u.thread.ReadWalkPurpose(u.getSystemCall())
	if status = u.authorizeWatch(purpose, name.name, entry); status.Ok() {
		status = u.checkCoveredFile(name, entry)
	}
	if !status.Ok() {
		return u.failLookup(start, status, out)
	}
	u.recordMountHint()
	if purpose == caller.PurposeReference && !entry.Attributes.IsDirectory() {
		u.fs.nodes.recordFileHint(entry.Node.ID)
	}
	u.waitForEarlierWalks(name, entry.Node.ID)
	// An alias node makes the kernel send RENAME, so that the server decides.
	source, isAlias := u.recordRenameLookup(name, entry.Node.ID)
	switch fileType := entry.Attributes.GetType(); {
	case isAlias && u.isExclusiveRename(source, name), !isAlias && u.mustHideRenameTarget(name, entry):
		return fuse.ENOENT
	case fileType == unix.S_IFDIR && !isAlias:
		directory := u.registerDirectory(name, reply, clock)
		if directory == nil {
			return fuse.ENOENT
		}
		u.finishLookup(directory, entry, out)
		return fuse.OK
	case fileType == unix.S_IFIFO, fileType == unix.S_IFSOCK:
		if status := u.authorizeSpecialFile(name.name, entry); !status.Ok() {
			return u.failLookup(start, status, out)
		}
	}
	found := u.fs.nodes.register(name, reply, clock, isAlias)
	if !found.isDirectory {
		u.recordFoundFile(name, found)
	}
	if purpose == caller.PurposeWatch {
		found.mayHaveWatch.Store(true)
	}
	u.fs.dropOutdatedTail(found)
	u.fs.discardResizingLookup(found)
	u.finishLookup(found, entry, out)
	return fuse.OK
}

// finishLookup gives the kernel a node whose lookup has been counted.
func (u *upcall) finishLookup(found *node, entry *protocol.Entry, out *fuse.EntryOut) {
	fillEntry(out, found, entry)
	u.thread.lastNode = found
	if found.isDirectory {
		state := u.getState()
		state.lastDirectory, state.lastAttributes = found, nil
		if u.mayKeepAnswers() {
			state.lastAttributes = &entry.Attributes
		}
	}
}

// failLookup returns the reply to a lookup that has failed with status.
func (u *upcall) failLookup(start lookupStart, status fuse.Status, out *fuse.EntryOut) fuse.Status {
	u.recordRenameLookup(start.name, protocol.FileID{})
	replacement, isAnswered := u.protectDentry(start, protocol.Node{}, status, out)
	if isAnswered {
		return replacement
	}
	return status
}

// authorizeSpecialFile checks a FIFO or socket at its lookup, because the kernel
// opens or connects to it without another upcall.
func (u *upcall) authorizeSpecialFile(name string, entry *protocol.Entry) fuse.Status {
	mask := u.getSpecialFileAccess(name, &entry.Attributes)
	if mask == 0 {
		return fuse.OK
	}
	return u.checkAccess(entry, mask)
}

// checkAccess asks the server whether the caller has the access in mask to a file that it has looked up.
func (u *upcall) checkAccess(entry *protocol.Entry, mask uint32) fuse.Status {
	credentials, status := u.readCredentials()
	if status.Ok() {
		var reply *protocol.Reply
		request := &protocol.Request{Op: protocol.OpAccess, Caller: credentials, Target: protocol.Location{Base: entry.Node}, Mode: mask}
		if reply, status = u.fs.send(request); reply != nil {
			u.fs.releaseHolds(reply)
		}
	}
	return status
}

// getSpecialFileAccess returns the access that the caller's system call can gain.
func (u *upcall) getSpecialFileAccess(name string, attributes *protocol.Attributes) uint32 {
	// A call that cannot be decoded, and a descriptor from O_PATH, can gain any
	// access. The owner could gain it by chmod anyway.
	anyAccess := uint32(unix.R_OK | unix.W_OK)
	if attributes.GetType() == unix.S_IFSOCK {
		anyAccess = unix.W_OK
	}
	isOwner := attributes.UID == u.header.Uid
	switch call := u.getSystemCall(); call.Kind {
	case caller.KindSocket:
		return unix.W_OK
	case caller.KindOpen:
		return getOpenAccess(call.GetFlags(), anyAccess, isOwner)
	case caller.KindOpenHow:
		if flags, ok := u.thread.ReadOpenHowFlags(call); ok && isOwner {
			return getOpenAccess(flags, anyAccess, isOwner)
		}
		return u.findAccessFromStack(name, anyAccess)
	case caller.KindUnknown, caller.KindWrite, caller.KindWriteVector, caller.KindResize:
		if isOwner {
			return 0
		}
		return u.findAccessFromStack(name, anyAccess)
	default:
		return 0
	}
}

// findAccessFromStack is getSpecialFileAccess for another user's file, if the registers do not show the access.
// The stack cannot be forged, but the flags of an open can. So an open needs some access whatever they say:
// with that, the caller could reopen a FIFO through /proc/self/fd anyway, and a socket cannot be opened.
func (u *upcall) findAccessFromStack(name string, anyAccess uint32) (mask uint32) {
	switch stack := u.thread.ReadKernelStack(); {
	case stack.CannotUseSpecialFile():
		return 0
	case stack.IsOpen():
		for _, flags := range u.thread.ListOpenFlags(stack, name) {
			mask |= getOpenAccess(flags, anyAccess, false)
		}
	}
	return cmp.Or(mask, anyAccess)
}

// getOpenAccess returns the access that an open of a special file needs.
func getOpenAccess(flags, anyAccess uint32, isOwner bool) uint32 {
	switch {
	case flags&unix.O_DIRECTORY != 0, flags&unix.O_PATH != 0 && isOwner:
		return 0
	case flags&unix.O_PATH != 0:
		return anyAccess
	case flags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL: // fails with EEXIST
		return 0
	case flags&unix.O_ACCMODE == unix.O_WRONLY:
		return unix.W_OK
	case flags&(unix.O_ACCMODE|unix.O_TRUNC) == unix.O_RDONLY:
		return unix.R_OK
	default:
		return unix.R_OK | unix.W_OK
	}
}
