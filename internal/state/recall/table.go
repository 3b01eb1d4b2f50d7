// Package recall recalls what clients' kernels keep of files, and decides how
// long a call waits for another client. See journal/coherence.md.
//
// Invariants:
//   - A client has at most one recall in flight and one queued for each kind and file.
//   - A recall lasts until it is acknowledged or its session ends. Each new
//     connection gets it again, so a client never misses one.
//   - A client is told of a recall that a call has stopped waiting for, and then
//     handles it before its own calls on that file return.
//   - Timeouts count from the state of the client or the recall, and not from the
//     start of a call, so a silent client is waited for once.
//   - Start never blocks. Wait must be called without a name or inode lock, a
//     session slot or a volume token, since the answer may need any of them.
//
// Lock order: Table.mu, then Client.mu.
package recall

import (
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Table is the clients of one volume. Its zero value is empty.
type Table struct {
	mu      sync.RWMutex
	clients map[uint64]*Client // by session
	// interrupted is closed by Interrupt. It is constant once there is a client.
	interrupted   chan struct{}
	isInterrupted atomic.Bool

	// unknownPageCount is the clients that may have pages from the previous process
	// or primary. The two fields below it are constant once a call has started.
	unknownPageCount    atomic.Int32
	unknownPageLeaseEnd time.Time
	unknownPagesDropped chan struct{}
}

func (t *Table) initializeLocked() {
	if t.clients == nil {
		t.clients, t.unknownPagesDropped, t.interrupted = map[uint64]*Client{}, make(chan struct{}), make(chan struct{})
	}
}

// Interrupt makes each Batch.Wait, now and later, return the sessions that have not answered.
func (t *Table) Interrupt() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.initializeLocked()
	if !t.isInterrupted.Swap(true) {
		close(t.interrupted)
	}
}

// IsInterrupted reports whether Interrupt has been called.
func (t *Table) IsInterrupted() bool { return t.isInterrupted.Load() }

// AddSession registers a session. Only one that was recovered before the first call mayHavePages.
func (t *Table) AddSession(session uint64, mayHavePages bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.initializeLocked()
	client := &Client{table: t, session: session, createdAt: time.Now(), byKey: map[recallKey]*recall{}, byNumber: map[uint64]*recall{}}
	t.clients[session] = client
	if mayHavePages {
		client.hasUnknownPages.Store(true)
		t.unknownPageLeaseEnd = client.createdAt.Add(PageLeaseTimeout)
		t.unknownPageCount.Add(1)
	}
}

// RemoveSession completes the recalls of a session that has ended.
func (t *Table) RemoveSession(session uint64) {
	t.mu.Lock()
	client := t.clients[session]
	delete(t.clients, session)
	t.mu.Unlock()
	if client != nil {
		client.MarkPagesDropped()
		client.completeAllRecalls()
	}
}

// GetClient returns nil if session has ended.
func (t *Table) GetClient(session uint64) *Client {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.clients[session]
}

// Start recalls kind of file from all of sessions at once.
func (t *Table) Start(kind Kind, file protocol.FileID, sessions ...uint64) (batch Batch) {
	for _, session := range sessions {
		if client := t.GetClient(session); client != nil {
			batch = append(batch, client.startRecall(kind, file))
		}
	}
	return batch
}

// FindUnanswered returns the files with a recall of kind that some client has not acknowledged.
func (t *Table) FindUnanswered(kind Kind) map[protocol.FileID]bool {
	files := map[protocol.FileID]bool{}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, client := range t.clients {
		client.mu.Lock()
		for key := range client.byKey {
			if key == kind.makeKey(key.file) {
				files[key.file] = true
			}
		}
		client.mu.Unlock()
	}
	return files
}

// MayHaveUnknownPages reports whether a client that has not noticed a restart
// may still be using pages under the previous process's lease.
func (t *Table) MayHaveUnknownPages() bool {
	return t.unknownPageCount.Load() > 0 && time.Now().Before(t.unknownPageLeaseEnd)
}

// WaitForUnknownPages blocks while MayHaveUnknownPages.
func (t *Table) WaitForUnknownPages() {
	if t.MayHaveUnknownPages() {
		t.waitUntil(t.unknownPagesDropped, t.unknownPageLeaseEnd)
	}
}

// MarkPagesDropped notes that the client has no pages of the previous process.
func (c *Client) MarkPagesDropped() {
	hadPages := c.hasUnknownPages.Swap(false)
	if !hadPages {
		return
	}
	remainingCount := c.table.unknownPageCount.Add(-1)
	if remainingCount == 0 {
		close(c.table.unknownPagesDropped)
	}
}
