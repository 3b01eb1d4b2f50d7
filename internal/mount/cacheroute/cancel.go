package cacheroute

import (
	"math/bits"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// slotTable is the slots of protocol.CacheCall. One is busy from its attempt until the reply is used, or
// the primary has answered its cancellation. Before that, a further attempt could make the primary forget the holds.
type slotTable struct {
	busy [protocol.CacheSlotCount / 64]uint64
}

// take returns the lowest free slot.
func (t *slotTable) take() (slot uint32, isFree bool) {
	for index, word := range t.busy {
		if bit := bits.TrailingZeros64(^word); bit < 64 {
			t.busy[index] |= 1 << bit
			return uint32(64*index + bit), true
		}
	}
	return 0, false
}

func (t *slotTable) free(slot uint32) { t.busy[slot/64] &^= 1 << (slot % 64) }

// cancelLocked returns the holds that the primary has granted for attempt, or may still grant.
func (r *Router) cancelLocked(attempt *exchange) {
	if !r.isClosed {
		go r.primary.Cancel(protocol.CacheCall{Slot: attempt.slot, Tag: attempt.tag}, time.Since(attempt.sentAt))
	}
}

// FreeSlots follows the primary's reply to the cancellation of calls.
func (r *Router) FreeSlots(calls []protocol.CacheCall) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	for _, call := range calls {
		r.slots.free(call.Slot)
	}
}
