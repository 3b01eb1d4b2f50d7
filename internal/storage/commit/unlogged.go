package commit

import (
	"cmp"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// minRunSize is the size of an record.ExtensionRun from which none of its payloads is logged, on a mirrored volume too.
	minRunSize      = 4 << 20
	minRunWriteSize = 32 << 10
)

// chooseLogging decides whether the log has the payload of in, which is by the session writer, and sets its run.
func (c *Committer) chooseLogging(in *record.Intent, writer uint64, isMirrored bool) error {
	in.OmitPayload(false)
	in.Run = record.ExtensionRun{}
	if !in.IsExtension() {
		return nil
	}
	prior, _ := c.Marks.Find(in.File)
	followsPending := prior.Session == writer && c.Records.IsOutcomePending(prior.Position) // a logged write would wait for that sync
	if len(in.Data) < minRunWriteSize {
		in.OmitPayload(followsPending)
		return nil
	}
	isLarge := len(in.Data) >= deferral.MinUnloggedSize
	if !isLarge && c.Records.IsDurable(prior.Position) { // this writer would pay a sync of the file for each write
		prior.Run = record.ExtensionRun{}
	}
	// A user whose other payloads are being synced shares those syncs, and would otherwise fill the log with the start of each file.
	if isLarge && isMirrored && prior.Session == writer && prior.Size == in.PriorSize && c.Records.HasUnloggedWrites(in.Credentials.UID) {
		prior.Run.Size = max(prior.Run.Size, minRunSize)
	}
	in.OmitPayload(followsPending || prior.Run.Size >= minRunSize || isLarge && !isMirrored)
	in.Run = record.ExtensionRun{Size: prior.Run.Size + in.Length, LoggedPosition: prior.Run.LoggedPosition}
	if !isMirrored || !in.IsUnlogged() || in.Run.LoggedPosition != 0 {
		return nil
	}
	in.Run.LoggedPosition = prior.Position
	return c.Records.Flush(prior.Position)
}

// extendRun adds a completed write to its file's run, and ships its payload if the log lacks that. end is the outcome
// of p, and not appended yet.
func (c *Committer) extendRun(p *plan, end *record.Record) {
	in := &p.intent
	if in.Run.Size == 0 || !in.IsCompletedBy(end.Outcome) {
		return
	}
	end.Mark.Run = in.Run
	if mirror := c.Link.Mirror.Load(); mirror != nil && in.IsUnlogged() {
		p.call.Request.KeepData()
		(*mirror).ShipPayload(mirroring.Payload{File: in.File, Offset: in.Offset, Data: in.Data, PriorPosition: in.Run.LoggedPosition})
	}
}

// admitIntent blocks until p's intent may be appended. An unlogged write needs its share of the limits.
// Any other intent must follow the pending outcomes of its files, since recovery would cut those writes off.
func (c *Committer) admitIntent(p *plan) (err error) {
	if in := &p.intent; in.IsUnlogged() {
		if p.unlogged == nil {
			p.unlogged, err = c.Records.AdmitUnloggedWrite(in.Credentials.UID, in.Length)
		}
		return err
	}
	for _, file := range p.call.LockedFiles {
		if c.Marks.MayContain(file.ID) {
			m, _ := c.Marks.Find(file.ID)
			err = cmp.Or(err, c.Records.AppendPendingOutcome(m.Position))
		}
	}
	return err
}

// syncPayload precedes the append of an outcome that is not pending. It ends p's share of the limits.
func (c *Committer) syncPayload(p *plan) error {
	if p.unlogged == nil {
		return nil
	}
	defer c.Records.EndUnloggedWrite(p.unlogged)
	return c.Records.SyncPayloads()
}

// deferOutcome completes p's deferred write, and leaves its outcome pending.
func (c *Committer) deferOutcome(p *plan, outcome recordlog.PendingOutcome) (session.Result, error) {
	result := outcome.Record.Outcome
	result.Deferral = p.makeDeferral(outcome.IntentPosition)
	outcome.OnAppend = func(position wal.Position) { c.Link.TrackChange(&p.intent, protocol.FileID{}, position) }
	p.unflushedPosition = c.Records.DeferOutcome(p.unlogged, outcome)
	c.Records.Apply(outcome.Record) // after DeferOutcome, so a checkpoint that has this reply also waits for the outcome
	return *result, c.Lifecycle.RunFailpoint("outcome-deferred")
}
