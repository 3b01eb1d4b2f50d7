package commit

import (
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/record"
)

const (
	// minRunSize is the size of an record.ExtensionRun from which none of its payloads is logged, on a mirrored volume too.
	minRunSize      = 4 << 20
	minRunWriteSize = 32 << 10
	// earlyFlushSize unlogged bytes start a flush before its delay has passed, which keeps the disk busy.
	earlyFlushSize = 4 << 20
)

// chooseLogging decides whether the log has the payload of in, and sets its run.
func (c *Committer) chooseLogging(in *record.Intent, isMirrored bool) error {
	in.OmitPayload(false)
	in.Run = record.ExtensionRun{}
	if !in.IsExtension() || len(in.Data) < minRunWriteSize {
		return nil
	}
	prior, _ := c.Marks.Find(in.File)
	isLarge := len(in.Data) >= deferral.MinUnloggedSize
	if !isLarge && prior.Position < c.Log.GetDurablePosition() { // this writer would pay a sync of the file for each write
		prior.Run = record.ExtensionRun{}
	}
	in.OmitPayload(prior.Run.Size >= minRunSize || isLarge && !isMirrored)
	in.Run = record.ExtensionRun{Size: prior.Run.Size + in.Length, LoggedPosition: prior.Run.LoggedPosition}
	if !isMirrored || !in.IsUnlogged() || in.Run.LoggedPosition != 0 {
		return nil
	}
	in.Run.LoggedPosition = prior.Position
	return c.Records.Flush(prior.Position)
}

// extendRun adds a completed write to its file's run, and ships its payload if the log lacks that. end is the outcome
// of in, and not appended yet.
func (c *Committer) extendRun(in *record.Intent, end *record.Record) {
	if in.Run.Size == 0 || !in.IsCompletedBy(end.Outcome) {
		return
	}
	end.Mark.Run = in.Run
	if !in.IsUnlogged() {
		return
	}
	if c.Unlogged.PayloadSize.Add(in.Length) > earlyFlushSize {
		c.Records.RequestFlush()
	}
	if mirror := c.Link.Mirror.Load(); mirror != nil {
		(*mirror).ShipPayload(mirroring.Payload{File: in.File, Offset: in.Offset, Data: in.Data, PriorPosition: in.Run.LoggedPosition})
	}
}
