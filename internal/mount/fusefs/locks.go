package fusefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var (
	lockTypes       = map[uint32]protocol.LockType{unix.F_UNLCK: protocol.Unlock, unix.F_RDLCK: protocol.ReadLock, unix.F_WRLCK: protocol.WriteLock}
	kernelLockTypes = [...]uint32{protocol.Unlock: unix.F_UNLCK, protocol.ReadLock: unix.F_RDLCK, protocol.WriteLock: unix.F_WRLCK}
)

// newLockRequest converts in. Only the system call tells an open file
// description lock from a POSIX lock; if it is unreadable, RELEASE still unlocks.
func (fs *fileSystem) newLockRequest(op protocol.Op, in *fuse.LkIn) (*inode.Handle, *protocol.Request) {
	u := fs.beginUpcall(&in.InHeader)
	defer u.End()
	locker := fs.handles.get(in.Fh)
	request := locker.NewRequest(op, &in.InHeader)
	request.Lock = &protocol.Lock{Type: lockTypes[in.Lk.Typ], Owner: locker.ID, Start: in.Lk.Start, End: in.Lk.End, PID: in.Lk.Pid}
	switch {
	case in.LkFlags&fuse.LK_FLOCK != 0:
		request.Lock.Family = protocol.FlockLock
	case u.GetSystemCall().IsOpenFileLock():
		request.Lock.Family = protocol.OpenFileLock
	default:
		request.Lock.Family, request.Lock.Owner = protocol.PosixLock, in.Owner
	}
	return locker, request
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if fs.transfers.AnswerHandleQuery(in) {
		return fuse.EAGAIN
	}
	_, request := fs.newLockRequest(protocol.OpTestLock, in)
	if status := fs.locks.FlushUnlocksBefore(request); !status.Ok() {
		return status
	}
	reply, status := fs.server.Send(request)
	out.Lk.Typ = unix.F_UNLCK
	if status.Ok() && reply.Lock != nil {
		out.Lk = fuse.FileLock{Typ: kernelLockTypes[reply.Lock.Type], Start: reply.Lock.Start, End: reply.Lock.End, Pid: reply.Lock.PID}
	}
	return status
}

func (fs *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	locker, request := fs.newLockRequest(protocol.OpLock, in)
	return fs.tryLock(locker, request, in.Pid)
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	locker, request := fs.newLockRequest(protocol.OpLock, in)
	for {
		endAttempt := fs.calls.BeginLockAttempt(in.Pid)
		status := fs.tryLock(locker, request, in.Pid)
		if endAttempt(); status != fuse.EAGAIN {
			return status
		}
		if err := fs.client.WaitForLock(&fuse.Context{Cancel: cancel}, request); err != nil {
			return fuse.ToStatus(err)
		}
	}
}

func (fs *fileSystem) tryLock(locker *inode.Handle, request *protocol.Request, threadID uint32) fuse.Status {
	// The stores that a lock protects must not outlast it only in this host's memory. A read lock may replace a write lock.
	if request.Lock.Type == protocol.Unlock || request.Lock.Type == protocol.ReadLock && fs.locks.MayHoldLock(locker.Node, request.Lock) {
		fs.pages.SyncPagesForUnlock(locker.Node, threadID)
	}
	status := fs.locks.Change(locker, request)
	if !status.Ok() || request.Lock.Type == protocol.Unlock {
		return status
	}
	// The lock's previous owner may have resized the file without a recall to this client.
	return fs.pages.ConfirmLockedSize(locker)
}
