package fusefs

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// executeFlag is __FMODE_EXEC, which execve sets and open cannot.
	executeFlag = 0x20
	// serverOpenFlags are the flags that affect the server's checks and results.
	serverOpenFlags = unix.O_ACCMODE | unix.O_CREAT | unix.O_EXCL | unix.O_TRUNC | unix.O_APPEND | unix.O_NOATIME
)

// newOpenRequest returns the request that opens the existing file at path.
func newOpenRequest(path string, flags uint32) *protocol.Request {
	request := newRequest(protocol.OpOpen, path)
	request.OpenFlags = flags & serverOpenFlags &^ (unix.O_CREAT | unix.O_EXCL)
	if flags&unix.O_TRUNC != 0 {
		request.Op, request.Flags = protocol.OpCreate, getDeferralFlag(flags)
	}
	if flags&executeFlag != 0 {
		request.Flags = protocol.FlagExecute
	}
	return request
}

// Open sets neither FOPEN_NOFLUSH, since only FLUSH ends POSIX locks, nor
// FOPEN_PARALLEL_DIRECT_WRITES, since mmap waits for such writers while it holds
// the mmap_lock that reading their buffers needs.
func (fs *fileSystem) Open(_ <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	if u.openSyncedFile(out) {
		return fuse.OK
	}
	// The kernel makes this check only after the open, which has truncated by then.
	if in.Flags&(unix.O_ACCMODE|unix.O_TRUNC) == unix.O_RDONLY|unix.O_TRUNC && fs.isRunning(u.node) {
		return fuse.Status(unix.ETXTBSY)
	}
	clock := fs.nodes.getClock()
	reply, status := u.send(newOpenRequest("", in.Flags))
	if in.Flags&unix.O_TRUNC != 0 {
		fs.nodes.recordResize(u.node, 0)
	}
	if !status.Ok() {
		return status
	}
	*out = fuse.OpenOut{Fh: fs.addHandle(u.node, in.Flags, reply), OpenFlags: fuse.FOPEN_DIRECT_IO}
	fs.handles.get(out.Fh).userThreadID.Store(u.header.Pid)
	if in.Flags&unix.O_TRUNC != 0 {
		fs.nodes.recordEmptying(fs.handles.get(out.Fh), u.newSizeReset())
		if mayBeResized := u.expectResetByOpen(u.node, reply); mayBeResized || fs.nodes.hasOtherWriter(fs.handles.get(out.Fh)) {
			fs.scheduleRefreshAfter(u.node, 0)
		}
		return fuse.OK
	}
	status = u.confirmOpenedSize(reply, clock)
	fs.nodes.recordOpenedSize(u.node)
	if !status.Ok() {
		fs.removeHandle(out.Fh)
		return status
	}
	out.OpenFlags = fs.chooseOpenFlags(fs.handles.get(out.Fh))
	return fuse.OK
}

// isRunning reports whether a process on this mount executes the file.
func (fs *fileSystem) isRunning(file *node) bool {
	fs.device.DrainReleases()
	fs.nodes.mu.Lock()
	defer fs.nodes.mu.Unlock()
	for open := range file.handles {
		if open.holds&protocol.HoldExecute != 0 {
			return true
		}
	}
	return false
}

func (fs *fileSystem) Create(_ <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return fs.createFile(protocol.OpCreate, in, name, out)
}

func (fs *fileSystem) Tmpfile(_ <-chan struct{}, in *fuse.CreateIn, out *fuse.CreateOut) fuse.Status {
	return fs.createFile(protocol.OpCreateTemporary, in, "", out)
}

func (fs *fileSystem) createFile(op protocol.Op, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	request := newRequest(op, name)
	request.OpenFlags, request.Mode, request.Umask = in.Flags&serverOpenFlags, in.Mode&0o7777, in.Umask
	if op == protocol.OpCreate {
		request.Flags = getDeferralFlag(in.Flags)
	}
	reply, status := u.sendCreate(request, in.Flags)
	if !status.Ok() {
		return status
	}
	var created *node
	if op == protocol.OpCreate {
		created = fs.registerNewName(entryName{u.node, name}, reply, &out.EntryOut)
	} else {
		created = fs.registerNewName(entryName{}, reply, &out.EntryOut)
		created.isLinkable.Store(in.Flags&unix.O_EXCL == 0)
	}
	out.OpenOut = fuse.OpenOut{Fh: fs.addHandle(created, in.Flags, reply), OpenFlags: fuse.FOPEN_DIRECT_IO}
	fs.handles.get(out.Fh).userThreadID.Store(u.header.Pid)
	u.updateCreatedEntry(created, reply, &out.EntryOut)
	return fuse.OK
}

func (fs *fileSystem) Fsync(_ <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	synced := fs.handles.get(in.Fh)
	err := synced.writer.Sync(synced.node.reference, in.Uid)
	if session := synced.lockSession.Load(); err == nil && session != 0 && session != fs.client.GetSession() { // its lock is lost
		return fuse.EIO
	}
	return fuse.ToStatus(err)
}

// Flush comes at every close. It makes the handle's writes durable, and then ends
// the closing process's POSIX locks on the file.
func (fs *fileSystem) Flush(_ <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	if fs.findOwnCall(in.Pid) != nil { // see closeDuplicate and positionLock
		return fuse.OK
	}
	closed := fs.handles.get(in.Fh)
	err := closed.writer.Flush(closed.node.reference, in.Uid)
	if err == nil && closed.holds&protocol.HoldWrite != 0 {
		err = fs.client.FlushPages(closed.node.reference.ID)
	}
	closed.ring.waitForDuplicate()
	closed.node.waitForStoreSync()
	fs.confirmEmptiedSize(closed)
	fs.unlockOnClose(closed.node, lockOwner{protocol.PosixLock, in.LockOwner})
	return fuse.ToStatus(err)
}

// Release comes some time after the last close, and ends the handle's other locks.
func (fs *fileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	if in.Fh == noHandleID {
		return
	}
	released := fs.handles.get(in.Fh)
	if released.holds&protocol.HoldWrite != 0 { // so that DrainReleases covers the holds of the writeback
		_ = fs.client.WaitForWriteback(released.node.reference.ID) // it continues after a timeout
	}
	for _, owner := range fs.locks.listOwners(released) {
		fs.unlockOnClose(released.node, owner)
	}
	fs.removeHandle(in.Fh)
}

// DrainReleases implements client.Kernel.
func (fs *fileSystem) DrainReleases() {
	fs.device.DrainReleases()
	fs.retryUnlocks()
	// The kernel may have refused an open that was forwarded.
	fs.threads.visitWaiting(func(_ uint32, thread *thread) {
		if slices.ContainsFunc(thread.state.plan.steps, func(s step) bool { return s.reply.Granted&(protocol.HoldWrite|protocol.HoldExecute) != 0 }) {
			fs.discardSteps(&thread.state.plan)
		}
	})
}
