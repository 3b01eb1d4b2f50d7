// Package changefeed numbers the changes to a volume's names and inodes, so that caches can invalidate their entries.
// Package cachewire has the protocol, and journal/change-feed.md the options that lost.
//
// A change is the grant of a lock: whoever changes a name, an inode or the owner of its pages has locked that key
// exclusively, and whoever changes a directory's entries has its Parent lock. So no mutation can bypass the feed.
// The one change that needs no such lock is the update of an atime, which BeginRead announces.
//
// Invariants:
//   - A key is appended before its lock's holder continues, and so before that lists holders or changes anything.
//   - A change is pending for as long as its lock is held, or until its Read ends. That is so without subscribers too,
//     when nothing is appended. A fill reads the position first, and refuses a pending key.
//
// Lock order: Feed.mu is a leaf.
package changefeed

import (
	"hash/maphash"
	"iter"
	"strings"
	"sync/atomic"

	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Capacity keys take 8 MiB. At 30,000 mutations a second, with three keys each, they last for three heartbeats.
const Capacity = 1 << 18

// Feed is a ring of the latest changed keys. The zero value has no subscribers.
type Feed struct {
	hasSubscribers atomic.Bool   // written under mu
	position       atomic.Uint64 // of the next change; written under mu, after the ring

	// changeEnds is nil without subscribers. It is written under mu, before position.
	changeEnds atomic.Pointer[changeEnds]

	mu              spin.Mutex
	ring            *[Capacity]cachewire.Key // nil without subscribers
	subscriberCount int

	pendingReads [1 << pendingIndexBits]atomic.Int32 // by a hash of the inode number
}

// changeEnds has the position after the latest change of the keys with each hash, in 4 MiB.
type changeEnds struct {
	all    atomic.Uint64
	byHash [1 << 19]atomic.Uint64
}

var hashSeed = maphash.MakeSeed()

func (e *changeEnds) getEnd(key cachewire.Key) *atomic.Uint64 {
	if key.Kind == cachewire.KeyAll {
		return &e.all
	}
	return &e.byHash[maphash.Comparable(hashSeed, key)%uint64(len(e.byHash))]
}

// IsUnchangedSince returns true only if no change from position on, up to the latest GetPosition, affects any of keys.
// The caller is a subscriber, and the feed has had one since position.
func (f *Feed) IsUnchangedSince(position uint64, keys iter.Seq[cachewire.Key]) bool {
	ends := f.changeEnds.Load()
	for key := range keys {
		if ends.getEnd(key).Load() > position {
			return false
		}
	}
	return ends.all.Load() <= position
}

// Subscribe makes the feed record changes until Unsubscribe. It returns the position of the first.
func (f *Feed) Subscribe() (cursor uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.subscriberCount++; f.subscriberCount == 1 {
		f.ring = new([Capacity]cachewire.Key)
		f.changeEnds.Store(new(changeEnds))
		f.hasSubscribers.Store(true)
	}
	return f.position.Load()
}

// Unsubscribe ends one Subscribe.
func (f *Feed) Unsubscribe() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.subscriberCount--; f.subscriberCount == 0 {
		f.ring = nil
		f.changeEnds.Store(nil)
		f.hasSubscribers.Store(false)
	}
}

// GetPosition returns the position of the next change.
func (f *Feed) GetPosition() uint64 { return f.position.Load() }

// ObserveLock is the keylock.Table.OnChangeLock of the volume.
func (f *Feed) ObserveLock(lock keylock.Request) {
	if !f.hasSubscribers.Load() {
		return
	}
	key := cachewire.Key{Kind: cachewire.KeyInode, Inode: lock.Key.Inode}
	switch {
	case lockorder.IsNameLock(lock) && len(lock.Key.Name) <= protocol.MaxNameSize: // a longer one is never filled
		key.Kind, key.Name = cachewire.KeyName, strings.Clone(lock.Key.Name) // not the whole request's path
	case lock.Mode == keylock.Parent && lock.Key.Class == keylock.InodeClass:
		key.Kind = cachewire.KeyContents
	case lock.Key.Class != keylock.InodeClass && !lockorder.IsPagesLock(lock):
		return
	}
	f.Append(key)
}

// Append records a change of key.
func (f *Feed) Append(key cachewire.Key) {
	if !f.hasSubscribers.Load() {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if position := f.position.Load(); f.ring != nil {
		f.ring[position%Capacity] = key
		f.changeEnds.Load().getEnd(key).Store(position + 1)
		f.position.Store(position + 1)
	}
}

// ReadChanges appends the changes from cursor on to changes, which is empty, and returns the position after them. If the
// ring lacks any, it gives one KeyAll. isComplete is false if more than cachewire.MaxChangeCount remain. cursor is from Subscribe or ReadChanges.
func (f *Feed) ReadChanges(cursor uint64, changes []cachewire.Key) (_ []cachewire.Key, nextCursor uint64, isComplete bool) {
	if f.position.Load() == cursor {
		return changes, cursor, true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	position := f.position.Load()
	if position-cursor > Capacity {
		return append(changes, cachewire.Key{Kind: cachewire.KeyAll}), position, true
	}
	nextCursor = min(position, cursor+cachewire.MaxChangeCount)
	for ; cursor < nextCursor; cursor++ {
		changes = append(changes, f.ring[cursor%Capacity])
	}
	return changes, nextCursor, nextCursor == position
}
