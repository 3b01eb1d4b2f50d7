package locks

import (
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxLockAttemptCount leaves slots for unlocks. An attempt that meets a conflict keeps its slot
// while the holder's mount, which may be this one, sends the unlocks of its closed descriptors.
const maxLockAttemptCount = protocol.SlotCount / 2

// maxUnlockRetryCount is how many failed unlocks are sent again at a time. Every answer waits for all of them.
const maxUnlockRetryCount = protocol.SlotCount

// maxAttemptSlotTime exceeds the wait after which the server detaches an attempt, which frees its slot.
const maxAttemptSlotTime = 250 * time.Millisecond

// Change sends a lock or an unlock, and records its result.
func (t *Table) Change(locker *inode.Handle, request *protocol.Request) fuse.Status {
	lock := request.Lock
	defer t.beginChange(locker.Node, getLockOwner(lock))()
	request.LockSession = locker.LockSession.Load()
	if lock.Type == protocol.Unlock {
		status := t.sendUnlock(request)
		if status.Ok() {
			t.recordUnlock(locker.Node, lock)
		}
		return status
	}
	t.attemptTokens <- struct{}{}
	releaseToken := sync.OnceFunc(func() { <-t.attemptTokens })
	defer releaseToken()
	defer time.AfterFunc(maxAttemptSlotTime, releaseToken).Stop()
	// An earlier unlock by the same owner must not arrive after this lock.
	if status := t.FlushUnlocksBefore(request); !status.Ok() {
		return status
	}
	reply, status := t.server.Send(request)
	switch {
	case status.Ok():
		t.recordLock(locker, lock, reply.Count)
	case reply == nil: // it may have been granted
		t.recordLock(locker, lock, request.LockSession)
	case status == fuse.EAGAIN && lock.Family == protocol.FlockLock: // a failed conversion drops the old lock
		t.recordUnlock(locker.Node, lock)
		request.LockSession = locker.LockSession.Load()
	}
	return status
}

// UnlockOnClose ends an owner's locks on a node. threadID is the thread that waits for that, or zero.
func (t *Table) UnlockOnClose(locked *inode.Node, owner Owner, threadID uint32) {
	defer t.beginChange(locked, owner)()
	if unlock := t.newUnlockRequest(locked, owner); unlock != nil {
		t.recordUnlock(locked, unlock.Lock)
		if unlock.SetWaitingThread(threadID); threadID == 0 {
			unlock.MarkRepeated()
		}
		t.sendUnlock(unlock)
	}
}

// sendUnlock unlocks now, or as soon as the server answers again.
func (t *Table) sendUnlock(unlock *protocol.Request) fuse.Status {
	reply, status := t.server.Send(unlock)
	if reply == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		unlock.MarkRepeated()
		t.failed = append(t.failed, unlock)
		t.isFlushed.Store(false)
	}
	return status
}

// RetryUnlocks sends the failed unlocks again, until one fails again.
func (t *Table) RetryUnlocks() fuse.Status {
	t.retryMu.Lock()
	defer t.retryMu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.failed) > 0 {
		batch := slices.Clone(t.failed[:min(len(t.failed), maxUnlockRetryCount)])
		t.mu.Unlock()
		unanswered, status := t.sendUnlockBatch(batch)
		t.mu.Lock()
		if t.failed = t.failed[len(batch):]; len(unanswered) > 0 {
			t.failed = append(unanswered, t.failed...)
			return status
		}
	}
	t.isFlushed.Store(true)
	return fuse.OK
}

// sendUnlockBatch sends unlocks in parallel, since their order does not matter. status is that of an unanswered one.
func (t *Table) sendUnlockBatch(unlocks []*protocol.Request) (unanswered []*protocol.Request, status fuse.Status) {
	var group sync.WaitGroup
	var mu sync.Mutex
	for _, unlock := range unlocks {
		group.Go(func() {
			if reply, failure := t.server.Send(unlock); reply == nil {
				mu.Lock()
				defer mu.Unlock()
				unanswered, status = append(unanswered, unlock), failure
			}
		})
	}
	group.Wait()
	return unanswered, status
}

// FlushUnlocks calls RetryUnlocks if an unlock has failed. It must precede a reply that shows a program that the server is
// reachable again. The locks of its closed files must have ended by then, since no conflict drains a POSIX lock.
func (t *Table) FlushUnlocks() fuse.Status {
	if t.isFlushed.Load() {
		return fuse.OK
	}
	return t.RetryUnlocks()
}

// FlushUnlocksBefore is FlushUnlocks for a lock request, which first waits for the server with its own timeout.
func (t *Table) FlushUnlocksBefore(request *protocol.Request) fuse.Status {
	for t.hasFailedUnlocks() {
		probe := *request
		probe.Op = protocol.OpTestLock
		if reply, status := t.server.Send(&probe); reply == nil {
			return status
		}
		if status := t.RetryUnlocks(); status.Ok() || !t.server.IsHard() {
			return status
		}
	}
	return fuse.OK
}

func (t *Table) hasFailedUnlocks() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.failed) > 0
}
