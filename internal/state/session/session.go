// Package session keeps the reply table: for each client, a fixed number of
// slots, each with the result of its latest mutation. Nothing is evicted.
package session

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Open is the access that an open was checked for, and for whom.
type Open struct {
	Access, UID uint32
}

// Code implements codec.Message.
func (o *Open) Code(c *codec.Codec) {
	codec.Unsigned(c, &o.Access)
	codec.Unsigned(c, &o.UID)
}

// Result is what a mutation returned.
type Result struct {
	IsLate        bool // it was refused without being executed
	Errno         unix.Errno
	File          protocol.FileID // the created or changed file, if any
	Attributes    protocol.Attributes
	Open          Open // zero unless the mutation opened File
	Offset, Count uint64
	// Deferral is not stored: a result that is read from the disk is durable.
	Deferral *protocol.Deferral
}

// Code implements codec.Message.
func (r *Result) Code(c *codec.Codec) {
	c.Bool(&r.IsLate)
	codec.Unsigned(c, &r.Errno)
	r.File.Code(c)
	if r.File != (protocol.FileID{}) {
		r.Attributes.Code(c)
		r.Open.Code(c)
	}
	codec.Unsigned(c, &r.Offset)
	codec.Unsigned(c, &r.Count)
}

// Identity is the durable description of a session.
type Identity struct {
	ID              uint64
	Host, MountName string
	Instance        uint64
}

// Code implements codec.Message.
func (i *Identity) Code(c *codec.Codec) {
	codec.Unsigned(c, &i.ID)
	c.String(&i.Host, protocol.MaxPathSize)
	c.String(&i.MountName, protocol.MaxPathSize)
	codec.Unsigned(c, &i.Instance)
}

type slot struct {
	sequence uint64 // of result; never decreases
	result   Result
	running  chan struct{} // closed when the running mutation ends; nil if there is none
}

// Session is one client's slots and connection.
type Session struct {
	Identity
	// AcceptNumber is that of the Hello that started the session, or zero after
	// a restart. The volume's lock for the mount guards it.
	AcceptNumber uint64

	// HasHadPages is durable before the client first gets pages to cache.
	HasHadPages atomic.Bool
	// ForfeitedEpoch is the latest epoch that stopped waiting for this session's replay.
	ForfeitedEpoch atomic.Uint64
	// DetachedRecalls has, by sequence number, the running or failed recalls of
	// the mutations that were answered before their end. It is not stored.
	DetachedRecalls sync.Map

	idleTicks atomic.Int64 // lease ticks since the client was last heard
	isExpired bool         // at the latest tick; Table.mu guards it
	extension atomic.Pointer[deadlineExtension]

	mu         spin.Mutex // never held while blocking
	slots      [protocol.SlotCount]slot
	isEnded    bool
	attempt    uint64 // of the current connection; earlier ones are fenced
	disconnect func()
}

// Execute runs mutation unless the slot has already seen sequence or a later
// one. A duplicate waits for the original and gets its result. A mutation that
// has a durable effect must call Record before it returns. An error from
// mutation means that the volume has failed, and no result may be sent.
func (s *Session) Execute(slotIndex uint32, sequence uint64, mutation func() (Result, error)) (Result, error) {
	slot := &s.slots[slotIndex]
	s.mu.Lock()
	s.waitUntilSettledLocked(slot)
	switch {
	case sequence == slot.sequence:
		defer s.mu.Unlock()
		return slot.result, nil
	case sequence < slot.sequence, s.isEnded:
		s.mu.Unlock()
		return Result{IsLate: true}, nil
	}
	running := make(chan struct{})
	slot.running = running
	s.mu.Unlock()

	result, err := mutation()
	if err == nil {
		s.Record(slotIndex, sequence, result)
	}
	s.mu.Lock()
	slot.running = nil
	s.mu.Unlock()
	close(running)
	return result, err
}

func (s *Session) waitUntilSettledLocked(slot *slot) {
	for slot.running != nil {
		running := slot.running
		s.mu.Unlock()
		<-running
		s.mu.Lock()
	}
}

// Record stores a result, unless the slot has a later one.
func (s *Session) Record(slotIndex uint32, sequence uint64, result Result) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slot := &s.slots[slotIndex]; sequence > slot.sequence {
		slot.sequence, slot.result = sequence, result
	}
}

// Attach makes attempt the current connection, and disconnects the previous
// one. It returns false if the session has ended or has seen a later attempt.
// disconnect must not block.
func (s *Session) Attach(attempt uint64, disconnect func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isEnded || attempt <= s.attempt {
		return false
	}
	if s.disconnect != nil {
		s.disconnect()
	}
	s.attempt, s.disconnect = attempt, disconnect
	s.RenewLease()
	return true
}

// IsCurrent reports whether mutations from the connection attempt may still start.
func (s *Session) IsCurrent(attempt uint64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.isEnded && s.attempt == attempt
}

// RenewLease notes that the client was heard.
func (s *Session) RenewLease() { s.idleTicks.Store(0) }

// End refuses further mutations, and waits for those that are running.
func (s *Session) End() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isEnded = true
	for index := range s.slots {
		s.waitUntilSettledLocked(&s.slots[index])
	}
}

// Disconnect closes the current connection, if there is one.
func (s *Session) Disconnect() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.disconnect != nil {
		s.disconnect()
	}
}

// Code implements codec.Message, for checkpoints.
func (s *Session) Code(c *codec.Codec) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.Identity.Code(c)
	hasHadPages := s.HasHadPages.Load()
	c.Bool(&hasHadPages)
	s.HasHadPages.CompareAndSwap(false, hasHadPages)
	forfeitedEpoch := s.ForfeitedEpoch.Load()
	codec.Unsigned(c, &forfeitedEpoch)
	s.ForfeitedEpoch.CompareAndSwap(0, forfeitedEpoch)
	for index := range s.slots {
		slot := &s.slots[index]
		if codec.Unsigned(c, &slot.sequence); slot.sequence != 0 {
			slot.result.Code(c)
		}
	}
}
