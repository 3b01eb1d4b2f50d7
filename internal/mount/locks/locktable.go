// Package locks sends a mount's file locks to the server, and records what each close must unlock.
// Table states the invariant and the lock order.
package locks

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Owner is the kernel's owner for POSIX locks, and otherwise the handle's
// ID: the kernel may reuse its owner before the asynchronous RELEASE arrives.
type Owner struct {
	Family protocol.LockFamily
	ID     uint64
}

func getLockOwner(lock *protocol.Lock) Owner { return Owner{lock.Family, lock.Owner} }

// heldLock says that an owner may have locked the bytes from start to end, inclusive, through handle.
type heldLock struct {
	handle     *inode.Handle
	start, end uint64
}

func (h heldLock) overlaps(lock *protocol.Lock) bool {
	return lock.Start <= h.end && lock.End >= h.start
}

// Table has what a close must unlock, and the handles that have a lock to lose.
// The locks themselves are the server's.
//
// Invariant: an owner's locks on a node change only between beginChange and its end, on
// the server and here. The table therefore has the changes in the server's order.
//
// Lock order: beginChange, attemptTokens, retryMu, mu.
type Table struct {
	server *remote.Volume

	mu      spin.Mutex
	byNode  map[*inode.Node]map[Owner][]heldLock // the latest last; never empty
	changes map[lockChange]chan struct{}         // each is closed at its end
	failed  []*protocol.Request                  // unlocks that the server has not acknowledged

	attemptTokens chan struct{} // see maxLockAttemptCount
	retryMu       sync.Mutex    // held while failed unlocks are sent again
	// isFlushed is true only while failed is empty, and spares calls both mutexes. It is written under mu.
	isFlushed atomic.Bool
}

// NewTable returns an empty table for the locks on server.
func NewTable(server *remote.Volume) *Table {
	return &Table{
		server: server, byNode: map[*inode.Node]map[Owner][]heldLock{}, changes: map[lockChange]chan struct{}{},
		attemptTokens: make(chan struct{}, maxLockAttemptCount),
	}
}

type lockChange struct {
	node  *inode.Node
	owner Owner
}

// beginChange waits for the owner's change in progress, if there is one.
func (t *Table) beginChange(locked *inode.Node, owner Owner) (end func()) {
	key, done := lockChange{locked, owner}, make(chan struct{})
	t.mu.Lock()
	defer t.mu.Unlock()
	for earlier := t.changes[key]; earlier != nil; earlier = t.changes[key] {
		t.mu.Unlock()
		<-earlier
		t.mu.Lock()
	}
	t.changes[key] = done
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.changes, key)
		close(done)
	}
}

func (t *Table) recordLock(locker *inode.Handle, lock *protocol.Lock, session uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	owner, added := getLockOwner(lock), heldLock{locker, lock.Start, lock.End}
	others := slices.DeleteFunc(t.byNode[locker.Node][owner], func(held heldLock) bool {
		isMerged := held.handle == locker && held.start <= lock.End+1 && lock.Start <= held.end+1 // no offset exceeds math.MaxInt64
		if isMerged {
			added.start, added.end = min(added.start, held.start), max(added.end, held.end)
		}
		return isMerged
	})
	t.storeLocked(locker.Node, owner, append(others, added))
	locker.LockSession.Store(session)
}

// recordUnlock records that the owner of lock has none in its range. A handle with no lock left has none to lose.
func (t *Table) recordUnlock(locked *inode.Node, lock *protocol.Lock) {
	t.mu.Lock()
	defer t.mu.Unlock()
	owner := getLockOwner(lock)
	var remaining []heldLock
	unlockers := map[*inode.Handle]struct{}{}
	for _, held := range t.byNode[locked][owner] {
		if !held.overlaps(lock) {
			remaining = append(remaining, held)
			continue
		}
		unlockers[held.handle] = struct{}{}
		if held.start < lock.Start {
			remaining = append(remaining, heldLock{held.handle, held.start, lock.Start - 1})
		}
		if held.end > lock.End {
			remaining = append(remaining, heldLock{held.handle, lock.End + 1, held.end})
		}
	}
	t.storeLocked(locked, owner, remaining)
	for unlocker := range unlockers {
		if len(t.listOwnersLocked(unlocker)) == 0 {
			unlocker.LockSession.Store(0)
		}
	}
}

func (t *Table) storeLocked(locked *inode.Node, owner Owner, locks []heldLock) {
	if len(locks) == 0 {
		if delete(t.byNode[locked], owner); len(t.byNode[locked]) == 0 {
			delete(t.byNode, locked)
		}
		return
	}
	if t.byNode[locked] == nil {
		t.byNode[locked] = map[Owner][]heldLock{}
	}
	t.byNode[locked][owner] = locks
}

// MayHoldLock reports whether the owner of lock may have a lock in its range.
func (t *Table) MayHoldLock(locked *inode.Node, lock *protocol.Lock) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.byNode[locked][getLockOwner(lock)], func(held heldLock) bool { return held.overlaps(lock) })
}

// ListOwners returns the owners that have a lock through locker.
func (t *Table) ListOwners(locker *inode.Handle) []Owner {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.listOwnersLocked(locker)
}

func (t *Table) listOwnersLocked(locker *inode.Handle) (owners []Owner) {
	for owner, locks := range t.byNode[locker.Node] {
		if slices.ContainsFunc(locks, func(held heldLock) bool { return held.handle == locker }) {
			owners = append(owners, owner)
		}
	}
	return owners
}

// newUnlockRequest returns the request that ends all of an owner's locks on a node, or nil if it has none.
func (t *Table) newUnlockRequest(locked *inode.Node, owner Owner) *protocol.Request {
	t.mu.Lock()
	defer t.mu.Unlock()
	locks := t.byNode[locked][owner]
	if len(locks) == 0 {
		return nil
	}
	unlock := locks[len(locks)-1].handle.NewOwnRequest(protocol.OpLock) // an earlier one may be of an expired session
	unlock.Lock = &protocol.Lock{Family: owner.Family, Type: protocol.Unlock, Owner: owner.ID, End: math.MaxInt64}
	return unlock
}
