package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func fillEntry(out *fuse.EntryOut, found *node, entry *protocol.Entry) {
	*out = fuse.EntryOut{NodeId: found.id, Attr: convertCachedAttributes(found, entry)}
}

// convertCachedAttributes is for a reply that the kernel keeps, and that stat does not show.
func convertCachedAttributes(file *node, entry *protocol.Entry) fuse.Attr {
	attributes := convertAttributes(entry)
	if file.isLosingLink(entry) || file.mayGainLink(entry) {
		attributes.Nlink++
	}
	return attributes
}

// getBlockSize returns st_blksize, by which stdio and many tools size their
// buffers. The server's 4 KiB would cost them a round trip for each.
func getBlockSize(attributes *protocol.Attributes) uint32 {
	if attributes.GetType() == unix.S_IFREG {
		return 128 << 10
	}
	return attributes.BlockSize
}

func convertAttributes(entry *protocol.Entry) fuse.Attr {
	a := &entry.Attributes
	return fuse.Attr{
		Ino: entry.Node.ID.Inode, Size: a.Size, Blocks: a.BlockCount, Blksize: getBlockSize(a),
		Mode: a.Mode, Nlink: a.LinkCount, Owner: fuse.Owner{Uid: a.UID, Gid: a.GID},
		Rdev:  uint32(a.Device), // the kernel's encoding is the lower half of unix.Mkdev's
		Atime: uint64(a.AccessTime.Seconds), Atimensec: a.AccessTime.Nanoseconds,
		Mtime: uint64(a.ModifyTime.Seconds), Mtimensec: a.ModifyTime.Nanoseconds,
		Ctime: uint64(a.ChangeTime.Seconds), Ctimensec: a.ChangeTime.Nanoseconds,
	}
}

// getAttributes returns the current attributes of the upcall's node. A removed
// directory keeps its last ones, with no links.
func (u *upcall) getAttributes(isForSeek, includesStores bool) (*protocol.Entry, fuse.Status) {
	startClock := u.fs.nodes.getClock()
	reply, status := fetchAttributes(u.send, includesStores)
	if status == fuse.EACCES {
		status = u.retryAsOpener(func() (status fuse.Status) {
			reply, status = fetchAttributes(u.sendToServer, includesStores)
			return status
		})
	}
	switch {
	case status.Ok():
		entry := reply.GetLastEntry()
		u.fs.nodes.setObservedAttributes(u.node, &entry.Attributes, startClock)
		u.fs.dropOutdatedTail(u.node)
		switch {
		case !u.node.isLosingLink(entry) && (!u.node.mayGainLink(entry) || !u.fs.links.hasLink(u.node)):
		case isForSeek: // it uses the kernel's copy of the size, and shows no link count
			entry.Attributes.LinkCount++
		default: // the kernel shows this reply and keeps nothing of it
			u.fs.device.InvalidateAttributes(u.node.id)
		}
		return entry, fuse.OK
	case u.isRemovedDirectory(status):
		entry := &protocol.Entry{Node: u.node.reference, Attributes: u.fs.nodes.getAttributes(u.node)}
		entry.Attributes.LinkCount = 0
		return entry, fuse.OK
	default:
		return nil, status
	}
}

func (u *upcall) getAttributesForStat(isForSeek bool) (*protocol.Entry, fuse.Status) {
	clock := u.fs.nodes.getClock() // a forwarded reply is older, but hasNewerState has found no change since
	entry, status := u.getAttributes(isForSeek, !isForSeek)
	if status.Ok() && entry.Attributes.GetType() == unix.S_IFREG {
		status = u.confirmReplySize(sizeObservation{&entry.Attributes, clock})
	}
	return entry, status
}

func (fs *fileSystem) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	if status, isAnswered := u.answerDetachedStat(out); isAnswered {
		return status
	}
	entry, status := u.getAttributesForStat(in.Flags()&fuse.FUSE_GETATTR_FH != 0)
	if status.Ok() {
		out.Attr = convertAttributes(entry)
	}
	return status
}

func (fs *fileSystem) Statx(_ <-chan struct{}, in *fuse.StatxIn, out *fuse.StatxOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	entry, status := u.getAttributesForStat(false)
	if status.Ok() {
		out.Statx = convertStatx(entry)
	}
	return status
}

func convertStatx(entry *protocol.Entry) fuse.Statx {
	convertTime := func(t protocol.Timestamp) fuse.SxTime {
		return fuse.SxTime{Sec: uint64(t.Seconds), Nsec: t.Nanoseconds}
	}
	a := &entry.Attributes
	out := fuse.Statx{
		Mask: unix.STATX_BASIC_STATS,
		Ino:  entry.Node.ID.Inode, Size: a.Size, Blocks: a.BlockCount, Blksize: getBlockSize(a),
		Mode: uint16(a.Mode), Nlink: a.LinkCount, Uid: a.UID, Gid: a.GID,
		RdevMajor: unix.Major(a.Device), RdevMinor: unix.Minor(a.Device),
		Atime: convertTime(a.AccessTime), Mtime: convertTime(a.ModifyTime),
		Ctime: convertTime(a.ChangeTime), Btime: convertTime(a.BirthTime),
	}
	if a.BirthTime != (protocol.Timestamp{}) {
		out.Mask |= unix.STATX_BTIME
	}
	return out
}

