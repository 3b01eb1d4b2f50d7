package volume

import (
	"cmp"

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
	// isApplied tells recovery whether execute has taken its full effect, given
	// that its names are as before or as after it. It is nil if execute can
	// simply be repeated.
	isApplied func(*execution) (bool, error)
}

var operations = map[protocol.Op]operation{
	protocol.OpCreate:          {prepareCreate, executeCreate, isEntryPresent},
	protocol.OpCreateTemporary: {prepareCreateTemporary, executeCreateTemporary, nil},
	protocol.OpMakeNode:        {prepareMakeNode, executeMakeNode, settleCreation},
	protocol.OpLink:            {prepareLink, executeLink, isEntryPresent},
	protocol.OpUnlink:          {prepareRemove, executeRemove, isEntryAbsent},
	protocol.OpRemoveDirectory: {prepareRemove, executeRemove, isEntryAbsent},
	protocol.OpRename:          {prepareRename, executeRename, isRenamed},
	protocol.OpSetAttributes:   {prepareSetAttributes, executeSetAttributes, nil},
	protocol.OpSetXattr:        {prepareChangeXattr, executeSetXattr, nil},
	protocol.OpRemoveXattr:     {prepareChangeXattr, executeRemoveXattr, isXattrRemoved},
	protocol.OpWrite:           {prepareWrite, executeWrite, nil},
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
	isAnswered, isDuplicate := false, true
	var changes changeSet
	result, err := call.Session.Execute(request.Slot, request.Sequence, func() (session.Result, error) {
		isDuplicate = false
		if v.admissions.waitForOverdue(); v.admissions.isLate(call) {
			return session.Result{IsLate: true}, nil
		}
		if request.Op == protocol.OpLock {
			return v.changeLock(call)
		}
		v.waitForCopy()
		if changesData(request) && request.Target.Path == "" && request.Flags&protocol.FlagPageCache == 0 {
			lock, err := v.takePages(call)
			defer v.keys.Unlock(lock)
			if err != nil {
				return session.Result{Errno: toErrno(err)}, v.Err()
			}
		}
		if request.Change != nil && request.Change.Mask == protocol.ChangeTimes && request.Target.Path == "" {
			call.writeBackPages(v.GetBaseID(&request.Target)) // a later writeback would change the mtime
		}
		p := &plan{volume: v, call: call}
		defer p.unlock()
		result, err := v.mutateTree(p, request.Op)
		if isAnswered = err == nil; isAnswered {
			changes = p.changes
			call.setResult(result) // before the unlock, so that the holds precede any unlink
		}
		return result, err
	})
	if isDuplicate && !result.IsLate {
		v.monitor.duplicateCount.Add(1)
	}
	if err == nil && !isAnswered {
		call.setResult(result)
	}
	call.refreshOthers(changes)
	return err
}

func (c *Call) getRequestID() requestID {
	return requestID{session: c.Session.ID, slot: c.Request.Slot, sequence: c.Request.Sequence}
}

// mutateTree leaves p's locks for the caller to release.
func (v *Volume) mutateTree(p *plan, op protocol.Op) (session.Result, error) {
	operation, ok := operations[op]
	if !ok {
		return session.Result{Errno: unix.ENOSYS}, nil
	}
	request := p.call.Request
	p.intent.op = op
	if request.Op == protocol.OpCreate || request.Op == protocol.OpCreateTemporary {
		if request.Flags&protocol.FlagExecute != 0 {
			return session.Result{Errno: unix.EINVAL}, nil
		}
		p.intent.open = session.Open{Access: getOpenAccess(request), UID: request.Caller.UID}
	}
	err := operation.prepare(p)
	p.noteChanges()
	p.closeFiles()
	defer p.created.Close()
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
	result, err := v.commitIntent(p)
	v.expireListedNames(&p.intent)
	if err != nil {
		return result, v.fail(err)
	}
	return result, nil
}

// completeIntent adds what every operation's intent has.
func (v *Volume) completeIntent(p *plan) (err error) {
	in, request := &p.intent, p.call.Request
	_, changesData := in.getFinalSize()
	in.credentials = p.getCredentials()
	in.isSynced = in.isSynced || changesData && p.hasSideEffects
	in.setsMark = changesData && in.hasLoggedTime() && !p.hasSideEffects && request.Flags&protocol.FlagDeferrable != 0
	if request.Op == protocol.OpReplay {
		in.time = request.Change.ModifyTime
		in.time.Nanoseconds %= 1e9
		return nil
	}
	in.time, err = v.clock.read()
	return err
}

// commitIntent logs, applies and records a mutation whose locks are held. After
// an error the reservation stays, so that no checkpoint drops the intent.
func (v *Volume) commitIntent(p *plan) (none session.Result, err error) {
	id, in := p.call.getRequestID(), &p.intent
	if err := v.completeIntent(p); err != nil {
		return none, err
	}
	data, reservation, err := v.reserveIntent(id, in)
	if err != nil {
		return none, err
	}
	position, isDeferred := v.marks.appendIntent(reservation, data, in, id.session)
	if !isDeferred {
		if err := v.log.Flush(position); err != nil {
			return none, err
		}
	}
	if err := v.step("intent-logged"); err != nil {
		return none, err
	}
	e := &execution{id: id, intent: in, locks: &p.locks, target: p.created}
	end, err := v.applyIntent(e)
	if err != nil {
		return none, err
	}
	v.trackChange(in, end.effects.newFile.ID)
	if in.makesWhiteout() || p.isShortOfInodes {
		end.syncedPosition = v.backlog.lastPosition.Load()
		if err := v.syncTree(); err != nil {
			return none, err
		}
	}

	position = v.appendRecord(reservation, codec.Append(data[:0], end), end)
	if err := v.step("outcome-appended"); err != nil {
		return none, err
	}
	if in.op != protocol.OpWrite { // recovery checks data by itself
		if err := cmp.Or(v.marker.advance(position), v.step("marker-advanced")); err != nil {
			return none, err
		}
	}
	// Without the outcome, recovery repeats the intent. That need not give the
	// same result after a failure, or for an ID or a time that the intent lacks.
	if end.outcome.Errno != 0 || e.hasSynced || in.makesWhiteout() || in.op == protocol.OpMakeNode || e.isReordered {
		if err := v.log.Flush(position); err != nil {
			return none, err
		}
	} else if isDeferred || in.isUnlogged {
		end.outcome.Deferral = &protocol.Deferral{Position: position, Time: in.time}
	}
	v.applyToSessions(end)
	reservation.Release()
	v.removeStage(id.session, in.stageID)
	return *end.outcome, nil
}

// setResult fills the reply, for the first execution and for a duplicate alike.
func (c *Call) setResult(result session.Result) {
	request, reply := c.Request, &c.Reply
	reply.Errno, reply.Offset, reply.Count, reply.Deferral = result.Errno, result.Offset, result.Count, result.Deferral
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
