package commit

import (
	"cmp"
	"runtime"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/bufferpool"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// commitIntent logs, applies and records a mutation whose locks are held. After
// an error the reservation stays, so that no checkpoint drops the intent.
func (c *Committer) commitIntent(p *plan) (none session.Result, err error) {
	id, in, request := p.call.GetRequestID(), &p.intent, p.call.Request
	if err := c.completeIntent(p); err != nil {
		return none, err
	}
	buffer := bufferpool.Get(len(in.Data) + record.MaxOutcomeSize) // most encodings fit
	data, reservation, err := c.reserveIntent(p, buffer.Data)
	if err != nil {
		return none, err
	}
	// No standby attaches before the reservation is released. A session's replays all have one ID, by which recovery finds an intent.
	mayDeferOutcome := in.IsUnlogged() && c.Link.Mirror.Load() == nil && request.Op != protocol.OpReplay
	if mayDeferOutcome {
		c.Records.AllowDeferral(p.unlogged)
	}
	position, markOwner := c.Marks.AppendIntent(reservation, data, in)
	buffer.Release()
	mode := selectCommitMode(modeInputs{request: request, intent: in, session: id.Session, markOwner: markOwner, mayUndoCreation: p.mayUndoCreation()})
	var early *earlyCreation
	if mode == modeEarlyCreation {
		if early = c.beginEarlyCreation(p, position); early == nil {
			mode = modeFlushed
		}
	}
	if mode.flushesIntentFirst() {
		if p.call.BeforeStandbyWait != nil && c.Link.Mirror.Load() != nil {
			p.call.BeforeStandbyWait(len(p.FileSet) + 1) // one for a new file, or for the execution
		}
		if err := c.Log.Flush(position); err != nil {
			return none, err
		}
	}
	if err := c.Lifecycle.RunFailpoint("intent-logged"); err != nil {
		return none, err
	}
	p.lockEntries()
	e := newLiveExecution(p, early != nil)
	end, err := e.applyIntent()
	if err != nil {
		return none, err
	}
	if in.MakesWhiteout() || p.isShortOfInodes || in.RemovesEncodedName() {
		end.SyncedPosition = c.Records.GetLastPosition()
		if err := c.SyncTree(); err != nil {
			return none, err
		}
	}

	if end.Mark != nil {
		end.Mark.IsDurable = mode.isDurableAtUnlock()
	}
	c.extendRun(p, end)
	data = codec.Append(make([]byte, 0, record.MaxOutcomeSize), end)
	if mayDeferOutcome && mode == modeDeferred && in.IsCompletedBy(end.Outcome) && !e.HasSynced {
		return c.deferOutcome(p, recordlog.PendingOutcome{IntentPosition: position, Reservation: reservation, Record: end, Data: data})
	}
	if err := c.syncPayload(p); err != nil {
		return none, err
	}
	position = c.Records.AppendReserved(reservation, data, end)
	c.Link.TrackChange(in, end.Effects.NewFile.ID, position)
	if err := c.Lifecycle.RunFailpoint("outcome-appended"); err != nil {
		return none, err
	}
	if in.Op != protocol.OpWrite { // recovery checks data by itself
		if err := cmp.Or(c.Marker.Advance(position), c.Lifecycle.RunFailpoint("marker-advanced")); err != nil {
			return none, err
		}
	}
	// Without the outcome, recovery repeats the intent. That need not give the
	// same result after a failure, or for an ID or a time that the intent lacks.
	switch {
	case end.Outcome.Errno != 0 || e.HasSynced || in.NeedsOutcome():
		if err := c.Log.Flush(position); err != nil {
			return none, err
		}
	case mode == modeSharedAppend || e.isReordered: // other calls see a directory's mtime whether or not this one has unlocked
		p.unflushedPosition = position
	case mode == modeDeferred || mode == modeUnlogged:
		p.unflushedPosition = c.Records.AddDeferredWrite(position, in.Length)
		end.Outcome.Deferral = p.makeDeferral(position)
	}
	c.endEarlyCreation(early)
	// While the undo record exists, recovery needs the outcome, which the reservation keeps in the log.
	if err := p.endInPlaceWrite(end.Outcome.Errno == 0); err != nil {
		return none, err
	}
	c.Records.Apply(end)
	reservation.Release()
	c.Stages.RemoveStage(id.Session, in.StageID)
	return *end.Outcome, nil
}

// makeDeferral returns what the client needs to retain p's write, which is durable once the covered position is beyond position.
func (p *plan) makeDeferral(position wal.Position) *protocol.Deferral {
	deferral := &protocol.Deferral{Position: position, Time: p.intent.Time}
	if p.call.Request.IsNumbered {
		deferral.Number = p.intent.ChangeNumber
	}
	return deferral
}

// reserveIntent returns the intent's encoding, appended to buffer, and room for it and its outcome.
// A standby needs a stage in the log.
func (c *Committer) reserveIntent(p *plan, buffer []byte) (data []byte, reservation *wal.Reservation, err error) {
	id, in := p.call.GetRequestID(), &p.intent
	for {
		mirror := c.Link.Mirror.Load()
		if err := c.chooseLogging(in, id.Session, mirror != nil); err != nil {
			return nil, nil, err
		}
		if err := c.admitIntent(p); err != nil {
			return nil, nil, err
		}
		if mirror != nil && in.StageID != 0 {
			if err := c.LargeWrites.LogStage(id, in, p.inPlace, *mirror); err != nil {
				return nil, nil, err
			}
		}
		data = codec.Append(buffer, &record.Record{ID: id, Intent: in})
		if reservation, err = c.Log.Reserve(len(data)+record.MaxOutcomeSize, 2); err != nil {
			return nil, nil, err
		}
		if current := c.Link.Mirror.Load(); current == nil || current == mirror {
			return data, reservation, nil
		}
		reservation.Release()
	}
}

// flushAfterUnlock makes durable what the reply to p depends on. The caller has
// released p's locks and still holds its slot, so a retransmission waits too.
func (c *Committer) flushAfterUnlock(p *plan) error {
	if p.call.PrepareLogWait(); p.unflushedPosition != 0 || len(p.call.SeenPositions) > 0 {
		// The next holder of the inode lock is queued on this P. It now runs without waiting for a thread to wake.
		runtime.Gosched()
	}
	return cmp.Or(c.View.FlushSeenWrites(p.call), c.Records.Flush(p.unflushedPosition))
}
