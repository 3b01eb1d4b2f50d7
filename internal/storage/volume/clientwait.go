package volume

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// executeInSlot runs attempt at most once to completion, and between attempts the recalls that they postponed.
func (v *Volume) executeInSlot(call *fscall.Call, attempt func() (session.Result, error)) (session.Result, error) {
	defer call.UnlockPages(v.keys)
	defer func() { membuffer.Free(call.ClientWait.WriteBuffer) }()
	var recallErr error
	for {
		call.EnterPhase(fscall.PhaseInSlot)
		result, err := call.Session.Execute(call.Request.Slot, call.Request.Sequence, attempt)
		if result.IsLate && recallErr != nil { // a new attempt would fail too
			result = session.Result{Errno: fscall.GetErrno(recallErr)}
		}
		if !errors.Is(err, fscall.ErrPostponed) {
			return result, err
		}
		call.EnterPhase(fscall.PhasePostponed)
		call.RelevantGroups, call.LockedFiles = nil, nil // the next attempt walks its path again
		recallErr = call.RunPostponedWait()
		if v.recalls.IsInterrupted() { // the next process or primary gets the call again
			attempt = func() (session.Result, error) { return session.Result{IsLate: true}, nil }
		} else if recallErr != nil { // through the slot, since a retransmission may have succeeded meanwhile
			attempt = func() (session.Result, error) {
				return session.Result{Errno: fscall.GetErrno(recallErr)}, v.lifecycle.Err()
			}
		}
	}
}

// InterruptClientWaits ends the waits for recalls, which no client can answer once the
// volume has lost its connections for good. No reply may be sent afterwards.
func (v *Volume) InterruptClientWaits() { v.recalls.Interrupt() }

// drainReleases waits for the closes that have returned in sessions, which FUSE
// reports asynchronously. A call asks each session once.
func (v *Volume) drainReleases(call *fscall.Call, sessions []uint64) {
	state := &call.ClientWait
	sessions = call.SelectUndrained(sessions)
	if state.DrainedSessions == nil {
		state.DrainedSessions = map[uint64]bool{}
	}
	for _, id := range sessions {
		state.DrainedSessions[id] = true
	}
	batch := v.recalls.Start(recall.Releases, protocol.FileID{}, sessions...)
	state.SilentSessions = append(state.SilentSessions, call.WaitForRecalls(batch)...)
}

// waitForReassertions follows drainReleases. A client that has reconnected answers a drain
// while its previous connection's holds still count, and those include files that it has closed.
// The wait needs its timeout: a reassertion ends after the client's retransmitted mutations, which may be waiting here.
func (v *Volume) waitForReassertions(call *fscall.Call, sessions []uint64) {
	isSilent := func(id uint64) bool { return slices.Contains(call.ClientWait.SilentSessions, id) }
	reassertions := v.holds.ListReassertions(sessions)
	if len(reassertions) == 0 || slices.ContainsFunc(sessions, isSilent) { // a silent session keeps its holds, which decides the call
		return
	}
	call.PrepareClientWait()
	defer call.ResumeWork()
	v.recalls.WaitForReassertions(reassertions, call.ClientWait.Deadline)
}

// finishRecalls precedes the reply to a mutation, and to each of its
// retransmissions. It runs without locks, which the other clients' calls need.
func (v *Volume) finishRecalls(call *fscall.Call, changes *changeSet, isDuplicate bool) {
	reply := &call.Reply
	if reply.Errno != 0 || reply.Status != protocol.StatusExecuted {
		return
	}
	if reply.Granted&protocol.HoldWrite != 0 {
		_ = v.startWriting(call) // an error has stopped the volume, which suppresses the reply
	}
	call.EnterPhase(fscall.PhaseExecuted)
	defer call.PublishRecalls()
	err := v.invalidatePages(call)
	// A client that does not answer gets the recall when it resumes or reconnects.
	call.WaitForRecalls(call.Recalls.GetSlotBatch(call.Request.Slot))
	call.WaitForRecalls(v.endResize(changes))
	v.repeatInheritedRefreshes(call, isDuplicate)
	call.EnterPhase(fscall.PhaseExecuted)
	if err != nil { // the change is applied, but some client may not see it
		reply.Errno, reply.Handle = unix.ETIMEDOUT, nil
	}
}
