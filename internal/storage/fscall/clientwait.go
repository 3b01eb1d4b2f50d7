package fscall

import (
	"errors"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A mutation finds its conflicts with other clients under its locks, after its
// permission check. It then gives up its locks and its slot, recalls, and starts again.

// clientWaitTimeout bounds all of one call's waits for other clients. The call fails before its own client gives up.
const clientWaitTimeout = recall.OwnerTimeout

// ErrPostponed ends an attempt that has changed nothing. It is never a call's result.
var ErrPostponed = errors.New("the call must first recall from other clients")

// ClientWait is what a call keeps between its attempts.
type ClientWait struct {
	Deadline        time.Time    // zero before the first wait
	postponedWait   func() error // set with ErrPostponed
	DrainedSessions map[uint64]bool
	// SilentSessions are those of DrainedSessions that did not answer.
	SilentSessions []uint64
	PagesLocks     []keylock.Request // at most one
	// OwnedFile is the file whose pages a truncation has recalled as their owner, without the lock.
	OwnedFile protocol.FileID
	// PendingSize is the disk space that the call is about to take, and ReclaimedSize that for which it has recalled pages.
	PendingSize, ReclaimedSize uint64
	// Successor is set while a lock request is parked, and until its next attempt is logged.
	Successor *filelock.Successor
	// WriteBuffer has the data of a large write that has given up its lock. It is from package membuffer.
	WriteBuffer []byte
}

// Postpone returns ErrPostponed, which ends the current attempt. wait runs without locks before the next, and its
// error fails the call.
func (c *Call) Postpone(wait func() error) error {
	c.ClientWait.postponedWait = wait
	return ErrPostponed
}

// RunPostponedWait runs the function that the latest Postpone was given.
func (c *Call) RunPostponedWait() error { return c.ClientWait.postponedWait() }

// PrepareClientWait gives up the call's tokens, and starts its timeout.
func (c *Call) PrepareClientWait() {
	c.BeforeClientWait()
	c.StartDetachTimer(0)
	if c.ClientWait.Deadline.IsZero() {
		c.ClientWait.Deadline = time.Now().Add(max(clientWaitTimeout-max(0, c.Request.WaitTime), recall.PageLeaseTimeout))
	}
}

// PrepareReplayWait gives up the call's tokens and slot.
func (c *Call) PrepareReplayWait() {
	c.BeforeClientWait()
	c.StartDetachTimer(protocol.CreditedWait) // the outage may have used most of the call's timeout
}

// WaitForRecalls returns the sessions that did not answer.
func (c *Call) WaitForRecalls(batch recall.Batch) (unanswered []uint64) {
	if len(batch) == 0 {
		return nil
	}
	c.PrepareClientWait()
	defer c.ResumeWork()
	return batch.Wait(c.ClientWait.Deadline)
}

// SelectUndrained returns those of sessions whose releases the call has not drained.
func (c *Call) SelectUndrained(sessions []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(sessions), func(id uint64) bool { return c.ClientWait.DrainedSessions[id] })
}

// UnlockPages releases the pages lock that the call holds in keys, if any.
func (c *Call) UnlockPages(keys *keylock.Table) {
	keys.Unlock(c.ClientWait.PagesLocks...)
	c.ClientWait.PagesLocks = nil
}
