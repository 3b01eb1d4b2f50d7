package hold

import (
	"slices"
	"sync/atomic"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// MaxCount is the number of distinct holds on one connection.
const MaxCount = 4 << 20

// Account is the holds that one connection was granted.
type Account struct {
	table      *Table
	holder     *holder
	number     uint32
	isFirst    bool // no earlier account of the session has entries
	sendRecall func(*protocol.Recall)
	count      atomic.Int64
	isClosed   atomic.Bool

	repeatMu spin.Mutex // guards repeated, and is held during each release
	repeated repeatedGrant
}

// repeatedGrant is the latest grant of GrantRepeatedly. The table has those holds, so further ones need only be counted. That keeps
// all caches' opens of one file off its shards. A release of the file first adds count to the table, and ends the repeatedGrant.
type repeatedGrant struct {
	file  protocol.FileID
	kinds protocol.HoldSet
	count uint32 // beyond those in the table
}

// OpenAccount starts the account of a new connection, or returns nil if session
// is not registered. sendRecall must not block.
func (t *Table) OpenAccount(session uint64, sendRecall func(*protocol.Recall)) *Account {
	t.mu.Lock()
	defer t.mu.Unlock()
	h := t.bySession[session]
	if h == nil {
		return nil
	}
	if h.current != nil && h.reasserted == nil {
		h.reasserted = make(chan struct{})
	}
	t.lastNumber++
	h.current = &Account{
		table: t, holder: h, number: t.lastNumber, isFirst: h.current == nil, sendRecall: sendRecall,
	}
	return h.current
}

// Close notes that the connection has ended. The holds remain.
func (a *Account) Close() { a.isClosed.Store(true) }

// SendRecall asks the client to release files. Package coherence sends the recalls that a call waits for.
func (a *Account) SendRecall(kind protocol.HoldSet, files []protocol.FileID) {
	for batch := range slices.Chunk(files, protocol.MaxHoldsPerCall) {
		a.sendRecall(&protocol.Recall{Kind: kind, Files: batch})
	}
}

// FindOthers returns the other sessions that hold file as kind.
func (a *Account) FindOthers(file protocol.FileID, kind protocol.HoldSet) []uint64 {
	return slices.DeleteFunc(a.table.FindSessions(file, kind), func(session uint64) bool { return session == a.holder.session })
}

// IsFull reports whether the account has reached MaxCount.
func (a *Account) IsFull() bool { return a.count.Load() >= MaxCount }

// Grant adds one hold of each of kinds on file.
func (a *Account) Grant(file protocol.FileID, kinds protocol.HoldSet) { a.grantTimes(file, kinds, 1) }

func (a *Account) grantTimes(file protocol.FileID, kinds protocol.HoldSet, count uint32) {
	for kind := protocol.HoldReference; kind <= protocol.HoldRead; kind <<= 1 {
		if kinds&kind != 0 {
			a.addHold(makeKey(file, kind), count, true)
		}
	}
}

// GrantRepeatedly is Grant, and much cheaper if it repeats the previous one.
func (a *Account) GrantRepeatedly(file protocol.FileID, kinds protocol.HoldSet) {
	a.repeatMu.Lock()
	defer a.repeatMu.Unlock()
	if a.repeated.file == file && a.repeated.kinds == kinds {
		a.repeated.count++
	} else if kinds != 0 {
		a.endRepeatedLocked()
		a.Grant(file, kinds)
		a.repeated = repeatedGrant{file: file, kinds: kinds}
	}
}

func (a *Account) endRepeatedLocked() {
	if a.repeated.count != 0 {
		a.grantTimes(a.repeated.file, a.repeated.kinds, a.repeated.count)
	}
	a.repeated = repeatedGrant{}
}

// TryGrant is a Grant that UndoGrant reverses exactly. It has no effect, and returns false, if
// another connection of the session has such a hold: Grant would replace that one's count.
func (a *Account) TryGrant(file protocol.FileID, kinds protocol.HoldSet) bool {
	for kind := protocol.HoldReference; kind <= protocol.HoldRead; kind <<= 1 {
		if kinds&kind != 0 && !a.addHold(makeKey(file, kind), 1, false) {
			a.UndoGrant(file, kinds&(kind-1))
			return false
		}
	}
	return true
}

// UndoGrant follows a successful TryGrant that the client has not been told of.
func (a *Account) UndoGrant(file protocol.FileID, kinds protocol.HoldSet) {
	for kind := protocol.HoldReference; kind <= protocol.HoldRead; kind <<= 1 {
		if kinds&kind != 0 {
			a.Release(protocol.Hold{File: file, Kind: kind, Count: 1})
		}
	}
}

func (a *Account) addHold(k key, count uint32, replacesEarlier bool) (isAdded bool) {
	shard := a.holder.partition.getShard(k)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	index, exists := shard.find(k, a.holder.index)
	if !exists {
		shard.insert(index, entry{key: k, holder: a.holder.index})
	}
	e := &shard.entries[index]
	if e.account < a.number && (replacesEarlier || !exists) {
		e.account, e.count = a.number, 0
		a.count.Add(1)
	}
	if e.account == a.number { // a later account has replaced this one otherwise, or an earlier one remains
		e.count += count
	}
	return e.account == a.number
}

// Release removes holds that this account was granted, and ignores others.
func (a *Account) Release(hold protocol.Hold) {
	k := makeKey(hold.File, hold.Kind)
	shard := a.holder.partition.getShard(k)
	if a.repeatMu.Lock(); a.repeated.file == hold.File {
		a.endRepeatedLocked()
	}
	shard.mu.Lock()
	isLast := false
	if index, exists := shard.find(k, a.holder.index); exists && shard.entries[index].account == a.number {
		shard.entries[index].count -= hold.Count // both sides count modulo 2^32
		if isLast = shard.entries[index].count == 0; isLast {
			shard.setEntries(slices.Delete(shard.entries, index, index+1))
			a.count.Add(-1)
		}
	}
	shard.mu.Unlock()
	a.repeatMu.Unlock()
	if isLast && hold.Kind == protocol.HoldReference {
		a.table.listener.OnRelease(hold.File)
	}
}

// CompleteReassertion voids the holds of the session's earlier connections.
func (a *Account) CompleteReassertion() {
	t := a.table
	t.mu.Lock()
	mayHaveReleased := !a.isFirst || a.holder.isUnknown
	a.holder.validFrom = max(a.holder.validFrom, a.number)
	t.markKnownLocked(a.holder)
	if a.holder.current == a {
		a.holder.signalReassertedLocked()
	}
	t.hasVoid = t.hasVoid || !a.isFirst
	t.mu.Unlock()
	if mayHaveReleased {
		t.listener.OnBulkRelease()
	}
}
