package recall

import (
	"context"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// AnswerTimeout is how long a client has for a recall that moves no data.
	AnswerTimeout = 3 * time.Second
	// PageLeaseTimeout is how long a silent client may still be using its pages.
	PageLeaseTimeout = protocol.PageLease + time.Second
	// OwnerTimeout is how long a client with dirty pages may be silent before the
	// calls that need those pages fail. It outlasts an outage of 22 s, the ping
	// interval before it and the reconnection after it.
	OwnerTimeout = 24 * time.Second
	// WritebackTimeout is how long a client that is not silent has to drop its pages.
	WritebackTimeout = 20 * time.Second
)

// Kind is what a recall asks of a client.
type Kind uint8

// The kinds of recall.
const (
	// Releases asks that the closes which have returned take effect, on every file.
	Releases Kind = iota
	// Attributes asks for a refresh of a file's size or a directory's location.
	Attributes
	// CleanPages asks that pages be dropped. The end of the page lease is an answer too.
	CleanPages
	// DirtyPages asks that pages be written back and dropped.
	DirtyPages
	// Stores asks that pages be written back and kept.
	Stores
)

func (k Kind) makeKey(file protocol.FileID) recallKey {
	switch k {
	case Releases:
		return recallKey{kind: protocol.HoldWrite}
	case Attributes:
		return recallKey{protocol.RecallRefresh, file}
	case Stores:
		return recallKey{protocol.RecallStores, file}
	default:
		return recallKey{protocol.HoldPages, file}
	}
}

// Pending is a caller's share of a recall.
type Pending struct {
	client *Client
	kind   Kind
	recall *recall
	done   <-chan struct{}
}

// Batch is recalls that run in parallel.
type Batch []Pending

// Wait blocks until each recall is answered or overdue, and until deadline at the
// latest. It returns the sessions that have not answered, whose recalls continue.
func (b Batch) Wait(deadline time.Time) (unanswered []uint64) {
	for _, pending := range b {
		isAnswered := pending.wait(deadline)
		if !isAnswered {
			unanswered = append(unanswered, pending.client.session)
		}
	}
	return unanswered
}

// WaitForAnswers blocks until each recall is answered or its session has ended, and until
// ctx ends at the latest. It returns those sessions. No recall becomes overdue, so it may be repeated.
func (b Batch) WaitForAnswers(ctx context.Context) (answered []uint64) {
	for _, pending := range b {
		select {
		case <-pending.done:
		case <-ctx.Done():
		}
	}
	for _, pending := range b {
		select {
		case <-pending.done:
			answered = append(answered, pending.client.session)
		default:
		}
	}
	return answered
}

func (p Pending) wait(deadline time.Time) (isAnswered bool) {
	for {
		expiry, isLeaseEnd := p.getExpiry(deadline)
		select {
		case <-p.done:
			return true
		default:
		}
		switch now := time.Now(); {
		case p.client.table.IsInterrupted():
			return false
		case !now.Before(expiry), !now.Before(deadline):
			switch p.kind {
			case Attributes, CleanPages: // the call proceeds, or has taken effect
				p.client.markOverdue(p.recall, p.done)
			case DirtyPages:
				p.recordOwnerTimeout()
			default:
			}
			return isLeaseEnd && !now.Before(expiry)
		case deadline.Before(expiry):
			expiry = deadline
		}
		p.client.table.waitUntil(p.done, expiry)
	}
}

// recordOwnerTimeout notes that a call has failed on an old recall to a silent owner.
func (p Pending) recordOwnerTimeout() {
	c := p.client
	c.mu.Lock()
	defer c.mu.Unlock()
	heardAt, now := time.Duration(c.heardAt.Load()), time.Since(c.createdAt)
	if p.recall.timedOutAt <= heardAt && now-p.recall.sentAt >= WritebackTimeout && now-heardAt >= AnswerTimeout {
		p.recall.timedOutAt = now
	}
}

// getExpiry returns when the recall is overdue unless the client is heard before,
// and whether the client has by then lost the pages that it was asked to drop.
func (p Pending) getExpiry(deadline time.Time) (expiry time.Time, isLeaseEnd bool) {
	c := p.client
	c.mu.Lock()
	defer c.mu.Unlock()
	heardAt := time.Duration(c.heardAt.Load())
	start := max(p.recall.sentAt, time.Duration(c.resumedAt.Load()))
	switch p.kind {
	case CleanPages:
		leaseEnd, limit := heardAt+PageLeaseTimeout, start+WritebackTimeout
		return c.createdAt.Add(min(leaseEnd, limit)), leaseEnd <= max(limit, time.Since(c.createdAt))
	case DirtyPages:
		// A call with so late a deadline may have waited in its kernel for the one that has timed out.
		if timedOutAt := p.recall.timedOutAt; timedOutAt > heardAt && deadline.Sub(c.createdAt) > timedOutAt+WritebackTimeout {
			return c.createdAt.Add(timedOutAt), false
		}
		limit := start + WritebackTimeout
		if time.Since(c.createdAt) >= limit && limit-heardAt >= AnswerTimeout { // it is silent, so its next frame moves start
			return c.createdAt.Add(heardAt + OwnerTimeout), false
		}
		return c.createdAt.Add(min(heardAt+OwnerTimeout, limit)), false
	default:
		if heardAt < c.probedAt {
			start = min(start, c.probedAt)
		}
		return c.createdAt.Add(start + AnswerTimeout), false
	}
}

// WaitForReassertions blocks until all of reassertions are closed, for AnswerTimeout at most.
// It also returns at deadline, and at Interrupt.
func (t *Table) WaitForReassertions(reassertions []<-chan struct{}, deadline time.Time) {
	if expiry := time.Now().Add(AnswerTimeout); expiry.Before(deadline) {
		deadline = expiry
	}
	for _, done := range reassertions {
		t.waitUntil(done, deadline)
	}
}

// waitUntil blocks until done is closed, until deadline, or until Interrupt.
func (t *Table) waitUntil(done <-chan struct{}, deadline time.Time) {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-done:
	case <-t.interrupted:
	case <-timer.C:
	}
}
