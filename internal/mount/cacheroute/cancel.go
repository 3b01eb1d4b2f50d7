package cacheroute

import (
	"math/bits"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// cancelDelay batches cancellations, for which no call waits. It is below the time for which a server
// waits for the release of an unlinked file before it gives ENOSPC.
const cancelDelay = 200 * time.Millisecond

// slotTable is the slots of protocol.CacheCall. One is busy from its attempt until the reply is used, or
// the primary has answered its cancellation. Before that, a further attempt could make the primary forget the holds.
type slotTable struct {
	busy [protocol.CacheSlotCount / 64]uint64
	// canceled have not been sent yet. A timer runs unless it is empty.
	canceled []protocol.CacheCall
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
	if r.isClosed {
		return
	}
	if r.slots.canceled = append(r.slots.canceled, protocol.CacheCall{Slot: attempt.slot, Tag: attempt.tag}); len(r.slots.canceled) == 1 {
		time.AfterFunc(cancelDelay, r.sendCancellations)
	}
}

func (r *Router) sendCancellations() {
	r.pool.mu.Lock()
	canceled := r.slots.canceled
	r.slots.canceled = nil
	r.pool.mu.Unlock()
	if r.primary.Exchange(&protocol.Request{Op: protocol.OpRelease, CanceledCalls: canceled}) != nil {
		return
	}
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	for _, call := range canceled {
		r.slots.free(call.Slot)
	}
}
