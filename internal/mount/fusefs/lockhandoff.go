package fusefs

import (
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// LockState is a heldLock and its owner.
type LockState struct {
	Family                    protocol.LockFamily
	Owner, Handle, Start, End uint64
}

// suspend waits for retryUnlocks, which makes the only mutations that belong to no handler, and delays it until resume.
func (t *lockTable) suspend() { t.retryMu.Lock() }

// resume undoes suspend.
func (t *lockTable) resume() { t.retryMu.Unlock() }

// export returns the state of a suspended table while no handler runs.
func (t *lockTable) export() (states []LockState, failedUnlocks []*protocol.Request) {
	for _, owners := range t.byNode {
		for owner, locks := range owners {
			for _, held := range locks {
				states = append(states, LockState{owner.family, owner.id, held.handle.ID, held.start, held.end})
			}
		}
	}
	return states, t.failed
}

// restore is the inverse of export for a new table.
func (t *lockTable) restore(states []LockState, failedUnlocks []*protocol.Request, getHandle func(id uint64) *inode.Handle) {
	t.failed = failedUnlocks
	for _, held := range states {
		locker, owner := getHandle(held.Handle), lockOwner{held.Family, held.Owner}
		t.storeLocked(locker.Node, owner, append(t.byNode[locker.Node][owner], heldLock{locker, held.Start, held.End}))
	}
}
