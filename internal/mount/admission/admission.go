// Package admission bounds the unanswered calls of a session.
//
// Invariant: each mutation has a slot, which is free again only once its outcome is settled. Each other
// call has a token, so that the server never stops reading because of their number.
package admission

import (
	"sync"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/writeback"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// These and the slots leave room for control calls within protocol.MaxCallCount.
const (
	// MaxReadCount is the read tokens.
	MaxReadCount = 128
	maxPartCount = 32
)

// Pool has the slots and tokens of one session. It is safe for concurrent use.
type Pool struct {
	freeSlots     chan uint32
	readTokens    chan struct{}
	partTokens    chan struct{} // see selectTokens
	reservedSlots chan uint32   // see reserveSlot, which reservation starts
	reservation   sync.Once
	done          <-chan struct{}
}

// Ticket is the slot or token of one call.
type Ticket struct {
	slot   uint32
	slots  chan uint32   // which gets slot back; nil unless the call is a mutation
	tokens chan struct{} // which has the token of any other call
}

// NewPool returns the pool of a session that ends when done is closed.
func NewPool(done <-chan struct{}) *Pool {
	p := &Pool{
		freeSlots: make(chan uint32, protocol.SlotCount), reservedSlots: make(chan uint32, 1),
		readTokens: make(chan struct{}, MaxReadCount), partTokens: make(chan struct{}, maxPartCount), done: done,
	}
	for slot := range uint32(protocol.SlotCount) {
		p.freeSlots <- slot
	}
	return p
}

// selectTokens returns the tokens for request. A large write or a locked read needs its
// parts to release the file's lock, and the calls that wait for that may have every read token.
func (p *Pool) selectTokens(request *protocol.Request) chan struct{} {
	if request.Op == protocol.OpStage || request.Op == protocol.OpRead && request.StageID != 0 && request.Mode != protocol.BeginLockedRead {
		return p.partTokens
	}
	return p.readTokens
}

// Admit sets the Slot of a mutation, and returns false if timeout expires first.
func (p *Pool) Admit(request *protocol.Request, timeout *expiry.Timeout) (_ Ticket, isAdmitted bool) {
	var freeSlots, reservedSlots chan uint32
	var tokens chan struct{}
	if request.Op.IsMutation() {
		freeSlots = p.freeSlots
	} else {
		tokens = p.selectTokens(request)
	}
	if writeback.IsWriteback(request) {
		reservedSlots = p.reservedSlots
	}
	if reservedSlots != nil || request.Flags&protocol.FlagExclusive != 0 {
		p.reservation.Do(func() { go p.reserveSlot() })
	}
	select { // first without the timer
	case request.Slot = <-freeSlots:
	case tokens <- struct{}{}:
	default:
		select {
		case request.Slot = <-freeSlots:
		case request.Slot = <-reservedSlots:
			freeSlots = reservedSlots
		case tokens <- struct{}{}:
		case <-timeout.GetExpired():
			return Ticket{}, false
		}
	}
	return Ticket{request.Slot, freeSlots, tokens}, true
}

// reserveSlot keeps one slot for writeback. The calls in all others may be
// waiting for another client, which may be waiting for that writeback.
func (p *Pool) reserveSlot() {
	select {
	case slot := <-p.freeSlots:
		p.reservedSlots <- slot
	case <-p.done:
	}
}

// AdmitInherited is Admit for a call of the process before an upgrade, whose Slot stays. It precedes every Admit.
func (p *Pool) AdmitInherited(request *protocol.Request) Ticket {
	if request.Op.IsMutation() {
		for slot := <-p.freeSlots; slot != request.Slot; slot = <-p.freeSlots {
			p.freeSlots <- slot
		}
		return Ticket{slot: request.Slot, slots: p.freeSlots}
	}
	select { // either, since the predecessor names none
	case p.readTokens <- struct{}{}:
		return Ticket{tokens: p.readTokens}
	case p.partTokens <- struct{}{}:
		return Ticket{tokens: p.partTokens}
	}
}

// Release frees the slot or token, if t has any, and empties t.
func (t *Ticket) Release() {
	if t.slots != nil {
		t.slots <- t.slot
	} else if t.tokens != nil {
		<-t.tokens
	}
	*t = Ticket{}
}

// CountReads returns the tokens in use.
func (p *Pool) CountReads() int { return len(p.readTokens) + len(p.partTokens) }

// CountBusySlots returns the slots in use.
func (p *Pool) CountBusySlots() int {
	return protocol.SlotCount - len(p.freeSlots) - len(p.reservedSlots)
}
