package recall

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

type recallKey struct {
	kind protocol.HoldSet
	file protocol.FileID
}

// recall is in flight. A later change cannot share it, since the client may
// already have handled it, so all later changes share the one that is queued.
// Client.mu guards its fields.
type recall struct {
	key        recallKey
	sentAt     time.Duration
	done       chan struct{}
	queuedDone chan struct{} // nil if none is queued
	// timedOutAt is the first call's timeout in the owner's current silence, if it is later than Client.heardAt.
	timedOutAt time.Duration
	// A call has returned without waiting for this recall, or for the queued one.
	isOverdue, isQueuedOverdue bool
}

// Client is the recalls of one session, across its connections. Its times count from createdAt.
type Client struct {
	table           *Table
	session         uint64
	createdAt       time.Time
	heardAt         atomic.Int64 // the latest frame
	resumedAt       atomic.Int64 // the latest frame that ended a silence
	hasUnknownPages atomic.Bool

	mu         sync.Mutex             // never held while blocking
	sendRecall func(*protocol.Recall) // nil until a connection can take recalls
	isEnded    bool
	probedAt   time.Duration // the first recall that no frame had followed
	lastNumber uint64
	byKey      map[recallKey]*recall
	byNumber   map[uint64]*recall
	bySlot     map[uint32]Batch
}

// Connect sends the unanswered recalls, and all later ones, through sendRecall,
// which must neither block nor call the Client. With nil, they wait for the next Connect.
func (c *Client) Connect(sendRecall func(*protocol.Recall)) {
	c.MarkHeard()
	c.mu.Lock()
	defer c.mu.Unlock()
	unanswered := c.byNumber
	c.sendRecall, c.byNumber = sendRecall, map[uint64]*recall{}
	for _, number := range slices.Sorted(maps.Keys(unanswered)) {
		c.transmitLocked(unanswered[number])
	}
}

// MarkHeard notes that a frame arrived from the client.
func (c *Client) MarkHeard() {
	now := time.Since(c.createdAt)
	if now-time.Duration(c.heardAt.Load()) >= AnswerTimeout {
		c.resumedAt.Store(int64(now)) // first, since a waiter reads heardAt first
	}
	c.heardAt.Store(int64(now))
}

// Acknowledge completes the recall with number, and sends the one that is queued behind it.
func (c *Client) Acknowledge(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	answered := c.byNumber[number]
	if answered == nil {
		return
	}
	delete(c.byNumber, number)
	close(answered.done)
	answered.done, answered.queuedDone = answered.queuedDone, nil
	answered.isOverdue, answered.isQueuedOverdue = answered.isQueuedOverdue, false
	if answered.done == nil {
		delete(c.byKey, answered.key)
	} else {
		c.sendLocked(answered)
	}
}

// GetLastNumber returns the number of the latest recall that has been sent.
func (c *Client) GetLastNumber() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lastNumber
}

// SetSlotBatch stores the recalls that the mutation in slot has started.
func (c *Client) SetSlotBatch(slot uint32, batch Batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case len(batch) == 0:
		delete(c.bySlot, slot)
	case c.bySlot == nil:
		c.bySlot = map[uint32]Batch{slot: batch}
	default:
		c.bySlot[slot] = batch
	}
}

// GetSlotBatch returns what the reply to the mutation in slot waits for, after a retransmission too.
func (c *Client) GetSlotBatch(slot uint32) Batch {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bySlot[slot]
}

// WaitForPageLease returns once a client that gets no further reply has stopped using its pages.
func (c *Client) WaitForPageLease() {
	time.Sleep(time.Duration(c.heardAt.Load()) + PageLeaseTimeout - time.Since(c.createdAt))
}

func (c *Client) startRecall(kind Kind, file protocol.FileID) Pending {
	key := kind.makeKey(file)
	c.mu.Lock()
	defer c.mu.Unlock()
	if inFlight := c.byKey[key]; inFlight != nil {
		if inFlight.queuedDone == nil {
			inFlight.queuedDone = make(chan struct{})
		}
		return Pending{c, kind, inFlight, inFlight.queuedDone}
	}
	started := &recall{key: key, done: make(chan struct{})}
	if c.isEnded {
		close(started.done)
	} else {
		c.byKey[key] = started
		c.sendLocked(started)
	}
	return Pending{c, kind, started, started.done}
}

// sendLocked starts the timeouts of a recall, and transmits it.
func (c *Client) sendLocked(sent *recall) {
	sent.sentAt = time.Since(c.createdAt)
	if time.Duration(c.heardAt.Load()) >= c.probedAt {
		c.probedAt = sent.sentAt
	}
	c.transmitLocked(sent)
}

func (c *Client) transmitLocked(sent *recall) {
	c.lastNumber++
	c.byNumber[c.lastNumber] = sent
	if c.sendRecall != nil {
		c.sendRecall(&protocol.Recall{Number: c.lastNumber, Kind: sent.key.kind, Files: []protocol.FileID{sent.key.file}})
	}
	if sent.isOverdue {
		c.sendOverdueNoticeLocked(sent)
	}
}

// markOverdue tells the client, once, that a call returns before the recall that closes done.
func (c *Client) markOverdue(late *recall, done <-chan struct{}) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if done != late.done && done != late.queuedDone { // it has just been acknowledged
		return
	}
	late.isQueuedOverdue = late.isQueuedOverdue || done == late.queuedDone
	if !late.isOverdue {
		late.isOverdue = true
		c.sendOverdueNoticeLocked(late)
	}
}

func (c *Client) sendOverdueNoticeLocked(late *recall) {
	if c.sendRecall != nil {
		c.sendRecall(&protocol.Recall{Kind: late.key.kind | protocol.RecallOverdue, Files: []protocol.FileID{late.key.file}})
	}
}

func (c *Client) completeAllRecalls() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.isEnded = true
	for _, number := range slices.Sorted(maps.Keys(c.byNumber)) {
		unanswered := c.byNumber[number]
		close(unanswered.done)
		if unanswered.queuedDone != nil {
			close(unanswered.queuedDone)
		}
	}
	clear(c.byNumber)
	clear(c.byKey)
}
