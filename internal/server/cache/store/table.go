package store

import (
	"hash/maphash"
	"sync/atomic"
	"time"
)

// key names an entry within its table. Fields that an entry's kind lacks are zero.
type key struct {
	generation      *generation
	inode           uint64
	name            string
	version, offset uint64
}

var hashSeed = maphash.MakeSeed()

func (k *key) getHash() uint64 {
	hash := maphash.Comparable(hashSeed, [...]uint64{k.generation.number, k.inode, k.version, k.offset})
	if k.name != "" {
		hash ^= maphash.String(hashSeed, k.name)
	}
	return hash
}

// Entry is one version of a value. It is immutable until it becomes invalid, which is final.
type Entry[V any] struct {
	next                  atomic.Pointer[Entry[V]] // in its bucket
	hash                  uint64
	key                   key
	isInvalid, isAccessed atomic.Bool
	expiry                time.Duration
	position              uint64 // of the feed, from before Value was read
	size                  int64

	Value V
}

// IsValid reports whether no change, eviction or replacement has affected the entry so far.
func (e *Entry[V]) IsValid() bool { return !e.isInvalid.Load() && !e.key.generation.isInvalid.Load() }

const minBucketCount = 1 << 8

// maxEntryCount bounds the garbage collector's work if a large memory is full of small files.
const maxEntryCount = 1 << 21

// table is a hash table whose readers take no lock, and write only the first access of an entry after
// each pass of the clock hand. A reader that overlaps a resize may miss an entry. Store.mu guards all changes.
type table[V any] struct {
	buckets    atomic.Pointer[[]atomic.Pointer[Entry[V]]] // their number is a power of two
	onRemove   func(*V)                                   // may be nil
	sizeLimit  int64
	size       int64
	entryCount int
	// These are the next buckets for eviction and for sweepLocked.
	clockIndex, sweepIndex int
}

func (t *table[V]) getBucket(hash uint64) *atomic.Pointer[Entry[V]] {
	buckets := *t.buckets.Load()
	return &buckets[hash&uint64(len(buckets)-1)]
}

func (t *table[V]) findAny(k *key) *Entry[V] {
	hash := k.getHash()
	entry := t.getBucket(hash).Load()
	for entry != nil && (entry.hash != hash || entry.key != *k) {
		entry = entry.next.Load()
	}
	return entry
}

// find returns nil for an entry that has expired at now.
func (t *table[V]) find(k *key, now time.Duration) *Entry[V] {
	entry := t.findAny(k)
	if entry == nil || now >= entry.expiry {
		return nil
	}
	if !entry.isAccessed.Load() {
		entry.isAccessed.Store(true)
	}
	return entry
}

// addLocked replaces any entry with the same key.
func (t *table[V]) addLocked(entry *Entry[V]) {
	t.removeLocked(t.findAny(&entry.key))
	t.evictLocked(t.sizeLimit - entry.size)
	if t.entryCount >= maxEntryCount {
		t.evictLocked(t.size - 1)
	}
	if bucketCount := len(*t.buckets.Load()); t.entryCount >= bucketCount {
		t.resizeLocked(2 * bucketCount)
	}
	entry.hash = entry.key.getHash()
	entry.isAccessed.Store(true)
	bucket := t.getBucket(entry.hash)
	entry.next.Store(bucket.Load())
	bucket.Store(entry)
	t.accountLocked(entry, 1)
}

func (t *table[V]) accountLocked(entry *Entry[V], sign int) {
	t.entryCount += sign
	t.size += int64(sign) * entry.size
	entry.key.generation.size.Add(int64(sign) * entry.size)
}

func (t *table[V]) resizeLocked(bucketCount int) {
	resized := make([]atomic.Pointer[Entry[V]], bucketCount)
	if previous := t.buckets.Load(); previous != nil {
		for index := range *previous {
			for entry := (*previous)[index].Load(); entry != nil; {
				next, bucket := entry.next.Load(), &resized[entry.hash&uint64(bucketCount-1)]
				entry.next.Store(bucket.Load())
				bucket.Store(entry)
				entry = next
			}
		}
	}
	t.buckets.Store(&resized)
}

// removeLocked takes an entry of the table, or nil. It invalidates the entry, which no change could reach afterwards.
func (t *table[V]) removeLocked(entry *Entry[V]) {
	if entry == nil {
		return
	}
	entry.isInvalid.Store(true)
	link := t.getBucket(entry.hash)
	for link.Load() != entry {
		link = &link.Load().next
	}
	link.Store(entry.next.Load())
	t.accountLocked(entry, -1)
	if t.onRemove != nil {
		t.onRemove(&entry.Value)
	}
}

// maxEvictionSize bounds the time for which one eviction holds the lock, after the limit has shrunk. It exceeds the size of any entry.
const maxEvictionSize = 2 << 20

// evictLocked runs the CLOCK algorithm until the entries take at most targetSize bytes, or maxEvictionSize less than before.
func (t *table[V]) evictLocked(targetSize int64) {
	targetSize = max(targetSize, t.size-maxEvictionSize, 0)
	// After two passes it ignores accesses, which readers may repeat faster than it clears them.
	for remainingCount := 2 * len(*t.buckets.Load()); t.size > targetSize; remainingCount-- {
		t.clockIndex++
		for entry := t.getBucket(uint64(t.clockIndex)).Load(); entry != nil && t.size > targetSize; entry = entry.next.Load() {
			if !entry.isAccessed.Swap(false) || !entry.IsValid() || remainingCount <= 0 {
				t.removeLocked(entry)
			}
		}
	}
}

// sweepBucketCount buckets take under a millisecond to sweep.
const sweepBucketCount = 2048

// sweepLocked removes the expired and invalid entries of the next buckets, and reports whether those were the last.
func (t *table[V]) sweepLocked(now time.Duration) (isComplete bool) {
	buckets := *t.buckets.Load()
	for end := min(t.sweepIndex+sweepBucketCount, len(buckets)); t.sweepIndex < end; t.sweepIndex++ {
		for entry := buckets[t.sweepIndex].Load(); entry != nil; entry = entry.next.Load() {
			if now >= entry.expiry || !entry.IsValid() {
				t.removeLocked(entry)
			}
		}
	}
	if t.sweepIndex < len(buckets) {
		return false
	}
	if t.sweepIndex = 0; t.entryCount < len(buckets)/8 && len(buckets) > minBucketCount {
		t.resizeLocked(len(buckets) / 2)
	}
	return true
}
