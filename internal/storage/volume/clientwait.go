package volume

import (
	"errors"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/sys/membuffer"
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
