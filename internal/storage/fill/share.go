package fill

import (
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
)

// Every cache fills the same names and inodes. So the primary keeps those results, and gives them to the other caches
// without a system call, for as long as the feed has none of their keys. That is the rule by which a cache keeps them.
//
// A cache that asks twice has dropped the result, perhaps for a change that no feed reports, and gets a new one.

// sharedFillCount usual results take about 60 MiB. A later result replaces the one with its hash.
const sharedFillCount, maxSharedFillSize = 1 << 17, 4 << 10

type sharedFills [sharedFillCount]atomic.Pointer[sharedFill]

type subscriptions struct {
	mu                sync.Mutex
	count, totalCount uint
	// shared exists from the second concurrent subscription until the last ends, so the feed has had every change since its fills.
	shared atomic.Pointer[sharedFills] // written under mu
}

// Subscription is one cache's use of a Filler.
type Subscription struct {
	filler    *Filler
	bit       uint64 // in sharedFill.receivers; two caches with the same one only share less
	stopWatch func()
}

// Subscribe makes the feed record each change, until the result is closed.
func (f *Filler) Subscribe() (*Subscription, error) {
	stopWatch, err := f.Watch.WatchFlagChanges()
	if err != nil {
		return nil, err
	}
	all := &f.subscriptions
	all.mu.Lock()
	defer all.mu.Unlock()
	f.Feed.Subscribe()
	if all.count, all.totalCount = all.count+1, all.totalCount+1; all.count > 1 && all.shared.Load() == nil {
		all.shared.Store(new(sharedFills))
	}
	return &Subscription{f, 1 << (all.totalCount % 64), stopWatch}, nil
}

// Close follows the end of all of the subscription's fills.
func (s *Subscription) Close() {
	all := &s.filler.subscriptions
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.count--; all.count == 0 {
		all.shared.Store(nil)
	}
	s.filler.Feed.Unsubscribe()
	s.stopWatch()
}

// sharedFill is immutable, except for receivers.
type sharedFill struct {
	request   cachewire.Fill
	result    cachewire.FillResult
	startTime time.Duration // by monotime.Now, before anything was read
	// expiry leaves a cache at least half of each lifetime.
	expiry    time.Duration
	receivers atomic.Uint64 // the bits of Subscriptions
}

func (t *sharedFills) getSlot(request *cachewire.Fill) *atomic.Pointer[sharedFill] {
	return &t[maphash.Comparable(hashSeed, *request)%sharedFillCount]
}

// removeExpired accepts nil.
func (t *sharedFills) removeExpired() {
	for index, now := 0, monotime.Now(); t != nil && index < len(t); index++ {
		if shared := t[index].Load(); shared != nil && now >= shared.expiry {
			t[index].CompareAndSwap(shared, nil)
		}
	}
}

// Fill executes any fill except FillAccount. buffer has room for the data of a FillData. It may wait for the disk. The result must not be changed.
func (s *Subscription) Fill(request *cachewire.Fill, buffer []byte) cachewire.FillResult {
	table, startTime := s.filler.subscriptions.shared.Load(), monotime.Now()
	result := s.filler.executeFill(request, buffer)
	if lifetime := getSharedLifetime(request, &result); table != nil && lifetime > 0 {
		shared := &sharedFill{request: *request, result: result, startTime: startTime, expiry: startTime + lifetime/2}
		shared.receivers.Store(s.bit)
		table.getSlot(request).Store(shared)
	}
	return result
}

// getSharedLifetime returns zero if a running change has left out a part of result, since no later key would announce its end.
func getSharedLifetime(request *cachewire.Fill, result *cachewire.FillResult) time.Duration {
	lifetime, size := result.Lifetime, len(request.Path)
	for index := range result.Inodes {
		inode := &result.Inodes[index]
		if inode.Attributes.IsDirectory() && !inode.HasContents {
			return 0
		}
		lifetime, size = min(lifetime, inode.Lifetime), size+int(unsafe.Sizeof(*inode))+cap(inode.ACL)+cap(inode.Target)
	}
	if request.Kind != cachewire.FillInode && request.Kind != cachewire.FillPath || size > maxSharedFillSize {
		return 0
	}
	return lifetime
}

// FindSharedFill is Fill, if another cache has got a result that is still valid. It never waits.
func (s *Subscription) FindSharedFill(request *cachewire.Fill) (result cachewire.FillResult, isFound bool) {
	f := s.filler
	table := f.subscriptions.shared.Load()
	if table == nil {
		return result, false
	}
	shared, position, now := table.getSlot(request).Load(), f.Feed.GetPosition(), monotime.Now()
	if shared == nil || shared.request != *request || now >= shared.expiry || shared.receivers.Or(s.bit)&s.bit != 0 ||
		!f.Feed.IsUnchangedSince(shared.result.Position, shared.listKeys) {
		return result, false
	}
	result, age := shared.result, now-shared.startTime
	result.Position, result.Lifetime, result.Inodes = position, result.Lifetime-age, slices.Clone(result.Inodes)
	for index := range result.Inodes {
		result.Inodes[index].Lifetime -= age
	}
	return result, true
}

// listKeys is an iterator over the keys that invalidate a part of the result.
func (s *sharedFill) listKeys(yield func(cachewire.Key) bool) {
	directory, path := s.request.File.Inode, s.request.Path
	yieldName := func() bool {
		var name string
		name, path, _ = strings.Cut(path, "/")
		return name == "" || yield(cachewire.Key{Kind: cachewire.KeyName, Inode: directory, Name: name})
	}
	for index := range s.result.Inodes {
		inode := &s.result.Inodes[index]
		if !yieldName() || !yield(cachewire.Key{Kind: cachewire.KeyInode, Inode: inode.ID.Inode}) ||
			inode.HasContents && !yield(cachewire.Key{Kind: cachewire.KeyContents, Inode: inode.ID.Inode}) {
			return
		}
		directory = inode.ID.Inode
	}
	if s.result.IsAbsent {
		yieldName()
	}
}
