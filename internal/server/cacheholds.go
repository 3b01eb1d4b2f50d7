package server

import (
	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// cachedCalls has the latest call in each of a main connection's cache slots. protocol.CacheCall states the rules.
type cachedCalls struct {
	mu    spin.Mutex
	slots []cachedCall
}

type cachedCall struct {
	tag        uint64
	file       protocol.FileID
	holds      protocol.HoldSet
	isCanceled bool
}

// restartLocked makes id the latest call of its slot, and takes back any holds that it has. It returns nil if id is canceled or outdated.
func (c *cachedCalls) restartLocked(account *hold.Account, id protocol.CacheCall) *cachedCall {
	if id.Slot >= protocol.CacheSlotCount {
		return nil
	}
	if missingCount := int(id.Slot) + 1 - len(c.slots); missingCount > 0 {
		c.slots = append(c.slots, make([]cachedCall, missingCount)...)
	}
	slot := &c.slots[id.Slot]
	if id.Tag < slot.tag || id.Tag == slot.tag && slot.isCanceled {
		return nil
	}
	if id.Tag == slot.tag {
		account.UndoGrant(slot.file, slot.holds)
	}
	*slot = cachedCall{tag: id.Tag}
	return slot
}

// grantHolds replaces the holds of the call id. It returns false, and grants none, if that is canceled or outdated.
func (c *cachedCalls) grantHolds(account *hold.Account, id protocol.CacheCall, file protocol.FileID, holds protocol.HoldSet) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := c.restartLocked(account, id)
	if slot != nil {
		slot.file, slot.holds = file, holds
		account.GrantRepeatedly(file, holds)
	}
	return slot != nil
}

// adoptHolds is grantHolds for holds that account has been granted already.
func (c *cachedCalls) adoptHolds(account *hold.Account, id protocol.CacheCall, file protocol.FileID, holds protocol.HoldSet) bool {
	defer account.UndoGrant(file, holds)
	return c.grantHolds(account, id, file, holds)
}

// cancelCalls executes the CanceledCalls of an OpRelease.
func (c *cachedCalls) cancelCalls(account *hold.Account, ids []protocol.CacheCall) {
	for _, id := range ids {
		c.mu.Lock()
		if slot := c.restartLocked(account, id); slot != nil {
			slot.isCanceled = true
		}
		c.mu.Unlock()
	}
}
