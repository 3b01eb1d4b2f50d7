package volume

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Mutate executes a mutation at most once, and fills call.Reply. An error means
// that the volume has stopped, and that no reply may be sent.
func (v *Volume) Mutate(call *fscall.Call) error {
	request := call.Request
	if request.Slot >= protocol.SlotCount || request.Sequence == 0 {
		call.SetError(unix.EINVAL)
		return nil
	}
	if v.options.Quotas != nil {
		v.options.Quotas.PrepareUser(request.Caller.UID)
	}
	call.BeginWork(v.progress)
	defer call.EndWork()
	defer v.coherence.EndAllocation(call) // after a postponed attempt that no other follows
	changes := v.coherence.MakeChangeSet(call)
	defer changes.ReleaseRefreshRecords()
	defer changes.EndResize() // after a failure
	isAnswered, isDuplicate := false, true
	var lastPosition wal.Position // at the unlock; a later one would cost another round trip to the standby
	result, err := v.executeInSlot(call, func() (session.Result, error) {
		isDuplicate = false
		// After the unlock, and before a retransmission can get the result.
		defer func() { call.Recalls.SetSlotBatch(request.Slot, changes.StartRefreshes()) }()
		if v.view.Gate.WaitForOverdue(); v.view.Gate.IsLate(call) {
			return session.Result{IsLate: true}, nil
		}
		if request.Op == protocol.OpLock {
			return v.coherence.ChangeLock(call)
		}
		v.enterTree()
		defer v.leaveTree()
		v.link.BeginMutation(call)
		defer v.link.EndMutation(call)
		noted := v.coherence.MakeChangeSet(call)
		return v.committer.Execute(call, &noted, func(result session.Result) {
			isAnswered, changes, lastPosition = true, noted, v.records.GetLastPosition()
			v.setResult(call, result, false)
		})
	})
	if isDuplicate && !result.IsLate {
		v.monitor.duplicateCount.Add(1)
	}
	if err == nil && request.Op != protocol.OpLock && result.Errno == 0 && !result.IsLate {
		err = v.waitForStandbyTree(cmp.Or(lastPosition, v.records.GetLastPosition()), result.Deferral != nil)
	}
	if err == nil && !isAnswered {
		v.setResult(call, result, true)
	}
	if err == nil {
		changes.FinishRecalls(isDuplicate)
	}
	return err
}

// setResult fills the reply, for the first execution and for a duplicate alike.
func (v *Volume) setResult(c *fscall.Call, result session.Result, isDuplicate bool) {
	request, reply := c.Request, &c.Reply
	reply.Errno, reply.Offset, reply.Count, reply.Deferral = v.convertQuotaError(request, result.Errno), result.Offset, result.Count, result.Deferral
	if result.IsLate {
		reply.Status = protocol.StatusLate
	}
	if result.File == (protocol.FileID{}) {
		return
	}
	reply.Entries = []protocol.Entry{fscall.MakeEntry(result.File, result.Attributes)}
	if !result.Attributes.IsDirectory() && (result.File != request.Target.Base.ID || request.Op == protocol.OpLink) {
		c.GrantHolds(result.File, protocol.HoldReference)
	}
	// A request that only reuses the ID of an open gets no handle.
	if result.Open == (session.Open{Access: fscall.GetOpenAccess(request), UID: request.Caller.UID}) {
		var opener protocol.Credentials
		if isDuplicate || c.User == nil {
			opener = v.findRepeatedOpener(c, result.File)
		} else {
			opener = c.User.Granted
		}
		v.coherence.IssueHandle(c, result.File, result.Attributes.IsDirectory(), opener)
	}
}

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
		call.RelevantGroups, call.LockedFiles, call.OwnerCapabilities = nil, nil, 0 // the next attempt walks its path again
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

// findRepeatedOpener returns the opener for the handle that a duplicate gets. The first execution may have
// relied on IDs that the caller has lost since. So the handle has the granted IDs only if those suffice
// for the open; otherwise it has the claimed ones, with which CheckOpener checks each call.
func (v *Volume) findRepeatedOpener(call *fscall.Call, id protocol.FileID) protocol.Credentials {
	if call.LoadUser() == nil && (!call.User.HasShrunk || v.mayReopen(call, id)) {
		return call.User.Granted
	}
	claimed := call.Request.Caller
	if claimed.IsAnonymous() { // which would be taken for a squashed root, whom nothing revokes
		claimed.Groups = []uint32{protocol.AnonymousID}
	}
	return claimed
}

// mayReopen reports whether the caller has the access of its open, or owns the file: a creator gets any access, whatever the mode.
func (v *Volume) mayReopen(call *fscall.Call, id protocol.FileID) bool {
	file, err := v.tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return false
	}
	defer file.Close()
	return file.Stat() == nil && file.Attributes.UID == call.User.Granted.UID ||
		call.CheckAsUser(func() error { return file.CheckAccess(fscall.GetOpenAccess(call.Request)) }) == nil
}
