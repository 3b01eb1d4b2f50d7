package volume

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
func (v *Volume) chooseLogging(in *record.Intent, isMirrored bool) error {
	in.OmitPayload(false)
	in.Run = record.ExtensionRun{}
	if !in.IsExtension() || len(in.Data) < minRunWriteSize {
		return nil
	}
	prior, _ := v.marks.Find(in.File)
	isLarge := len(in.Data) >= deferral.MinUnloggedSize
	if !isLarge && prior.Position < v.log.GetDurablePosition() { // this writer would pay a sync of the file for each write
		prior.Run = record.ExtensionRun{}
	}
	in.OmitPayload(prior.Run.Size >= minRunSize || isLarge && !isMirrored)
	in.Run = record.ExtensionRun{Size: prior.Run.Size + in.Length, LoggedPosition: prior.Run.LoggedPosition}
	if !isMirrored || !in.IsUnlogged() || in.Run.LoggedPosition != 0 {
		return nil
	}
	in.Run.LoggedPosition = prior.Position
	return v.records.Flush(prior.Position)
}

// extendRun precedes the append of end, which is the outcome of in.
func (v *Volume) extendRun(in *record.Intent, end *record.Record) {
	if in.Run.Size == 0 || !in.IsCompletedBy(end.Outcome) {
		return
	}
	end.Mark.Run = in.Run
	if !in.IsUnlogged() {
		return
	}
	if v.unlogged.PayloadSize.Add(in.Length) > earlyFlushSize {
		v.records.RequestFlush()
	}
	if mirror := v.link.Mirror.Load(); mirror != nil {
		(*mirror).ShipPayload(mirroring.Payload{File: in.File, Offset: in.Offset, Data: in.Data, PriorPosition: in.Run.LoggedPosition})
	}
}

// syncUnloggedFiles runs before each write of the log.
func (v *Volume) syncUnloggedFiles() error {
	v.unlogged.PayloadSize.Store(0)
	mirror := v.link.Mirror.Load()
	if mirror == nil {
		return v.unlogged.SyncAll(v.lifecycle)
	}
	waitForStandby := (*mirror).SyncPayloads()
	if err := v.unlogged.SyncAll(v.lifecycle); err != nil {
		return err
	}
	return waitForStandby()
}
