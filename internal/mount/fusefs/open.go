package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/locks"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Open sets neither FOPEN_NOFLUSH, since only FLUSH ends POSIX locks, nor
// FOPEN_PARALLEL_DIRECT_WRITES, since mmap waits for such writers while it holds
// the mmap_lock that reading their buffers needs.
func (fs *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	if fs.pages.OpenSyncedFile(u.Request, out) {
		return fuse.OK
	}
	// The kernel makes this check only after the open, which has truncated by then.
	if in.Flags&(unix.O_ACCMODE|unix.O_TRUNC) == unix.O_RDONLY|unix.O_TRUNC && fs.isRunning(u.Node) {
		return fuse.Status(unix.ETXTBSY)
	}
	clock := fs.nodes.GetClock()
	reply, status := u.Send(remote.NewOpenRequest("", in.Flags))
	if in.Flags&unix.O_TRUNC != 0 {
		fs.pages.RecordResize(u.Node, 0)
	}
	if !status.Ok() {
		return status
	}
	opened := fs.addHandle(u.Node, in.Flags, reply)
	opened.UserThreadID.Store(u.Header.Pid)
	*out = fuse.OpenOut{Fh: opened.ID, OpenFlags: fuse.FOPEN_DIRECT_IO}
	if in.Flags&unix.O_TRUNC != 0 {
		fs.pages.RecordTruncatingOpen(u.Request, opened, reply)
		return fuse.OK
	}
	status = fs.pages.ConfirmOpenedSize(u.Request, reply, clock)
	if !status.Ok() {
		fs.removeHandle(out.Fh)
		return status
	}
	out.OpenFlags = fs.pages.ChooseOpenFlags(u.Request, opened)
	return fuse.OK
}

// isRunning reports whether a process on this mount executes the file.
func (fs *fileSystem) isRunning(file *inode.Node) bool {
	fs.device.DrainReleases()
	return fs.nodes.HasHandle(file, func(open *inode.Handle) bool { return open.Holds&protocol.HoldExecute != 0 })
}

func (fs *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return fs.createFile(protocol.OpCreate, in, name, out)
}

func (fs *fileSystem) Tmpfile(_ <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return fs.createFile(protocol.OpCreateTemporary, in, "", out)
}

func (fs *fileSystem) createFile(op protocol.Op, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	request := remote.NewRequest(op, name)
	request.OpenFlags, request.Mode, request.Umask = in.Flags&remote.ServerOpenFlags, in.Mode&0o7777, in.Umask
	if op == protocol.OpCreate {
		request.Flags = remote.GetDeferralFlag(in.Flags)
	}
	reply, status := u.SendCreate(request, in.Flags)
	if !status.Ok() {
		return status
	}
	var created *inode.Node
	if op == protocol.OpCreate {
		created = fs.registerNewName(inode.EntryName{Parent: u.Node, Name: name}, reply, &out.EntryOut)
	} else {
		created = fs.registerNewName(inode.EntryName{}, reply, &out.EntryOut)
		created.IsLinkable.Store(in.Flags&unix.O_EXCL == 0)
	}
	opened := fs.addHandle(created, in.Flags, reply)
	opened.UserThreadID.Store(u.Header.Pid)
	out.OpenOut = fuse.OpenOut{Fh: opened.ID, OpenFlags: fuse.FOPEN_DIRECT_IO}
	fs.pages.UpdateCreatedEntry(u.Request, created, reply, &out.EntryOut)
	return fuse.OK
}

func (fs *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	synced := fs.handles.get(in.Fh)
	err := synced.Writer.Sync(synced.Node.Reference, in.Uid, in.Pid)
	if session := synced.LockSession.Load(); err == nil && session != 0 && session != fs.client.GetSession() { // its lock is lost
		return fuse.EIO
	}
	return fuse.ToStatus(err)
}

// Flush comes at every close. It makes the handle's writes durable, and then ends
// the closing process's POSIX locks on the file.
func (fs *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if fs.ownCalls.IsOwnThread(in.Pid) { // see closeDuplicate and positionLock
		return fuse.OK
	}
	closed := fs.handles.getOpen(in.Fh)
	err := closed.Writer.Flush(closed.Node.Reference, in.Uid, in.Pid)
	if err == nil && closed.Holds&protocol.HoldWrite != 0 {
		err = fs.client.FlushPages(closed.Node.Reference.ID, in.Pid)
	}
	closed.async.WaitForDuplicate()
	fs.pages.WaitForStoreSync(closed.Node)
	fs.pages.ConfirmTruncatedSize(closed.Handle)
	fs.locks.UnlockOnClose(closed.Node, locks.Owner{Family: protocol.PosixLock, ID: in.LockOwner}, in.Pid)
	return fuse.ToStatus(err)
}

// Release comes some time after the last close, and ends the handle's other locks.
func (fs *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if in.Fh == pagecache.NoHandleID {
		return
	}
	released := fs.handles.get(in.Fh)
	if released.Holds&protocol.HoldWrite != 0 { // so that DrainReleases covers the holds of the writeback
		_ = fs.client.WaitForWriteback(released.Node.Reference.ID, 0) // it continues after a timeout
	}
	for _, owner := range fs.locks.ListOwners(released) {
		fs.locks.UnlockOnClose(released.Node, owner, 0)
	}
	fs.removeHandle(in.Fh)
}
