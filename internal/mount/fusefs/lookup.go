package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/dentry"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (fs *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	u := fs.beginLookup(header)
	defer u.End()
	defer u.dentries.EndLookup()
	status := u.lookUp(inode.EntryName{Parent: u.Node, Name: name}, out)
	if status == fuse.ENOENT {
		u.dentries.RecordAbsence(inode.EntryName{Parent: u.Node, Name: name})
		u.links.PrepareLink()
	}
	return status
}

func (u *activeUpcall) lookUp(name inode.EntryName, out *fuse.EntryOut) fuse.Status {
	if status, isAnswered := u.fs.pages.LookUpHidden(u.Request, name, out); isAnswered {
		return status
	}
	if isAnswered := u.dentries.LookUpTemporary(name, out); isAnswered {
		return fuse.OK
	}
	start := u.fs.dentries.BeginLookup(name)
	if u.dentries.MayBeEarlierWalk(start) {
		return dentry.StatusKeepsDentry
	}
	if status := u.GetDeferredFailure(u.Node.Reference); !status.Ok() {
		return u.failLookup(start, status, out)
	}
	if found, status, isAnswered := u.LookUpPredicted(name, out); found != nil {
		u.dentries.RecordRenameLookup(name, found.Reference.ID)
		return fuse.OK
	} else if status == fuse.ENOENT {
		return status
	} else if isAnswered {
		return u.failLookup(start, status, out)
	}
	clock := u.fs.nodes.GetClock()
	reply, status := u.FindEntry(name)
	if status == fuse.EACCES {
		reply, status = u.dentries.FindWatchedAncestor(name.Name)
	}
	if !status.Ok() {
		return u.failLookup(start, status, out)
	}
	entry := reply.GetLastEntry()
	if found := u.dentries.ConfirmStableDirectory(name, reply); found != nil {
		u.FinishLookup(found, entry, out)
		return fuse.OK
	}
	status, isAnswered := u.dentries.ProtectDentry(start, entry.Node, status, out)
	if isAnswered {
		return status
	}
	purpose := u.Thread.ReadWalkPurpose(u.GetSystemCall())
	if status = u.AuthorizeWatch(purpose, name.Name, entry); status.Ok() {
		status = u.dentries.CheckCoveredFile(name, entry)
	}
	if !status.Ok() {
		return u.failLookup(start, status, out)
	}
	u.dentries.RecordMountHint()
	if purpose == caller.PurposeReference && !entry.Attributes.IsDirectory() {
		u.fs.dentries.RecordFileHint(entry.Node.ID)
	}
	u.dentries.WaitForEarlierWalks(name, entry.Node.ID)
	// An alias node makes the kernel send RENAME, so that the server decides.
	source, isAlias := u.dentries.RecordRenameLookup(name, entry.Node.ID)
	switch fileType := entry.Attributes.GetType(); {
	case isAlias && u.dentries.IsExclusiveRename(source, name), !isAlias && u.dentries.MustHideRenameTarget(name, entry):
		return fuse.ENOENT
	case fileType == unix.S_IFDIR && !isAlias:
		directory := u.dentries.RegisterDirectory(name, reply, clock)
		if directory == nil {
			return fuse.ENOENT
		}
		u.FinishLookup(directory, entry, out)
		return fuse.OK
	case fileType == unix.S_IFIFO, fileType == unix.S_IFSOCK:
		if status := u.AuthorizeSpecialFile(entry); !status.Ok() {
			return u.failLookup(start, status, out)
		}
	}
	found := u.fs.nodes.Register(name, reply, clock, isAlias)
	if !found.IsDirectory {
		u.links.RecordFoundFile(name, found)
	}
	if purpose == caller.PurposeWatch {
		found.MayHaveWatch.Store(true)
	}
	u.fs.pages.DropOutdatedTail(found)
	u.fs.pages.DiscardResizingLookup(found)
	u.FinishLookup(found, entry, out)
	return fuse.OK
}

// failLookup returns the reply to a lookup that has failed with status.
func (u *activeUpcall) failLookup(start dentry.LookupStart, status fuse.Status, out *fuse.EntryOut) fuse.Status {
	u.dentries.RecordRenameLookup(start.Name, protocol.FileID{})
	replacement, isAnswered := u.dentries.ProtectDentry(start, protocol.Node{}, status, out)
	if isAnswered {
		return replacement
	}
	return status
}
