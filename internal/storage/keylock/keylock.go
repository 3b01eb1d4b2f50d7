// Package keylock locks the names and inodes of a volume.
//
// Lock order: ascending by Class, then Inode, then Name. Builds with the race detector assert it.
// Conflicting requests are granted first come, first served, except that all waiting readers enter with the first.
package keylock

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync/atomic"

	"nelmark.example/nelfs/internal/sys/spin"
)

// Class is a kind of lock, and its rank in the lock order. Package lockorder has those of a volume.
type Class int8

// InodeClass is the lock on an inode's attributes and data.
const InodeClass Class = 0

// Key identifies a lock. Name is empty unless its Class has several locks for one Inode.
type Key struct {
	Inode uint64
	Class Class
	Name  string
}

// compare orders keys as they must be locked.
func (k Key) compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Class, other.Class), cmp.Compare(k.Inode, other.Inode), cmp.Compare(k.Name, other.Name))
}

// Mode is the purpose of a lock. Two holders of one key must have compatible modes.
type Mode uint8

// The modes.
const (
	Read      Mode = iota // reads a name, attributes or data
	Parent                // changes an entry of the directory
	List                  // reads all entries of the directory
	Exclusive             // changes the name or inode
	modeCount
)

var conflictingModes = [modeCount][]Mode{
	Read:      {Exclusive},
	Parent:    {List, Exclusive},
	List:      {Parent, Exclusive},
	Exclusive: {Read, Parent, List, Exclusive},
}

// Request is a key and a mode.
type Request struct {
	Key  Key
	Mode Mode
}

type modeCounts [modeCount]int32

func (c *modeCounts) conflictsWith(mode Mode) bool {
	return slices.ContainsFunc(conflictingModes[mode], func(other Mode) bool { return c[other] > 0 })
}

type waiter struct {
	mode    Mode
	granted chan struct{}
}

// state exists while a key is held. If it has waiters, the first conflicts with a holder.
type state struct {
	held, waiting modeCounts
	waiters       []waiter
}

// grant ends the wait of next, which the caller removes from waiters.
func (s *state) grant(next waiter) {
	s.waiting[next.mode]--
	s.held[next.mode]++
	close(next.granted)
}

// grantReaders lets the waiting readers pass the writers between them. Each handover between a reader and a writer takes a
// wake-up, so opens that alternate with appends would otherwise double the time of a shared log (journal/publish.md).
func (s *state) grantReaders() {
	if s.waiting[Read] == 0 {
		return
	}
	s.waiters = slices.DeleteFunc(s.waiters, func(next waiter) bool {
		if next.mode == Read {
			s.grant(next)
		}
		return next.mode == Read
	})
}

type shard struct {
	mu     spin.Mutex
	states map[Key]state
	_      [40]byte // one cache line for each shard
}

// Table is a set of locks. The zero Table is ready to use.
type Table struct {
	// OnChangeLock, unless it is nil, runs before each Lock in the mode Parent or Exclusive returns. It must not block.
	OnChangeLock func(Request)

	shards   [256]shard
	versions [versionCount]atomic.Uint64
}

var seed = maphash.MakeSeed()

func (t *Table) locateKey(key Key) (_ *shard, version *atomic.Uint64) {
	hash := key.Inode*0x9e3779b97f4a7c15>>32 + uint64(key.Class)
	if key.Name != "" {
		hash ^= maphash.String(seed, key.Name)
	}
	return &t.shards[hash%uint64(len(t.shards))], &t.versions[hash%versionCount]
}

// Lock blocks until request is granted.
func (t *Table) Lock(request Request) {
	t.acquire(request, true)
	if t.OnChangeLock != nil && (request.Mode == Parent || request.Mode == Exclusive) {
		t.OnChangeLock(request)
	}
}

// TryLock is Lock for the modes Read and List. It returns false instead of waiting.
func (t *Table) TryLock(request Request) bool { return t.acquire(request, false) }

func (t *Table) acquire(request Request, mayWait bool) (isGranted bool) {
	t.addHeldKey(request.Key)
	shard, version := t.locateKey(request.Key)
	if request.Mode == Exclusive {
		version.Add(requestIncrement)
	}
	shard.mu.Lock()
	if shard.states == nil {
		shard.states = map[Key]state{}
	}
	state := shard.states[request.Key]
	var granted chan struct{}
	if state.held.conflictsWith(request.Mode) || state.waiting.conflictsWith(request.Mode) {
		if !mayWait {
			shard.mu.Unlock()
			t.removeHeldKey(request.Key)
			return false
		}
		granted = make(chan struct{})
		state.waiting[request.Mode]++
		state.waiters = append(state.waiters, waiter{request.Mode, granted})
	} else {
		state.held[request.Mode]++
	}
	shard.states[request.Key] = state
	shard.mu.Unlock()
	if granted != nil {
		<-granted
	}
	return true
}

// HasWaiters reports whether a Lock of key is blocked.
func (t *Table) HasWaiters(key Key) bool {
	shard, _ := t.locateKey(key)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	return len(shard.states[key].waiters) > 0
}

// Unlock releases requests.
func (t *Table) Unlock(requests ...Request) {
	for _, request := range requests {
		t.removeHeldKey(request.Key)
		shard, version := t.locateKey(request.Key)
		shard.mu.Lock()
		state := shard.states[request.Key]
		if state.held[request.Mode]--; request.Mode == Exclusive {
			version.Add(^uint64(0))
		}
		for len(state.waiters) > 0 && !state.held.conflictsWith(state.waiters[0].mode) {
			next := state.waiters[0]
			state.waiters = state.waiters[1:]
			if state.grant(next); next.mode == Read {
				state.grantReaders()
			}
		}
		if state.held == (modeCounts{}) {
			delete(shard.states, request.Key)
		} else {
			shard.states[request.Key] = state
		}
		shard.mu.Unlock()
	}
}

// Disown declares that another goroutine will unlock request, which therefore no longer limits what this one may lock.
func (t *Table) Disown(request Request) { t.removeHeldKey(request.Key) }

// LockAll locks requests in the lock order, and returns what to Unlock.
// A key that appears twice is locked once, in the higher mode.
func (t *Table) LockAll(requests ...Request) []Request {
	slices.SortFunc(requests, func(a, b Request) int {
		return cmp.Or(a.Key.compare(b.Key), cmp.Compare(b.Mode, a.Mode))
	})
	requests = slices.CompactFunc(requests, func(a, b Request) bool { return a.Key == b.Key })
	for _, request := range requests {
		t.Lock(request)
	}
	return requests
}
