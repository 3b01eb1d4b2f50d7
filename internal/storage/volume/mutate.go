package volume

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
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
	call.BeginWork(v.progress)
	defer call.EndWork()
	changes := v.coherence.MakeChangeSet(call)
	defer changes.ReleaseRefreshRecords()
	defer changes.EndResize() // after a failure
	isAnswered, isDuplicate := false, true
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
		v.link.WaitForCopy(call)
		noted := v.coherence.MakeChangeSet(call)
		return v.committer.Execute(call, &noted, func(result session.Result) {
			isAnswered, changes = true, noted
			v.setResult(call, result, false)
		})
	})
	if isDuplicate && !result.IsLate {
		v.monitor.duplicateCount.Add(1)
	}
	if err == nil && request.Op != protocol.OpLock && result.Errno == 0 && !result.IsLate {
		err = v.waitForStandbyTree()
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
	reply.Errno, reply.Offset, reply.Count, reply.Deferral = result.Errno, result.Offset, result.Count, result.Deferral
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
