package volume

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
)

// operation is one kind of mutation of the tree.
type operation struct {
	// prepare locks and checks, and fills the intent. It changes nothing.
	prepare func(*plan) error
	// execute makes the system call, on a thread with the user's credentials.
	execute func(*execution) error
	// isApplied tells recovery whether execute has taken its full effect. It is
	// nil if the effect cannot be inspected. Recovery then repeats execute,
	// which must be idempotent, and the reply waits for a flush of the outcome.
	isApplied func(*execution) (bool, error)
}

var operations = map[protocol.Op]operation{
	protocol.OpCreate:          {prepareCreate, executeCreate, settleCreation},
	protocol.OpCreateTemporary: {prepareCreateTemporary, executeCreateTemporary, nil},
	protocol.OpMakeNode:        {prepareMakeNode, executeMakeNode, settleCreation},
	protocol.OpLink:            {prepareLink, executeLink, isEntryPresent},
	protocol.OpUnlink:          {prepareRemove, executeRemove, isEntryAbsent},
	protocol.OpRemoveDirectory: {prepareRemove, executeRemove, isEntryAbsent},
	protocol.OpRename:          {prepareRename, executeRename, isRenamed},
	protocol.OpSetAttributes:   {prepareSetAttributes, executeSetAttributes, areAttributesSet},
	protocol.OpSetXattr:        {prepareChangeXattr, executeSetXattr, isXattrSet},
	protocol.OpRemoveXattr:     {prepareChangeXattr, executeRemoveXattr, isXattrRemoved},
	protocol.OpWrite:           {prepareWrite, executeWrite, isWritten},
	protocol.OpAllocate:        {prepareAllocate, executeAllocate, nil},
}

// Mutate executes a mutation at most once, and fills call.Reply. An error means
// that the volume has stopped, and that no reply may be sent.
func (v *Volume) Mutate(call *Call) error {
	request := call.Request
	if request.Slot >= protocol.SlotCount || request.Sequence == 0 {
		call.setError(unix.EINVAL)
		return nil
	}
	isAnswered := false
	result, err := call.Session.Execute(request.Slot, request.Sequence, func() (session.Result, error) {
		if v.admissions.waitForOverdue(); v.admissions.isLate(call) {
			return session.Result{IsLate: true}, nil
		}
		if request.Op == protocol.OpLock {
			return v.changeLock(call)
		}
		if changesData(request) && request.Target.Path == "" && request.Flags&protocol.FlagPageCache == 0 {
			defer v.keys.Unlock(v.takePages(call))
		}
		if request.Change != nil && request.Change.Mask == protocol.ChangeTimes && request.Target.Path == "" {
			call.writeBackPages(v.GetBaseID(&request.Target)) // a later writeback would change the mtime
		}
		p := &plan{volume: v, call: call}
		defer p.unlock()
		result, err := v.mutateTree(p)
		if isAnswered = err == nil; isAnswered {
			call.setResult(result) // before the unlock, so that the holds precede any unlink
		}
		return result, err
	})
	if err == nil && !isAnswered {
		call.setResult(result)
	}
	return err
}

func (c *Call) getRequestID() requestID {
	return requestID{session: c.Session.ID, slot: c.Request.Slot, sequence: c.Request.Sequence}
}

// mutateTree leaves p's locks for the caller to release.
func (v *Volume) mutateTree(p *plan) (session.Result, error) {
	operation, ok := operations[p.call.Request.Op]
	if !ok {
		return session.Result{Errno: unix.ENOSYS}, nil
	}
	request := p.call.Request
	p.intent.op = request.Op
	if request.Op == protocol.OpCreate || request.Op == protocol.OpCreateTemporary {
		if request.Flags&protocol.FlagExecute != 0 {
			return session.Result{Errno: unix.EINVAL}, nil
		}
		p.intent.open = session.Open{Access: getOpenAccess(request), UID: request.Caller.UID}
	}
	err := operation.prepare(p)
	p.closeFiles() // no descriptor is held while waiting for the log
	switch {
	case v.Err() != nil:
		return session.Result{}, v.Err()
	case err != nil: // a failure that changed nothing needs no record
		return session.Result{Errno: toErrno(err)}, nil
	case p.unchanged != nil:
		return *p.unchanged, nil
	}
	defer v.admissions.leave(p.call)
	if !v.admissions.admit(p.call) {
		return session.Result{IsLate: true}, nil
	}
	p.intent.credentials, p.intent.time = p.getCredentials(), time.Now().UnixNano()
	result, err := v.commitIntent(p)
	if err != nil {
		return result, v.fail(err)
	}
	return result, nil
}

// commitIntent logs, applies and records a mutation whose locks are held. After
// an error the reservation stays, so that no checkpoint drops the intent.
func (v *Volume) commitIntent(p *plan) (result session.Result, err error) {
	id, in := p.call.getRequestID(), &p.intent
	data := codec.Append(make([]byte, 0, len(in.data)+512), &record{id: id, intent: in})
	reservation, err := v.log.Reserve(len(data)+maxOutcomeSize, 2)
	if err != nil {
		return result, err
	}
	if err := v.log.Flush(reservation.Append(data)); err != nil {
		return result, err
	}
	if err := v.step("intent-flushed"); err != nil {
		return result, err
	}
	if result, err = v.applyIntent(id, in, &p.locks, false); err != nil {
		return result, err
	}

	outcome := &record{id: id, outcome: &result}
	position := reservation.Append(codec.Append(data[:0], outcome))
	// Without the outcome, recovery finds a full success in the tree. Anything
	// else it would attempt again, perhaps with a different result.
	if result.Errno != 0 || result.Count != in.length || !in.isInspectable() {
		if err := v.log.Flush(position); err != nil {
			return result, err
		}
	}
	if err := v.step("outcome-appended"); err != nil {
		return result, err
	}
	v.applyRecord(outcome)
	reservation.Release()
	v.removeStage(id.session, in.stageID)
	return result, nil
}

func (i *intent) isInspectable() bool { return operations[i.op].isApplied != nil && i.stageID == 0 }

// setResult fills the reply, for the first execution and for a duplicate alike.
func (c *Call) setResult(result session.Result) {
	request, reply := c.Request, &c.Reply
	reply.Errno, reply.Offset, reply.Count = result.Errno, result.Offset, result.Count
	if result.IsLate {
		reply.Status = protocol.StatusLate
	}
	if result.File == (protocol.FileID{}) {
		return
	}
	reply.Entries = []protocol.Entry{makeEntry(result.File, result.Attributes)}
	if !result.Attributes.IsDirectory() && (result.File != request.Target.Base.ID || request.Op == protocol.OpLink) {
		c.grant(result.File, protocol.HoldReference)
	}
	// A request that only reuses the ID of an open gets no handle.
	if result.Open == (session.Open{Access: getOpenAccess(request), UID: request.Caller.UID}) {
		// If the user was removed since the first execution, so is the handle's access.
		opener := request.Caller
		if c.user != nil || c.resolveUser() == nil {
			opener = c.user.Granted
		}
		c.issueHandle(result.File, opener)
	}
}
