package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// GetAttributes returns the current attributes of the upcall's node. A removed
// directory keeps its last ones, with no links.
func (u *activeUpcall) getAttributes(isForSeek, includesStores bool) (*protocol.Entry, fuse.Status) {
	startClock := u.fs.nodes.GetClock()
	reply, status := fetchAttributes(u.Send, includesStores)
	if status == fuse.EACCES {
		status = u.retryAsOpener(func() (status fuse.Status) {
			reply, status = fetchAttributes(u.SendToServer, includesStores)
			return status
		})
	}
	switch {
	case status.Ok():
		entry := reply.GetLastEntry()
		u.fs.nodes.SetObservedAttributes(u.Node, &entry.Attributes, startClock)
		u.fs.pages.DropOutdatedTail(u.Node)
		switch {
		case !u.Node.IsLosingLink(entry) && (!u.Node.MayGainLink(entry) || !u.fs.links.HasLink(u.Node)):
		case isForSeek: // it uses the kernel's copy of the size, and shows no link count
			entry.Attributes.LinkCount++
		default: // the kernel shows this reply and keeps nothing of it
			u.fs.device.InvalidateAttributes(u.Node.ID)
		}
		return entry, fuse.OK
	case u.IsRemovedDirectory(status):
		entry := &protocol.Entry{Node: u.Node.Reference, Attributes: u.fs.nodes.GetAttributes(u.Node)}
		entry.Attributes.LinkCount = 0
		return entry, fuse.OK
	default:
		return nil, status
	}
}

func (u *activeUpcall) getAttributesForStat(isForSeek bool) (*protocol.Entry, fuse.Status) {
	clock := u.fs.nodes.GetClock() // a forwarded reply is older, but HasNewerState has found no change since
	entry, status := u.getAttributes(isForSeek, !isForSeek)
	if status.Ok() && entry.Attributes.GetType() == unix.S_IFREG {
		status = u.fs.pages.ConfirmReplySize(u.Request, &entry.Attributes, clock)
	}
	return entry, status
}

func (fs *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	if status, isAnswered := fs.pages.AnswerDetachedStat(u.Request, out); isAnswered {
		return status
	}
	entry, status := u.getAttributesForStat(in.Flags()&fuse.FUSE_GETATTR_FH != 0)
	if status.Ok() {
		out.Attr = inode.ConvertAttributes(entry)
	}
	return status
}

func (fs *fileSystem) Statx(_ <-chan struct{}, in *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	entry, status := u.getAttributesForStat(false)
	if status.Ok() {
		out.Statx = inode.ConvertStatx(entry)
	}
	return status
}

func (fs *fileSystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	// An empty request is chown(-1, -1), or the kernel's wish to clear setuid bits
	// before a change that will clear them on the server.
	if in.Valid&^fuse.FATTR_FH == 0 && u.GetSystemCall().Kind != caller.KindChangeOwner {
		version := fs.pages.GetSizeVersion(u.Node)
		entry, status := u.getAttributes(false, false)
		if status.Ok() {
			entry, status = fs.pages.PrepareReset(u.Request, entry, version)
		}
		if status.Ok() {
			fs.nodes.SetAttributes(u.Node, &entry.Attributes)
			fs.pages.DropOutdatedTail(u.Node)
			out.Attr = inode.ConvertCachedAttributes(u.Node, entry)
		}
		return status
	}
	request := &protocol.Request{Op: protocol.OpSetAttributes}
	var target *inode.Handle
	if handleID, ok := in.GetFh(); ok && in.Valid&fuse.FATTR_SIZE != 0 {
		target = fs.handles.get(handleID)
		status := fs.transfers.CheckTruncation(u.Request, &fs.handles.getOpen(handleID).async)
		if !status.Ok() {
			return status
		}
		request = target.NewRequest(protocol.OpSetAttributes, &in.InHeader)
	}
	if request.Change = convertChange(in); request.Change.IsUndoneByWrite() {
		fs.pages.WriteBackPages(u.Node)
	}
	if request.Change.Mask == protocol.ChangeSize {
		return fs.pages.TruncateFile(u.Request, target, out, func() (*protocol.Entry, fuse.Status) { return u.changeAttributes(request) })
	}
	entry, status := u.changeAttributes(request)
	if status == fuse.ENOENT && u.HasLostDirectory {
		return u.ChangeLostDirectory(request.Change, out)
	}
	if status.Ok() {
		fs.nodes.SetAttributes(u.Node, &entry.Attributes)
		fs.pages.DropOutdatedTail(u.Node)
		out.Attr = inode.ConvertCachedAttributes(u.Node, entry)
	}
	return status
}

