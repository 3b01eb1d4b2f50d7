package fusefs

import (
	"math"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// lockOwner is the kernel's owner for POSIX locks, and otherwise the handle's
// ID: the kernel may reuse its owner before the asynchronous RELEASE arrives.
type lockOwner struct {
	family protocol.LockFamily
	id     uint64
}

// heldLock says that an owner may have locks between start and end.
type heldLock struct {
	handle     *handle // the last one that locked
	start, end uint64
}

// lockTable has what a close must unlock. The locks themselves are the server's.
type lockTable struct {
	mu     spin.Mutex
	byNode map[*node]map[lockOwner]heldLock
	failed []*protocol.Request // unlocks that the server has not acknowledged

	retryMu sync.Mutex // held while failed unlocks are sent again
}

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
	_, request := fs.newLockRequest(protocol.OpTestLock, in)
	reply, status := fs.send(request)
	out.Lk.Typ = unix.F_UNLCK
	if status.Ok() && reply.Lock != nil {
		out.Lk = fuse.FileLock{Typ: kernelLockTypes[reply.Lock.Type], Start: reply.Lock.Start, End: reply.Lock.End, Pid: reply.Lock.PID}
	}
	return status
}

func (fs *fileSystem) SetLk(_ <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return fs.tryLock(fs.newLockRequest(protocol.OpLock, in))
}

func (fs *fileSystem) SetLkw(cancel <-chan struct{}, in *fuse.LkIn) fuse.Status {
	locker, request := fs.newLockRequest(protocol.OpLock, in)
	for {
		if status := fs.tryLock(locker, request); status != fuse.EAGAIN {
			return status
		}
		if err := fs.client.WaitForLock(&fuse.Context{Cancel: cancel}, request); err != nil {
			return fuse.ToStatus(err)
		}
	}
}

func (fs *fileSystem) tryLock(locker *handle, request *protocol.Request) fuse.Status {
	// The stores that a lock protects must not outlast it only in this host's memory. A read lock may replace a write lock.
	if request.Lock.Type == protocol.Unlock || request.Lock.Type == protocol.ReadLock && fs.locks.mayHoldLock(locker.node, request.Lock) {
		fs.writeBackPages(locker.node)
	}
	if request.Lock.Type == protocol.Unlock {
		status := fs.sendUnlock(request)
		if status.Ok() {
			fs.locks.recordUnlock(locker.node, request.Lock)
		}
		return status
	}
	// An earlier unlock by the same owner must not arrive after this lock.
	if status := fs.retryUnlocks(); !status.Ok() {
		return status
	}
	reply, status := fs.send(request)
	switch {
	case status.Ok():
		fs.locks.recordLock(locker, request.Lock, reply.Count)
		// The lock's previous owner may have resized the file without a recall to this client.
		return fs.confirmLockedSize(locker)
	case reply == nil: // it may have been granted
		fs.locks.recordLock(locker, request.Lock, request.LockSession)
	}
	return status
}

func (t *lockTable) recordLock(locker *handle, lock *protocol.Lock, session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode[locker.node] == nil {
		t.byNode[locker.node] = map[lockOwner]heldLock{}
	}
	owner, held := lockOwner{lock.Family, lock.Owner}, heldLock{locker, lock.Start, lock.End}
	if earlier, ok := t.byNode[locker.node][owner]; ok {
		held.start, held.end = min(held.start, earlier.start), max(held.end, earlier.end)
	}
	t.byNode[locker.node][owner] = held
	locker.lockSession.Store(session)
}

// mayHoldLock reports whether the owner of lock may have a lock in its range.
func (t *lockTable) mayHoldLock(locked *node, lock *protocol.Lock) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	held, exists := t.byNode[locked][lockOwner{lock.Family, lock.Owner}]
	return exists && lock.Start <= held.end && lock.End >= held.start
}

func (t *lockTable) recordUnlock(locked *node, lock *protocol.Lock) {
	t.removeOwners(locked, func(owner lockOwner, held heldLock) bool {
		return owner == lockOwner{lock.Family, lock.Owner} && lock.Start <= held.start && lock.End >= held.end
	})
}

// removeOwners forgets the matching owners on a node, and returns the requests
// that would unlock them. A handle with no lock left has none to lose.
func (t *lockTable) removeOwners(locked *node, matches func(lockOwner, heldLock) bool) (unlocks []*protocol.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	owners := t.byNode[locked]
	for owner, held := range owners {
		if !matches(owner, held) {
			continue
		}
		unlock := held.handle.newOwnRequest(protocol.OpLock)
		unlock.Lock = &protocol.Lock{Family: owner.family, Type: protocol.Unlock, Owner: owner.id, End: math.MaxInt64}
		unlocks = append(unlocks, unlock)
		delete(owners, owner)
		if !hasLockThrough(owners, held.handle) {
			held.handle.lockSession.Store(0)
		}
	}
	if len(owners) == 0 {
		delete(t.byNode, locked)
	}
	return unlocks
}

func hasLockThrough(owners map[lockOwner]heldLock, locker *handle) bool {
	for _, held := range owners {
		if held.handle == locker {
			return true
		}
	}
	return false
}

// unlockOnClose ends the matching owners' locks on a node.
func (fs *fileSystem) unlockOnClose(locked *node, matches func(lockOwner, heldLock) bool) {
	for _, unlock := range fs.locks.removeOwners(locked, matches) {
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
		unlock := t.failed[0]
		t.mu.Unlock()
		reply, status := fs.send(unlock)
		t.mu.Lock()
		if reply == nil {
			return status
		}
		t.failed = t.failed[1:]
	}
	return fuse.OK
}
