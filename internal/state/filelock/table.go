// Package filelock is an in-memory table of flock, POSIX and open file
// description locks with the semantics of Linux's fs/locks.c. It does no I/O:
// the server logs each change before it applies it, and flushes it before any reply shows it.
package filelock

import (
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Held is a lock, or a request for one. Lock.Start must not exceed Lock.End;
// a flock lock covers the whole file whatever its range.
type Held struct {
	File    protocol.FileID
	Session uint64
	Lock    protocol.Lock
}

// listKey names a set of locks that can conflict. POSIX and open file
// description locks share a list; flock locks have their own.
type listKey struct {
	file    protocol.FileID
	isFlock bool
}

// ownerKey names a process or an open file description. As in the kernel, the
// two draw their Lock.Owner values from one space.
type ownerKey struct{ session, owner uint64 }

func (h Held) getListKey() listKey   { return listKey{h.File, h.Lock.Family == protocol.FlockLock} }
func (h Held) getOwnerKey() ownerKey { return ownerKey{h.Session, h.Lock.Owner} }

// conflictsWith reports whether h blocks request, which is for the same list.
func (h Held) conflictsWith(request Held) bool {
	held, requested := h.Lock, request.Lock
	return requested.Type != protocol.Unlock && h.getOwnerKey() != request.getOwnerKey() &&
		(held.Type == protocol.WriteLock || requested.Type == protocol.WriteLock) &&
		(held.Family == protocol.FlockLock || h.overlaps(request))
}

func (h Held) overlaps(other Held) bool {
	return h.Lock.Start <= other.Lock.End && other.Lock.Start <= h.Lock.End
}

// Table holds the locks of one volume. It is safe for concurrent use.
type Table struct {
	mutex spin.Mutex // guards all fields; never held while blocking
	// Each list is in the kernel's order, which decides what F_GETLK reports:
	// owners by their first lock, and an owner's disjoint ranges by Start.
	// No list is empty.
	lists  map[listKey][]Held
	counts map[uint64]int // locks per session; never 0
	// Every waiter conflicts with a lock in its list, unless that list has a wake timer.
	waiters      map[listKey][]*waiter
	posixWaiters map[ownerKey][]*waiter
	wakeTimers   map[listKey]*time.Timer
	successors   map[listKey]*Successor // each conflicts with a lock in its list
}

// NewTable returns an empty table.
func NewTable() *Table {
	return &Table{
		lists: map[listKey][]Held{}, counts: map[uint64]int{}, successors: map[listKey]*Successor{},
		waiters: map[listKey][]*waiter{}, posixWaiters: map[ownerKey][]*waiter{}, wakeTimers: map[listKey]*time.Timer{},
	}
}

// FindConflict returns the first lock that blocks request.
//
// flock(2) gives up the owner's lock when a conversion conflicts, so that two
// readers can both upgrade. The caller does that by applying an Unlock.
func (t *Table) FindConflict(request Held) (Held, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.findConflictLocked(request)
}

// FindOwnLock returns the first lock of request's owner in its range, as F_OFD_GETLK does for F_UNLCK.
func (t *Table) FindOwnLock(request Held) (Held, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, held := range t.lists[request.getListKey()] {
		if held.getOwnerKey() == request.getOwnerKey() && (held.Lock.Family == protocol.FlockLock || held.overlaps(request)) {
			return held, true
		}
	}
	return Held{}, false
}

func (t *Table) findConflictLocked(request Held) (Held, bool) {
	return findConflict(t.lists[request.getListKey()], request)
}

func findConflict(list []Held, request Held) (Held, bool) {
	for index := range list {
		if list[index].conflictsWith(request) {
			return list[index], true
		}
	}
	return Held{}, false
}

// Apply sets or unlocks the owner's range without checking for conflicts,
// splitting and merging the owner's other locks. It is idempotent.
func (t *Table) Apply(request Held) {
	if request.Lock.Family == protocol.FlockLock {
		request.Lock.Start, request.Lock.End = 0, math.MaxInt64
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := request.getListKey()
	list := t.lists[key]
	first, end := findNeighbors(list, request)
	owned := replaceRange(list[first:end], request)
	if t.counts[request.Session] += len(owned) - (end - first); t.counts[request.Session] == 0 {
		delete(t.counts, request.Session)
	}
	t.storeListLocked(key, slices.Replace(list, first, end, owned...))
}

// Restore adds the next lock from ListLocks to a table that has only the earlier ones. It takes constant time.
func (t *Table) Restore(held Held) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.counts[held.Session]++
	t.lists[held.getListKey()] = append(t.lists[held.getListKey()], held)
}

// WouldSplit reports whether request lies strictly inside one of its owner's
// locks, which is how an Unlock can add a range.
func (t *Table) WouldSplit(request Held) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	list := t.lists[request.getListKey()]
	first, end := findNeighbors(list, request)
	return request.Lock.Family != protocol.FlockLock && first < end &&
		list[first].Lock.Start < request.Lock.Start && request.Lock.End < list[first].Lock.End
}

