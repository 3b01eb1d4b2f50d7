package fusefs

import (
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxLockAttemptCount leaves slots for unlocks. An attempt that meets a conflict keeps its slot
// while the holder's mount, which may be this one, sends the unlocks of its closed descriptors.
const maxLockAttemptCount = protocol.SlotCount / 2

// maxUnlockRetryCount is how many failed unlocks are sent again at a time. Every answer waits for all of them.
const maxUnlockRetryCount = protocol.SlotCount

// maxAttemptSlotTime exceeds the wait after which the server detaches an attempt, which frees its slot.
const maxAttemptSlotTime = 250 * time.Millisecond

var (
	lockTypes       = map[uint32]protocol.LockType{unix.F_UNLCK: protocol.Unlock, unix.F_RDLCK: protocol.ReadLock, unix.F_WRLCK: protocol.WriteLock}
	kernelLockTypes = [...]uint32{protocol.Unlock: unix.F_UNLCK, protocol.ReadLock: unix.F_RDLCK, protocol.WriteLock: unix.F_WRLCK}
)

// newLockRequest converts in. Only the system call tells an open file
// description lock from a POSIX lock; if it is unreadable, RELEASE still unlocks.
func (fs *fileSystem) newLockRequest(op protocol.Op, in *fuse.LkIn) (*handle, *protocol.Request) {
	u := fs.beginUpcall(&in.InHeader)
	defer u.end()
	locker := fs.handles.get(in.Fh)
	request := locker.newRequest(op, &in.InHeader)
	request.Lock = &protocol.Lock{Type: lockTypes[in.Lk.Typ], Owner: locker.id, Start: in.Lk.Start, End: in.Lk.End, PID: in.Lk.Pid}
	switch {
	case in.LkFlags&fuse.LK_FLOCK != 0:
		request.Lock.Family = protocol.FlockLock
	case u.getSystemCall().IsOpenFileLock():
		request.Lock.Family = protocol.OpenFileLock
	default:
		request.Lock.Family, request.Lock.Owner = protocol.PosixLock, in.Owner
	}
	return locker, request
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	if call := fs.findOwnCall(in.Pid); call != nil { // see identifyHandle
		call.handleID.Store(in.Fh)
		return fuse.EAGAIN
	}
	_, request := fs.newLockRequest(protocol.OpTestLock, in)
	if !fs.locks.isSettled.Load() {
		if status := fs.retryUnlocks(); !status.Ok() {
			return status
		}
	}
	reply, status := fs.send(request)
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
		if status := fs.tryLock(locker, request, in.Pid); status != fuse.EAGAIN {
			return status
		}
		if err := fs.client.WaitForLock(&fuse.Context{Cancel: cancel}, request); err != nil {
			return fuse.ToStatus(err)
		}
	}
}

func (fs *fileSystem) tryLock(locker *handle, request *protocol.Request, threadID uint32) fuse.Status {
	// The stores that a lock protects must not outlast it only in this host's memory. A read lock may replace a write lock.
	if request.Lock.Type == protocol.Unlock || request.Lock.Type == protocol.ReadLock && fs.locks.mayHoldLock(locker.node, request.Lock) {
		fs.syncPagesForUnlock(locker.node, threadID)
	}
	status := fs.changeLock(locker, request)
	if !status.Ok() || request.Lock.Type == protocol.Unlock {
		return status
	}
	// The lock's previous owner may have resized the file without a recall to this client.
	return fs.confirmLockedSize(locker)
}

// changeLock sends a lock or an unlock, and records its result.
func (fs *fileSystem) changeLock(locker *handle, request *protocol.Request) fuse.Status {
	lock := request.Lock
	defer fs.locks.beginChange(locker.node, getLockOwner(lock))()
	request.LockSession = locker.lockSession.Load()
	if lock.Type == protocol.Unlock {
		status := fs.sendUnlock(request)
		if status.Ok() {
			fs.locks.recordUnlock(locker.node, lock)
		}
		return status
	}
	fs.locks.attemptTokens <- struct{}{}
	releaseToken := sync.OnceFunc(func() { <-fs.locks.attemptTokens })
	defer releaseToken()
	defer time.AfterFunc(maxAttemptSlotTime, releaseToken).Stop()
	// An earlier unlock by the same owner must not arrive after this lock.
	if status := fs.retryUnlocks(); !status.Ok() {
		return status
	}
	reply, status := fs.send(request)
	switch {
	case status.Ok():
		fs.locks.recordLock(locker, lock, reply.Count)
	case reply == nil: // it may have been granted
		fs.locks.recordLock(locker, lock, request.LockSession)
	case status == fuse.EAGAIN && lock.Family == protocol.FlockLock: // a failed conversion drops the old lock
		fs.locks.recordUnlock(locker.node, lock)
		request.LockSession = locker.lockSession.Load()
	}
	return status
}

// unlockOnClose ends an owner's locks on a node.
func (fs *fileSystem) unlockOnClose(locked *node, owner lockOwner) {
	defer fs.locks.beginChange(locked, owner)()
	if unlock := fs.locks.newUnlockRequest(locked, owner); unlock != nil {
		fs.locks.recordUnlock(locked, unlock.Lock)
		fs.sendUnlock(unlock)
	}
}

// sendUnlock unlocks now, or as soon as the server answers again.
func (fs *fileSystem) sendUnlock(unlock *protocol.Request) fuse.Status {
	reply, status := fs.send(unlock)
	if reply == nil {
		fs.locks.mu.Lock()
		defer fs.locks.mu.Unlock()
		fs.locks.failed = append(fs.locks.failed, unlock)
		fs.locks.isSettled.Store(false)
	}
	return status
}

// retryUnlocks sends the failed unlocks again, until one fails again.
func (fs *fileSystem) retryUnlocks() fuse.Status {
	t := &fs.locks
	t.retryMu.Lock()
	defer t.retryMu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.failed) > 0 {
		batch := slices.Clone(t.failed[:min(len(t.failed), maxUnlockRetryCount)])
		t.mu.Unlock()
		unanswered, status := fs.sendUnlockBatch(batch)
		t.mu.Lock()
		if t.failed = t.failed[len(batch):]; len(unanswered) > 0 {
			t.failed = append(unanswered, t.failed...)
			return status
		}
	}
	t.isSettled.Store(true)
	return fuse.OK
}

// sendUnlockBatch sends unlocks in parallel, since their order does not matter. status is that of an unanswered one.
func (fs *fileSystem) sendUnlockBatch(unlocks []*protocol.Request) (unanswered []*protocol.Request, status fuse.Status) {
	var group sync.WaitGroup
	var mu sync.Mutex
	for _, unlock := range unlocks {
		group.Go(func() {
			if reply, failure := fs.send(unlock); reply == nil {
				mu.Lock()
				defer mu.Unlock()
				unanswered, status = append(unanswered, unlock), failure
			}
		})
	}
	group.Wait()
	return unanswered, status
}

// settleUnlocks precedes a reply that shows a program that the server is reachable again. The
// locks of its closed files must have ended by then, since no conflict drains a POSIX lock.
func (fs *fileSystem) settleUnlocks() {
	if !fs.locks.isSettled.Load() {
		fs.retryUnlocks() // a failure is a further outage
	}
}
