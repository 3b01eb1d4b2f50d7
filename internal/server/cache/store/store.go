// Package store keeps what a cache has read from the primaries of its volumes, in bounded memory.
// It has no I/O and reads no clock.
//
// Invariants:
//   - An entry that a change affects is invalid once ApplyChanges has returned, or is never added.
//   - An entry that leaves the store is invalid, so a reply that refers to its entries knows whether it is current.
//   - Lookups take no lock, and allocate nothing.
//
// Lock order: Store.mu, arena.mu.
package store

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// MinSize is the least memory that a Store may have.
const MinSize = 4 << 20

// maxMetadataSize is about a million files. The garbage collector marks these entries, unlike data.
const maxMetadataSize = 512 << 20

// Store has the entries of all volumes, which compete for its memory. It is safe for concurrent use.
type Store struct {
	arena         *arena
	blobSizeLimit atomic.Int64 // a copy of blobs.sizeLimit, for readers without mu

	mu               sync.Mutex
	names            table[Name]
	inodes           table[Inode]
	accounts         table[Account]
	blobs            table[Blob] // data and listings
	lastSerialNumber uint64
}

// New returns a Store whose entries take at most maxSize bytes, which is at least MinSize.
func New(maxSize int64) (*Store, error) {
	blobArena, err := newArena(maxSize)
	if err != nil {
		return nil, err
	}
	s := &Store{arena: blobArena}
	s.blobs.onRemove = (*Blob).Unpin
	s.names.resizeLocked(minBucketCount)
	s.inodes.resizeLocked(minBucketCount)
	s.accounts.resizeLocked(minBucketCount)
	s.blobs.resizeLocked(minBucketCount)
	s.SetSizeLimit(maxSize)
	return s, nil
}

// Close frees the memory. No use of the store or its blobs may overlap or follow it.
func (s *Store) Close() {
	_ = unix.Munmap(s.arena.memory) // fails only for invalid arguments
}

// SetSizeLimit bounds the entries to size bytes, between MinSize and the value given to New.
// Additions and Sweep evict the excess.
func (s *Store) SetSizeLimit(size int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	size = min(max(size, MinSize), int64(len(s.arena.memory)))
	metadataSize := min(size/8, maxMetadataSize)
	s.names.sizeLimit, s.inodes.sizeLimit, s.accounts.sizeLimit = metadataSize/16*5, metadataSize/16*10, metadataSize/16
	s.blobs.sizeLimit = size - metadataSize
	s.blobSizeLimit.Store(s.blobs.sizeLimit)
}

// GetBlobSizeLimit returns the bytes that data and listings may take. It takes no lock.
func (s *Store) GetBlobSizeLimit() int64 { return s.blobSizeLimit.Load() }

// GetSize returns the bytes that the entries take.
func (s *Store) GetSize() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.names.size + s.inodes.size + s.accounts.size + s.blobs.size
}

// Sweep frees the entries that are invalid, have expired at now, or exceed the limit. It may take long, but delays no other use.
func (s *Store) Sweep(now time.Duration) {
	sweepTable(s, &s.names, now)
	sweepTable(s, &s.inodes, now)
	sweepTable(s, &s.accounts, now)
	sweepTable(s, &s.blobs, now)
	s.arena.releaseFreePages()
}

func sweepTable[V any](s *Store, t *table[V], now time.Duration) {
	for isComplete := false; !isComplete; {
		s.mu.Lock()
		isComplete = t.sweepLocked(now)
		s.mu.Unlock()
	}
	for isComplete := false; !isComplete; {
		s.mu.Lock()
		t.evictLocked(t.sizeLimit)
		isComplete = t.size <= t.sizeLimit
		s.mu.Unlock()
	}
}