// findNeighbors returns the bounds of the owner's locks that overlap or adjoin
// request. If there are none, both are the index at which request belongs.
func findNeighbors(list []Held, request Held) (first, end int) {
	isOwned := func(index int) bool { return index < len(list) && list[index].getOwnerKey() == request.getOwnerKey() }
	hasGap := func(lower, upper protocol.Lock) bool { return lower.End < upper.Start && upper.Start-lower.End > 1 }
	for first < len(list) && !isOwned(first) {
		first = skipOwner(list, first)
	}
	first += sort.Search(len(list)-first, func(count int) bool { return !isOwned(first+count) || !hasGap(list[first+count].Lock, request.Lock) })
	for end = first; isOwned(end) && !hasGap(request.Lock, list[end].Lock); {
		end++
	}
	return first, end
}

// skipOwner returns the index after the locks of the owner of list[index].
func skipOwner(list []Held, index int) int {
	owner, rest := list[index].getOwnerKey(), list[index+1:]
	if len(rest) == 0 || rest[0].getOwnerKey() != owner {
		return index + 1
	}
	return index + 1 + sort.Search(len(rest), func(count int) bool { return rest[count].getOwnerKey() != owner })
}

// replaceRange returns one owner's sorted locks after request.
func replaceRange(owned []Held, request Held) []Held {
	result := make([]Held, 0, len(owned)+2)
	add := func(next Held) {
		if last := len(result) - 1; last >= 0 && result[last].Lock.Type == next.Lock.Type && result[last].Lock.End+1 == next.Lock.Start {
			result[last].Lock.End = next.Lock.End
		} else if next.Lock.Type != protocol.Unlock {
			result = append(result, next)
		}
	}
	for _, held := range owned {
		if held.Lock.Start < request.Lock.Start {
			held.Lock.End = min(held.Lock.End, request.Lock.Start-1)
			add(held)
		}
	}
	add(request)
	for _, held := range owned {
		if held.Lock.End > request.Lock.End {
			held.Lock.Start = max(held.Lock.Start, request.Lock.End+1)
			add(held)
		}
	}
	return result
}

func (t *Table) storeListLocked(key listKey, list []Held) {
	storeSlice(t.lists, key, list)
	t.wakeWaitersLocked(key)
}

// storeSlice sets entries[key], or deletes it if values is empty.
func storeSlice[Key comparable, Value any](entries map[Key][]Value, key Key, values []Value) {
	if len(values) == 0 {
		delete(entries, key)
	} else {
		entries[key] = values
	}
}

// RemoveSession releases all locks of session.
func (t *Table) RemoveSession(session uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts[session] == 0 {
		return
	}
	delete(t.counts, session)
	for key, list := range t.lists {
		if kept := slices.DeleteFunc(list, func(held Held) bool { return held.Session == session }); len(kept) != len(list) {
			t.storeListLocked(key, kept)
		}
	}
}

// CountLocks returns the number of ranges that session holds.
func (t *Table) CountLocks(session uint64) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.counts[session]
}

// ListLocks returns every lock, with files in no particular order. Applying or
// restoring them in sequence to an empty table reproduces this one.
func (t *Table) ListLocks() []Held {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Concat(slices.Collect(maps.Values(t.lists))...)
}

// ListFileLocks returns the locks of every family on file.
func (t *Table) ListFileLocks(file protocol.FileID) (locks []Held) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, family := range [...]protocol.LockFamily{protocol.PosixLock, protocol.FlockLock} {
		locks = append(locks, t.lists[Held{File: file, Lock: protocol.Lock{Family: family}}.getListKey()]...)
	}
	return locks
}
