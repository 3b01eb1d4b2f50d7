package volume

import (
	"cmp"
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// preparations has, for each mutation of the tree, the function that locks and checks, and fills the intent. It changes nothing.
var preparations = map[protocol.Op]func(*plan) error{
	protocol.OpCreate:          prepareCreate,
	protocol.OpCreateTemporary: prepareCreateTemporary,
	protocol.OpMakeNode:        prepareMakeNode,
	protocol.OpLink:            prepareLink,
	protocol.OpUnlink:          prepareRemove,
	protocol.OpRemoveDirectory: prepareRemove,
	protocol.OpRename:          prepareRename,
	protocol.OpSetAttributes:   prepareSetAttributes,
	protocol.OpSetXattr:        prepareChangeXattr,
	protocol.OpRemoveXattr:     prepareChangeXattr,
	protocol.OpWrite:           prepareWrite,
	protocol.OpAllocate:        prepareAllocate,
}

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
		p := &plan{volume: v, call: call, changes: v.coherence.MakeChangeSet(call)}
		result, err := v.mutateTree(p, request.Op)
		isAnswered = err == nil
		if isAnswered {
			v.setResult(call, result, false) // before the unlock, so that the holds precede any unlink
		}
		if request.Op == protocol.OpCreateTemporary {
			v.reaper.Unpin(p.intent.Orphan)
		}
		p.unlock()
		if isAnswered {
			err = v.finishSharedAppend(p)
			changes = p.changes
		}
		return result, err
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

// mutateTree leaves p's locks for the caller to release.
func (v *Volume) mutateTree(p *plan, op protocol.Op) (session.Result, error) {
	prepare, ok := preparations[op]
	if !ok {
		return session.Result{Errno: unix.ENOSYS}, nil
	}
	request := p.call.Request
	p.intent.Op = op
	if request.Op == protocol.OpCreate || request.Op == protocol.OpCreateTemporary {
		if request.Flags&protocol.FlagExecute != 0 {
			return session.Result{Errno: unix.EINVAL}, nil
		}
		p.intent.Open = session.Open{Access: fscall.GetOpenAccess(request), UID: request.Caller.UID}
	}
	err := prepare(p)
	if err == nil && p.inPlace == nil {
		err = p.volume.coherence.CheckOtherClients(p.call, &p.intent)
	}
	if err == nil && request.Op != protocol.OpReplay { // the first execution logged any refresh, and that waits for the replay
		p.changes.AddIntent(&p.intent, p.FileSet, p.locks)
	}
	defer p.CloseFiles()
	defer p.created.Close()
	defer func() { _ = p.endInPlaceWrite(false) }() // an error has stopped the volume, which suppresses the reply
	switch {
	case v.lifecycle.Err() != nil:
		return session.Result{}, v.lifecycle.Err()
	case errors.Is(err, fscall.ErrPostponed):
		return session.Result{}, err
	case v.largeWrites.IsRefusedByStop(request, err):
		return session.Result{IsLate: true}, nil
	case err != nil: // a failure that changed nothing needs no record
		return session.Result{Errno: fscall.GetErrno(err)}, nil
	case p.unchanged != nil:
		return *p.unchanged, nil
	}
	defer v.view.Gate.Leave(p.call)
	if !v.view.Gate.Admit(p.call) {
		return session.Result{IsLate: true}, nil
	}
	unsettledSize := p.getUnsettledSize()
	v.unsettledSize.Add(unsettledSize)
	result, err := v.commitIntent(p)
	v.unsettledSize.Add(-unsettledSize)
	v.expireListedNames(&p.intent)
	if err != nil {
		return result, v.lifecycle.Fail(err)
	}
	return result, nil
}

// completeIntent adds what every operation's intent has.
func (v *Volume) completeIntent(p *plan) (err error) {
	in, request := &p.intent, p.call.Request
	_, changesData := in.GetFinalSize()
	in.Credentials = p.getCredentials()
	if changesData && p.hasSideEffects {
		in.Durability = record.DurableBySync
	}
	if err := p.prepareMark(); err != nil {
		return err
	}
	if request.Op == protocol.OpReplay {
		in.Time = request.Replayed.Time
		in.Time.Nanoseconds %= 1e9
		return nil
	}
	in.Time, err = v.clock.Read()
	return err
}

// commitIntent logs, applies and records a mutation whose locks are held. After
// an error the reservation stays, so that no checkpoint drops the intent.
func (v *Volume) commitIntent(p *plan) (none session.Result, err error) {
	id, in, request := p.call.GetRequestID(), &p.intent, p.call.Request
	if err := v.completeIntent(p); err != nil {
		return none, err
	}
	data, reservation, err := v.reserveIntent(id, in, p.inPlace)
	if err != nil {
		return none, err
	}
	position, markOwner := v.marks.AppendIntent(reservation, data, in)
	isDeferred := markOwner == id.Session || markOwner != 0 && deferral.MayShareFlush(request)
	early := v.beginEarlyCreation(p, position)
	if !isDeferred && early == nil {
		if err := v.log.Flush(position); err != nil {
			return none, err
		}
	}
	if err := v.lifecycle.RunFailpoint("intent-logged"); err != nil {
		return none, err
	}
	e := newLiveExecution(p, early != nil)
	end, err := e.applyIntent()
	if err != nil {
		return none, err
	}
	v.link.TrackChange(in, end.Effects.NewFile.ID)
	if in.MakesWhiteout() || p.isShortOfInodes || in.RemovesEncodedName() {
		end.SyncedPosition = v.records.GetLastPosition()
		if err := v.store.SyncTree(); err != nil {
			return none, err
		}
	}

	if end.Mark != nil {
		end.Mark.IsDurable = !isDeferred && !in.IsUnlogged()
	}
	v.extendRun(in, end)
	position = v.records.AppendReserved(reservation, codec.Append(data[:0], end), end)
	if err := v.lifecycle.RunFailpoint("outcome-appended"); err != nil {
		return none, err
	}
	if in.Op != protocol.OpWrite { // recovery checks data by itself
		if err := cmp.Or(v.marker.Advance(position), v.lifecycle.RunFailpoint("marker-advanced")); err != nil {
			return none, err
		}
	}
	// Without the outcome, recovery repeats the intent. That need not give the
	// same result after a failure, or for an ID or a time that the intent lacks.
	switch {
	case end.Outcome.Errno != 0 || e.HasSynced || in.MakesWhiteout() || in.Op == protocol.OpMakeNode || e.isReordered || in.RemovesEncodedName():
		if err := v.log.Flush(position); err != nil {
			return none, err
		}
	case isDeferred && markOwner != id.Session:
		p.unflushedPosition = position
	case isDeferred || in.IsUnlogged():
		if err := v.records.WaitForDeferralWindow(position, in.Length); err != nil {
			return none, err
		}
		end.Outcome.Deferral = &protocol.Deferral{Position: position, Time: in.Time}
		if request.IsNumbered {
			end.Outcome.Deferral.Number = in.ChangeNumber
		}
	}
	v.endEarlyCreation(early)
	// While the undo record exists, recovery needs the outcome, which the reservation keeps in the log.
	if err := p.endInPlaceWrite(end.Outcome.Errno == 0); err != nil {
		return none, err
	}
	v.applyToSessions(end)
	reservation.Release()
	v.stages.RemoveStage(id.Session, in.StageID)
	return *end.Outcome, nil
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
