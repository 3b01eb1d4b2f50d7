package keylock

import "sync/atomic"

// An optimistic reader takes no lock, and so writes no shared memory. It gets the Version of
// a key, reads what a Read lock would protect, and discards that unless the Version is still current.
// Whatever the next exclusive holder must see of the reader is published before that validation.

// versionCount is the number of counters. Keys that share one only cause needless failures.
const versionCount = 1 << 14

// A counter has the exclusive holders and waiters in its low half, and the exclusive requests so far in its high half.
const holderMask, requestIncrement = 1<<32 - 1, 1<<32 + 1

// Version is the state of a key at one time.
type Version struct {
	counter *atomic.Uint64
	value   uint64
}

// GetVersion never blocks.
func (t *Table) GetVersion(key Key) Version {
	_, counter := t.locateKey(key)
	return Version{counter, counter.Load()}
}

// IsCurrent reports whether nobody has held or awaited the key exclusively at or since GetVersion. A Read lock would not have waited then.
func (v Version) IsCurrent() bool { return v.value&holderMask == 0 && v.counter.Load() == v.value }
