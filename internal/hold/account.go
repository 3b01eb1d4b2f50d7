package hold

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/protocol"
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
	lastHeard  atomic.Int64 // nanoseconds since openedAt
	openedAt   time.Time
	closed     chan struct{}
	replaced   chan struct{} // closed once successor is the session's next account
	successor  *Account

	overdueRefresh atomic.Uint64 // the Recall.Number of the latest refresh that timed out

	mu         sync.Mutex
	lastRecall uint64
	recalls    map[uint64]chan struct{} // unacknowledged, by Recall.Number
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
	t.lastNumber++
	previous := h.current
	h.current = &Account{
		table: t, holder: h, number: t.lastNumber, isFirst: h.current == nil, sendRecall: sendRecall,
		openedAt: time.Now(), closed: make(chan struct{}), replaced: make(chan struct{}), recalls: map[uint64]chan struct{}{},
	}
	if previous != nil {
		previous.successor = h.current
		close(previous.replaced)
	}
	return h.current
}

// Close notes that the connection has ended. The holds remain.
func (a *Account) Close() { close(a.closed) }

// MarkHeard notes that a frame arrived on the connection.
func (a *Account) MarkHeard() { a.lastHeard.Store(int64(time.Since(a.openedAt))) }

// IsFull reports whether the account has reached MaxCount.
func (a *Account) IsFull() bool { return a.count.Load() >= MaxCount }

// Grant adds one hold of each of kinds on file.
func (a *Account) Grant(file protocol.FileID, kinds protocol.HoldSet) {
	for kind := protocol.HoldReference; kind <= protocol.HoldPages; kind <<= 1 {
		if kinds&kind == 0 {
			continue
		}
		k := makeKey(file, kind)
		shard := a.table.getShard(k)
		shard.mu.Lock()
		index, exists := shard.find(k, a.holder.index)
		if !exists {
			shard.insert(index, entry{key: k, holder: a.holder.index})
		}
		e := &shard.entries[index]
		if e.account < a.number {
			e.account, e.count = a.number, 0
			a.count.Add(1)
		}
		if e.account == a.number { // otherwise the connection has been replaced
			e.count++
		}
		shard.mu.Unlock()
	}
}

// Release removes holds that this account was granted, and ignores others.
func (a *Account) Release(hold protocol.Hold) {
	k := makeKey(hold.File, hold.Kind)
	shard := a.table.getShard(k)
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
	t.markPagesDroppedLocked(a.holder)
	t.hasVoid = t.hasVoid || !a.isFirst
	t.mu.Unlock()
	if mayHaveReleased {
		t.listener.OnBulkRelease()
	}
}
