package locks

import (
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// State is a heldLock and its owner.
type State struct {
	Family                    protocol.LockFamily
	Owner, Handle, Start, End uint64
}

// Suspend waits for RetryUnlocks, which makes the only mutations that belong to no handler, and delays it until resume.
func (t *Table) Suspend() { t.retryMu.Lock() }

// Resume undoes suspend.
func (t *Table) Resume() { t.retryMu.Unlock() }

// Export returns the state of a suspended table while no handler runs.
func (t *Table) Export() (states []State, failedUnlocks []*protocol.Request) {
	for _, owners := range t.byNode {
		for owner, locks := range owners {
			for _, held := range locks {
				states = append(states, State{owner.Family, owner.ID, held.handle.ID, held.start, held.end})
			}
		}
	}
	return states, t.failed
}

// Restore is the inverse of export for a new table.
func (t *Table) Restore(states []State, failedUnlocks []*protocol.Request, getHandle func(id uint64) *inode.Handle) {
	t.failed = failedUnlocks
	for _, held := range states {
		locker, owner := getHandle(held.Handle), Owner{held.Family, held.Owner}
		t.storeLocked(locker.Node, owner, append(t.byNode[locker.Node][owner], heldLock{locker, held.Start, held.End}))
	}
}