// changeAttributes sends a SETATTR.
func (u *activeUpcall) changeAttributes(request *protocol.Request) (*protocol.Entry, fuse.Status) {
	version := u.fs.pages.GetSizeVersion(u.Node)
	reply, status := u.Send(request)
	if !status.Ok() {
		return nil, status
	}
	return u.fs.pages.PrepareReset(u.Request, reply.GetLastEntry(), version)
}

// convertChange returns the one system call that in stands for. Any further
// fields are side effects that the server's call has as well.
func convertChange(in *fuse.SetAttrIn) *protocol.AttributeChange {
	getTime := func(setBit, nowBit uint32, seconds uint64, nanoseconds uint32) protocol.Timestamp {
		switch {
		case in.Valid&setBit == 0:
			return protocol.Timestamp{Nanoseconds: unix.UTIME_OMIT}
		case in.Valid&nowBit != 0:
			return protocol.Timestamp{Nanoseconds: unix.UTIME_NOW}
		default:
			return protocol.Timestamp{Seconds: int64(seconds), Nanoseconds: nanoseconds}
		}
	}
	switch {
	case in.Valid&fuse.FATTR_SIZE != 0:
		return &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: in.Size}
	case in.Valid&(fuse.FATTR_ATIME|fuse.FATTR_MTIME) != 0:
		return &protocol.AttributeChange{
			Mask:       protocol.ChangeTimes,
			AccessTime: getTime(fuse.FATTR_ATIME, fuse.FATTR_ATIME_NOW, in.Atime, in.Atimensec),
			ModifyTime: getTime(fuse.FATTR_MTIME, fuse.FATTR_MTIME_NOW, in.Mtime, in.Mtimensec),
		}
	case in.Valid&(fuse.FATTR_MODE|fuse.FATTR_UID|fuse.FATTR_GID) == fuse.FATTR_MODE:
		return &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: in.Mode & 0o7777}
	default:
		change := &protocol.AttributeChange{Mask: protocol.ChangeOwner}
		change.UID, _ = in.GetUID() // 0xffffffff if absent
		change.GID, _ = in.GetGID()
		return change
	}
}

func (fs *fileSystem) Access(_ <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	_, status := u.Send(&protocol.Request{Op: protocol.OpAccess, Mode: in.Mask})
	if u.IsRemovedDirectory(status) { // it is empty for ever, so access to it grants nothing
		return fuse.OK
	}
	if status.Ok() && u.Node.IsDirectory && in.Mask == unix.X_OK {
		u.dentries.WatchWorkingDirectory()
	}
	return status
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	u := fs.beginUpcall(header)
	defer u.End()
	reply, status := u.Send(remote.NewRequest(protocol.OpReadLink, ""))
	if !status.Ok() {
		return nil, status
	}
	return reply.Data, u.CheckFollow(string(reply.Data))
}

func (fs *fileSystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	u := fs.beginUpcall(header)
	defer u.End()
	if status := u.GetDeferredFailure(u.Node.Reference); !status.Ok() {
		return status
	}
	var reply *protocol.Reply
	send := func() (status fuse.Status) {
		request := protocol.Request{Op: protocol.OpGetUsage, Caller: inode.GetCaller(u.Header)}
		if attributes := fs.nodes.GetAttributes(u.Node); attributes.IsDirectory() { // it shows its quota
			request.Target.Base = u.Node.Reference
		}
		// The root answers for a directory that has been removed, or is from before a restore.
		if reply, status = fs.server.SendForThread(u.Header.Pid, &request); reply != nil && (reply.Errno == unix.ESTALE || reply.Errno == unix.EIO) {
			reply, status = fs.server.SendForThread(u.Header.Pid, &protocol.Request{Op: protocol.OpGetUsage, Caller: request.Caller})
		}
		return status
	}
	status := send()
	if status == fuse.EACCES {
		status = u.retryAsOpener(send)
	}
	if !status.Ok() {
		return status
	}
	usage := reply.Usage
	*out = fuse.StatfsOut{
		Bsize: uint32(usage.BlockSize), Frsize: uint32(usage.BlockSize), NameLen: unix.NAME_MAX,
		Blocks: usage.BlockCount, Bfree: usage.FreeBlockCount, Bavail: usage.AvailableBlockCount,
		Files: usage.FileCount, Ffree: usage.FreeFileCount,
	}
	return fuse.OK
}

// fetchAttributes gets the attributes of the upcall's node with send. If includesStores, they follow the owner's writeback.
func fetchAttributes(send func(*protocol.Request) (*protocol.Reply, fuse.Status), includesStores bool) (*protocol.Reply, fuse.Status) {
	reply, status := send(remote.NewRequest(protocol.OpLookup, ""))
	if !status.Ok() || !includesStores || reply.Count != protocol.MayHaveStores {
		return reply, status
	}
	request := remote.NewRequest(protocol.OpLookup, "")
	request.Flags = protocol.FlagPageCache
	return send(request)
}
