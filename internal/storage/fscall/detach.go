package fscall

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A client has few slots and read tokens. A call that has waited detachDelay for
// another client is detached from them, so that the client's other calls proceed:
//   - A read gets StatusWaiting, and later its reply.
//   - A mutation that has not run is fenced in its slot, and gets StatusWaiting. It
//     ends with the error of its recalls or with StatusLate, and the client then
//     resumes it under a new sequence number. A resumed call is not fenced again,
//     or a slow holder could make it start over for ever.
//   - A mutation that has run gets its result with StatusRecalling, and the client
//     waits for its recalls with an OpAwaitRecalls, which is a read.

const (
	detachDelay = 100 * time.Millisecond
	// failureRetention outlasts the time in which a client may send an OpAwaitRecalls.
	failureRetention = time.Minute
)

// Detacher is the connection of a call that can be detached. Its methods run beside the waiting call.
type Detacher interface {
	// ReserveWait moves the call to the connection's budget for waiting calls, and reports whether that had room.
	ReserveWait(call *Call) bool
	// SendNotice sends a reply that precedes or replaces the call's own.
	SendNotice(notice *protocol.Reply)
}

// WaitPhase is what a call has done before its current wait.
type WaitPhase uint8

// The phases of a call.
const (
	PhaseReading   WaitPhase = iota
	PhaseInSlot              // a mutation's attempt, which cannot be detached
	PhasePostponed           // between a mutation's attempts
	PhaseExecuted
)

// detachState belongs to the timer's function from StartDetachTimer until EnterPhase.
type detachState struct {
	phase      WaitPhase
	timer      *time.Timer
	hasFired   chan struct{}
	isDetached bool
	recalls    *detachedRecalls // set if it was detached in PhaseExecuted
}

// detachedRecalls is the end of a mutation that was answered with StatusRecalling.
type detachedRecalls struct {
	done  chan struct{}
	errno unix.Errno
}

// IsAnswered reports whether a notice has replaced the call's reply.
func (c *Call) IsAnswered() bool { return c.detach.recalls != nil }

// StartDetachTimer detaches the call if its next wait for another client lasts detachDelay. waitKind is zero or
// protocol.CreditedWait.
func (c *Call) StartDetachTimer(waitKind uint64) {
	state := &c.detach
	isExempt := state.phase == PhaseInSlot || state.phase == PhasePostponed && c.Request.IsResumed
	if c.Detacher == nil || isExempt || state.timer != nil || state.isDetached {
		return
	}
	state.hasFired = make(chan struct{})
	state.timer = time.AfterFunc(detachDelay, func() {
		defer close(state.hasFired)
		state.isDetached = c.Detacher.ReserveWait(c)
		if state.isDetached {
			c.sendDetachNotice(waitKind)
		}
	})
}

// EnterPhase ends the waits of the current phase.
func (c *Call) EnterPhase(next WaitPhase) {
	state := &c.detach
	if state.timer != nil && !state.timer.Stop() {
		<-state.hasFired
	}
	state.phase, state.timer = next, nil
}

func (c *Call) sendDetachNotice(waitKind uint64) {
	request := c.Request
	notice := protocol.Reply{Tag: request.Tag, Status: protocol.StatusWaiting, Count: waitKind}
	switch c.detach.phase {
	case PhasePostponed:
		result, _ := c.Session.Execute(request.Slot, request.Sequence, func() (session.Result, error) { return session.Result{IsLate: true}, nil })
		if !result.IsLate { // a retransmission has run
			return
		}
	case PhaseExecuted:
		c.detach.recalls = &detachedRecalls{done: make(chan struct{})}
		c.Session.DetachedRecalls.Store(request.Sequence, c.detach.recalls)
		notice = c.Reply
		notice.Status, notice.Entries = protocol.StatusRecalling, slices.Clone(notice.Entries)
	default:
	}
	c.Detacher.SendNotice(&notice)
}

// PublishRecalls gives the error of a finished mutation to its OpAwaitRecalls.
func (c *Call) PublishRecalls() {
	recalls := c.detach.recalls
	if recalls == nil {
		return
	}
	recalls.errno = c.Reply.Errno
	close(recalls.done)
	table, key := &c.Session.DetachedRecalls, c.Request.Sequence
	remove := func() { table.CompareAndDelete(key, recalls) }
	if recalls.errno == 0 {
		remove()
	} else {
		time.AfterFunc(failureRetention, remove)
	}
}

// AwaitRecalls executes an OpAwaitRecalls: it waits for the recalls of the detached mutation that the request names.
func (c *Call) AwaitRecalls(table *recall.Table) error {
	c.PrepareClientWait()
	value, _ := c.Session.DetachedRecalls.Load(c.Request.Offset)
	recalls, exists := value.(*detachedRecalls)
	if !exists { // they have succeeded, or were started by the previous process or primary
		table.WaitForUnknownPages()
		return nil
	}
	<-recalls.done
	if recalls.errno != 0 {
		return recalls.errno
	}
	return nil
}
