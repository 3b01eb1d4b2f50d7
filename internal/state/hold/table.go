// Package hold counts which sessions use which files.
//
// The counts are volatile. Each connection opens a new Account for its session
// and reasserts what the client still holds; the previous accounts' references
// stay valid until that is complete. After a restart, a session that has not
// yet reasserted may hold anything.
//
// Lock order: Account.repeatMu, shard.mu, then Table.mu.
package hold

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// holder is a session. Table.mu guards its fields.
type holder struct {
	session   uint64     // constant
	index     uint32     // constant
	partition *partition // constant
	current   *Account   // nil until the session connects
	validFrom uint32     // entries of accounts with a lower number are void
	isUnknown bool       // it was recovered from the log and has not reasserted
	// reasserted is nil unless accounts before current are valid. It is closed when they become void.
	reasserted chan struct{}
}

func (h *holder) signalReassertedLocked() {
	if h.reasserted != nil {
		close(h.reasserted)
		h.reasserted = nil
	}
}

// Listener is told when files may have lost their last HoldReference.
// Its methods must not block.
type Listener interface {
	OnRelease(file protocol.FileID)
	OnBulkRelease()
}

// Table is the holds of one volume.
type Table struct {
	listener Listener
	// partitions are each allocated for their first session, under mu.
	partitions [partitionCount]atomic.Pointer[partition]

	mu           sync.RWMutex
	byIndex      map[uint32]*holder
	bySession    map[uint64]*holder
	lastNumber   uint32 // holders and accounts are numbered from one sequence
	addedCount   int    // sessions take the partitions in turn
	unknownCount int
	hasVoid      bool // some entries await Sweep
}

// NewTable returns an empty table.
func NewTable(listener Listener) *Table {
	return &Table{listener: listener, byIndex: map[uint32]*holder{}, bySession: map[uint64]*holder{}}
}

func (t *Table) assignPartitionLocked() *partition {
	assigned := &t.partitions[t.addedCount%partitionCount]
	if t.addedCount++; assigned.Load() == nil {
		assigned.Store(new(partition))
	}
	return assigned.Load()
}

// listPartitions is an iterator over those that are allocated.
func (t *Table) listPartitions(yield func(*partition) bool) {
	for index := range t.partitions {
		if p := t.partitions[index].Load(); p == nil || !yield(p) {
			return
		}
	}
}

// AddSession registers a session. One that isUnknown may hold any file until it reasserts.
func (t *Table) AddSession(session uint64, isUnknown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lastNumber++
	h := &holder{session: session, index: t.lastNumber, partition: t.assignPartitionLocked(), isUnknown: isUnknown}
	t.byIndex[h.index], t.bySession[session] = h, h
	if isUnknown {
		t.unknownCount++
	}
}

// RemoveSession voids all holds of session.
func (t *Table) RemoveSession(session uint64) {
	t.mu.Lock()
	if h := t.bySession[session]; h != nil {
		delete(t.bySession, session)
		delete(t.byIndex, h.index)
		t.markKnownLocked(h)
		h.signalReassertedLocked()
		t.hasVoid = true
	}
	t.mu.Unlock()
	t.listener.OnBulkRelease()
}

func (t *Table) markKnownLocked(h *holder) {
	if h.isUnknown {
		h.isUnknown = false
		t.unknownCount--
	}
}

// IsComplete reports whether every session's holds are known.
func (t *Table) IsComplete() bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.unknownCount == 0
}

// HasUnknownOther reports whether the holds of any session except session are unknown.
func (t *Table) HasUnknownOther(session uint64) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if h := t.bySession[session]; h != nil && h.isUnknown {
		return t.unknownCount > 1
	}
	return t.unknownCount > 0
}

// FindAccounts returns the latest account of each session that holds file as kind.
func (t *Table) FindAccounts(file protocol.FileID, kind protocol.HoldSet) []*Account {
	return t.findAccounts(makeKey(file, kind), math.MaxInt)
}

// HasMoreHolders reports whether over count sessions hold file as kind. It does not list all of them.
func (t *Table) HasMoreHolders(file protocol.FileID, kind protocol.HoldSet, count int) bool {
	return len(t.findAccounts(makeKey(file, kind), count)) > count
}

// findAccounts may stop once it has over maxCount.
func (t *Table) findAccounts(k key, maxCount int) (accounts []*Account) {
	for p := range t.listPartitions {
		if shard := p.getShard(k); shard.hasEntries.Load() && len(accounts) <= maxCount {
			accounts = t.appendAccounts(accounts, shard, k)
		}
	}
	return accounts
}

func (t *Table) appendAccounts(accounts []*Account, shard *shard, k key) []*Account {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	for index, _ := shard.find(k, 0); index < len(shard.entries) && shard.entries[index].key == k; index++ {
		t.mu.RLock()
		if e := shard.entries[index]; t.isValidLocked(e) {
			accounts = append(accounts, t.byIndex[e.holder].current)
		}
		t.mu.RUnlock()
	}
	return accounts
}

// MayHold reports whether session holds file as kind, or has yet to reassert.
func (t *Table) MayHold(session uint64, file protocol.FileID, kind protocol.HoldSet) bool {
	t.mu.RLock()
	h := t.bySession[session]
	isUnknown := h != nil && h.isUnknown
	t.mu.RUnlock()
	return isUnknown || t.Holds(session, file, kind)
}

// Holds reports whether session is known to hold file as kind.
func (t *Table) Holds(session uint64, file protocol.FileID, kind protocol.HoldSet) bool {
	t.mu.RLock()
	h := t.bySession[session]
	t.mu.RUnlock()
	if h == nil {
		return false
	}
	k := makeKey(file, kind)
	shard := h.partition.getShard(k)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	t.mu.RLock()
	defer t.mu.RUnlock()
	index, exists := shard.find(k, h.index)
	return exists && t.isValidLocked(shard.entries[index])
}

// GetAccount returns the latest account of session, or nil.
func (t *Table) GetAccount(session uint64) *Account {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if h := t.bySession[session]; h != nil {
		return h.current
	}
	return nil
}

// ListReassertions returns a channel for each of sessions whose earlier connections'
// holds still count. It is closed when those become void.
func (t *Table) ListReassertions(sessions []uint64) (reassertions []<-chan struct{}) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, session := range sessions {
		if h := t.bySession[session]; h != nil && h.reasserted != nil {
			reassertions = append(reassertions, h.reasserted)
		}
	}
	return reassertions
}

func (t *Table) isValidLocked(e entry) bool {
	h := t.byIndex[e.holder]
	return h != nil && e.account >= h.validFrom
}

// Sweep frees the memory of void entries. It takes time linear in the table's
// size if there are any, so it runs periodically and not for each session.
func (t *Table) Sweep() {
	t.mu.Lock()
	hasVoid := t.hasVoid
	t.hasVoid = false
	t.mu.Unlock()
	if !hasVoid {
		return
	}
	for p := range t.listPartitions {
		for index := range p {
			if shard := &p[index]; shard.hasEntries.Load() {
				t.sweepShard(shard)
			}
		}
	}
}

func (t *Table) sweepShard(shard *shard) {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	t.mu.RLock()
	defer t.mu.RUnlock()
	shard.setEntries(slices.DeleteFunc(shard.entries, func(e entry) bool { return !t.isValidLocked(e) }))
}