func (fs *fileSystem) SetAttr(_ <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	// An empty request is chown(-1, -1), or the kernel's wish to clear setuid bits
	// before a change that will clear them on the server.
	if in.Valid&^fuse.FATTR_FH == 0 && u.getSystemCall().Kind != caller.KindChangeOwner {
		version := fs.nodes.getSizeVersion(u.node)
		entry, status := u.getAttributes(false, false)
		if status.Ok() {
			entry, status = u.prepareReset(entry, version)
		}
		if status.Ok() {
			fs.nodes.setAttributes(u.node, &entry.Attributes)
			fs.dropOutdatedTail(u.node)
			out.Attr = convertCachedAttributes(u.node, entry)
		}
		return status
	}
	request := &protocol.Request{Op: protocol.OpSetAttributes}
	var target *handle
	if handleID, ok := in.GetFh(); ok && in.Valid&fuse.FATTR_SIZE != 0 {
		target = fs.handles.get(handleID)
		status := u.checkTruncation(target, in.Size)
		if !status.Ok() {
			return status
		}
		request = target.newRequest(protocol.OpSetAttributes, &in.InHeader)
	}
	if request.Change = convertChange(in); request.Change.IsUndoneByWrite() {
		fs.writeBackPages(u.node)
	}
	if request.Change.Mask == protocol.ChangeSize {
		return u.truncateFile(request, target, out)
	}
	entry, status := u.changeAttributes(request)
	if status == fuse.ENOENT && u.hasLostDirectory {
		return u.changeLostDirectory(request.Change, out)
	}
	if status.Ok() {
		fs.nodes.setAttributes(u.node, &entry.Attributes)
		fs.dropOutdatedTail(u.node)
		out.Attr = convertCachedAttributes(u.node, entry)
	}
	return status
}

// changeAttributes sends a SETATTR.
func (u *upcall) changeAttributes(request *protocol.Request) (*protocol.Entry, fuse.Status) {
	version := u.fs.nodes.getSizeVersion(u.node)
	reply, status := u.send(request)
	if !status.Ok() {
		return nil, status
	}
	return u.prepareReset(reply.GetLastEntry(), version)
}

// truncateFile handles a SETATTR of the size. Until its reply the kernel takes no smaller size.
func (u *upcall) truncateFile(request *protocol.Request, target *handle, out *fuse.AttrOut) fuse.Status {
	u.node.size.isTruncating.Store(true)
	defer u.node.size.isTruncating.Store(false)
	if status := u.fs.waitForDiscardedPages(u.node); !status.Ok() {
		return status
	}
	entry, status := u.changeAttributes(request)
	if !status.Ok() {
		return status
	}
	if target != nil {
		u.fs.nodes.endEmptying(target)
	}
	u.fs.nodes.recordResize(u.node, 0)
	u.fs.nodes.recordTruncation(u.node, entry.Attributes.Size)
	u.fs.nodes.setAttributes(u.node, &entry.Attributes)
	out.Attr = convertCachedAttributes(u.node, entry)
	return fuse.OK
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
	defer u.end()
	_, status := u.send(&protocol.Request{Op: protocol.OpAccess, Mode: in.Mask})
	if u.isRemovedDirectory(status) { // it is empty for ever, so access to it grants nothing
		return fuse.OK
	}
	if status.Ok() && u.node.isDirectory && in.Mask == unix.X_OK {
		u.watchWorkingDirectory()
	}
	return status
}

func (fs *fileSystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	u := fs.beginUpcall(header)
	defer u.end()
	reply, status := u.send(newRequest(protocol.OpReadLink, ""))
	if !status.Ok() {
		return nil, status
	}
	return reply.Data, u.checkFollow(string(reply.Data))
}

func (fs *fileSystem) StatFs(_ <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	fs.threads.channels.parents.closeAll()
	u := fs.beginUpcall(header)
	defer u.end()
	if status := u.getDeferredFailure(u.node.reference); !status.Ok() {
		return status
	}
	// The base is the root, since the caller's directory may have been removed.
	reply, status := fs.send(&protocol.Request{Op: protocol.OpGetUsage, Caller: getCaller(header)})
	if status == fuse.EACCES {
		status = u.retryAsOpener(func() (status fuse.Status) {
			reply, status = fs.send(&protocol.Request{Op: protocol.OpGetUsage, Caller: getCaller(u.header)})
			return status
		})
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
