package cache

import "time"

// Each change of a cached key costs the primary one fill for each cache. So the calls that need a key which
// was invalidated or refused twice within contentionTime are forwarded for contentionTime.
const contentionTime = time.Second

// contentionTable is direct-mapped: a key displaces any other with its index.
type contentionTable [1 << 12]struct {
	hash uint64
	// An invalidation before recentUntil is the second.
	recentUntil, contendedUntil time.Duration
}

func (t *contentionTable) addInvalidation(hash uint64, now time.Duration) {
	slot := &t[hash%uint64(len(t))]
	if slot.hash != hash {
		slot.hash, slot.contendedUntil = hash, 0
	} else if now < slot.recentUntil {
		slot.contendedUntil = now + contentionTime
	}
	slot.recentUntil = now + contentionTime
}

func (t *contentionTable) isContended(hash uint64, now time.Duration) bool {
	slot := &t[hash%uint64(len(t))]
	return slot.hash == hash && now < slot.contendedUntil
}
