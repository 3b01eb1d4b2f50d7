package volume

import (
	"errors"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A mutation finds its conflicts with other clients under its locks, after its
// permission check. It then gives up its locks and its slot, recalls, and starts again.

// clientWaitTimeout bounds all of one call's waits for other clients. The call fails before its own client gives up.
const clientWaitTimeout = recall.OwnerTimeout

// errMustRecall ends an attempt that has changed nothing. It is never a call's result.
var errMustRecall = errors.New("the call must first recall from other clients")

// clientWaitState is what a call keeps between its attempts.
type clientWaitState struct {
	deadline        time.Time    // zero before the first wait
	nextRecall      func() error // set with errMustRecall
	drainedSessions map[uint64]bool
	// silentSessions are those of drainedSessions that did not answer.
	silentSessions []uint64
	pagesLocks     []keylock.Request // at most one
	// ownedFile is the file whose pages a truncation has recalled as their owner, without the lock.
	ownedFile protocol.FileID
	// writeBuffer has the data of a large write that has given up its lock. It is from package membuffer.
	writeBuffer []byte
}

// postpone ends the current attempt. recall runs before the next, and its error fails the call.
func (c *Call) postpone(wait func() error) error {
	c.clientWait.nextRecall = wait
	return errMustRecall
}

// executeInSlot runs attempt at most once to completion, and between attempts the recalls that they postponed.
func (v *Volume) executeInSlot(call *Call, attempt func() (session.Result, error)) (session.Result, error) {
	defer call.unlockPages(v.keys)
	defer func() { membuffer.Free(call.clientWait.writeBuffer) }()
	var recallErr error
	for {
		call.enterPhase(phaseInSlot)
		result, err := call.Session.Execute(call.Request.Slot, call.Request.Sequence, attempt)
		if result.IsLate && recallErr != nil { // a new attempt would fail too
			result = session.Result{Errno: toErrno(recallErr)}
		}
		if !errors.Is(err, errMustRecall) {
			return result, err
		}
		call.enterPhase(phasePostponed)
		call.relevantGroups, call.lockedFiles = nil, nil // the next attempt walks its path again
		recallErr = call.runPostponedWait()
		if v.recalls.IsInterrupted() { // the next process or primary gets the call again
			attempt = func() (session.Result, error) { return session.Result{IsLate: true}, nil }
		} else if recallErr != nil { // through the slot, since a retransmission may have succeeded meanwhile
			attempt = func() (session.Result, error) { return session.Result{Errno: toErrno(recallErr)}, v.lifecycle.Err() }
		}
	}
}

// InterruptClientWaits ends the waits for recalls, which no client can answer once the
// volume has lost its connections for good. No reply may be sent afterwards.
func (v *Volume) InterruptClientWaits() { v.recalls.Interrupt() }

// prepareClientWait gives up the call's tokens, and starts its timeout.
func (c *Call) prepareClientWait() {
	c.BeforeClientWait()
	c.startDetachTimer(0)
	if c.clientWait.deadline.IsZero() {
		c.clientWait.deadline = time.Now().Add(max(clientWaitTimeout-max(0, c.Request.WaitTime), recall.PageLeaseTimeout))
	}
}

// waitForRecalls returns the sessions that did not answer.
func (c *Call) waitForRecalls(batch recall.Batch) (unanswered []uint64) {
	if len(batch) == 0 {
		return nil
	}
	c.prepareClientWait()
	defer c.resumeWork()
	return batch.Wait(c.clientWait.deadline)
}

// selectUndrained returns those of sessions whose releases the call has not drained.
func (c *Call) selectUndrained(sessions []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(sessions), func(id uint64) bool { return c.clientWait.drainedSessions[id] })
}

// drainReleases waits for the closes that have returned in sessions, which FUSE
// reports asynchronously. A call asks each session once.
func (v *Volume) drainReleases(call *Call, sessions []uint64) {
	state := &call.clientWait
	sessions = call.selectUndrained(sessions)
	if state.drainedSessions == nil {
		state.drainedSessions = map[uint64]bool{}
	}
	for _, id := range sessions {
		state.drainedSessions[id] = true
	}
	batch := v.recalls.Start(recall.Releases, protocol.FileID{}, sessions...)
	state.silentSessions = append(state.silentSessions, call.waitForRecalls(batch)...)
}

// waitForReassertions follows drainReleases. A client that has reconnected answers a drain
// while its previous connection's holds still count, and those include files that it has closed.
// The wait needs its timeout: a reassertion ends after the client's retransmitted mutations, which may be waiting here.
func (v *Volume) waitForReassertions(call *Call, sessions []uint64) {
	isSilent := func(id uint64) bool { return slices.Contains(call.clientWait.silentSessions, id) }
	reassertions := v.holds.ListReassertions(sessions)
	if len(reassertions) == 0 || slices.ContainsFunc(sessions, isSilent) { // a silent session keeps its holds, which decides the call
		return
	}
	call.prepareClientWait()
	defer call.resumeWork()
	v.recalls.WaitForReassertions(reassertions, call.clientWait.deadline)
}

// finishRecalls precedes the reply to a mutation, and to each of its
// retransmissions. It runs without locks, which the other clients' calls need.
func (v *Volume) finishRecalls(call *Call, changes *changeSet, isDuplicate bool) {
	reply := &call.Reply
	if reply.Errno != 0 || reply.Status != protocol.StatusExecuted {
		return
	}
	if reply.Granted&protocol.HoldWrite != 0 {
		_ = v.startWriting(call) // an error has stopped the volume, which suppresses the reply
	}
	call.enterPhase(phaseExecuted)
	defer call.publishRecalls()
	err := v.invalidatePages(call)
	// A client that does not answer gets the recall when it resumes or reconnects.
	call.waitForRecalls(call.Recalls.GetSlotBatch(call.Request.Slot))
	call.waitForRecalls(v.endResize(changes))
	v.repeatInheritedRefreshes(call, isDuplicate)
	call.enterPhase(phaseExecuted)
	if err != nil { // the change is applied, but some client may not see it
		reply.Errno, reply.Handle = unix.ETIMEDOUT, nil
	}
}

func (c *Call) unlockPages(keys *keylock.Table) {
	keys.Unlock(c.clientWait.pagesLocks...)
	c.clientWait.pagesLocks = nil
}

func (c *Call) runPostponedWait() error { return c.clientWait.nextRecall() }

func (c *Call) releaseThread() { c.goroutineThread.Release() }

func (c *Connection) isCurrent() bool { return c.Session.IsCurrent(c.attempt) }
