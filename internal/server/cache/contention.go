package cache

import "time"

// Each change of a cached key costs the primary one fill for each cache. So once a key has been invalidated or refused
// several times, each within contentionTime of the last, the calls that need it are forwarded for contentionTime.
const (
	contentionTime       = time.Second
	minInvalidationCount = 2
	// A large read costs the primary more than a fill, so it gives up later.
	minLargeReadInvalidationCount = 8
)

// contentionTable is direct-mapped: a key displaces any other with its index.
type contentionTable [1 << 12]struct {
	hash              uint64
	invalidationCount int
	endTime           time.Duration // of the count, unless a further invalidation precedes it
}

func (t *contentionTable) addInvalidation(hash uint64, now time.Duration) {
	slot := &t[hash%uint64(len(t))]
	if slot.hash != hash || now >= slot.endTime {
		slot.hash, slot.invalidationCount = hash, 0
	}
	slot.invalidationCount, slot.endTime = slot.invalidationCount+1, now+contentionTime
}

func (t *contentionTable) isContended(hash uint64, isLargeRead bool, now time.Duration) bool {
	slot, minCount := &t[hash%uint64(len(t))], minInvalidationCount
	if isLargeRead {
		minCount = minLargeReadInvalidationCount
	}
	return slot.hash == hash && now < slot.endTime && slot.invalidationCount >= minCount
}
