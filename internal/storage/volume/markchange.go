package volume

import (
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// This file derives a file's next mark from a mutation. The intent repeats the
// prior mark, because that can expire, and later changes can run, before the outcome is durable.

// prepareMark decides whether p's intent sets a mark. A change to the data of an
// open file can start one, and a change to its attributes only continues one.
func (p *plan) prepareMark() error {
	in, request := &p.intent, p.call.Request
	if request.Flags&protocol.FlagDeferrable == 0 || p.hasSideEffects || !in.HasLoggedTime() {
		return nil
	}
	prior := p.volume.marks.findForChange(in.File, in.PriorSize)
	_, changesData := in.GetFinalSize()
	mayStartMark := in.Op == protocol.OpCreate || changesData && in.IsOpen
	if !mayStartMark && (prior.Session != p.call.Session.ID || !in.ChangesOnlyMetadata()) {
		return nil
	}
	in.ChangeNumber, in.PriorContent = prior.ChangeNumber+1, prior.Content
	file := p.created
	if file == nil {
		file = p.findFile(in.File)
	} else if err := file.Stat(); err != nil {
		return err
	}
	if prior.Session == 0 {
		in.PriorMetadata = readMetadata(file)
	} else if prior.Metadata != nil {
		in.PriorMetadata = newMetadata(&file.Attributes, prior.Metadata.Xattrs)
	}
	return nil
}

// makeMark returns the change that end makes to the file's mark, or nil. completeMark follows.
func (e *execution) makeMark(end *record.Record) *record.Mark {
	switch {
	case e.SetsMark() && e.IsCompletedBy(end.Outcome):
		next := e.MakePriorMark(e.id.Session)
		next.ChangeNumber, next.Sequence = e.ChangeNumber, e.id.Sequence
		if size, changesData := e.GetFinalSize(); changesData {
			next.Size, next.ModifyTime = size, e.Time
		}
		if continuesHistory(e.Intent, end) {
			next.Content = record.LoggedContent{CheckpointNumber: e.PriorContent.CheckpointNumber, Excluded: e.PriorContent.Excluded.ApplyIntent(e.Intent)}
		}
		return next
	case e.SetsMark(), e.Op == protocol.OpWrite && e.count == 0: // a failed replay must keep the mark, or the next would count as present
	case e.File != protocol.FileID{} && e.Op != protocol.OpMakeNode:
		return &record.Mark{File: e.File}
	}
	return nil
}

// completeMark adds what only the target's current attributes show.
func (e *execution) completeMark(end *record.Record) {
	attributes := &e.target.Attributes
	switch {
	case !e.SetsMark():
	case end.Mark != nil && e.ChangesOnlyMetadata():
		end.Mark.ModifyTime = attributes.ModifyTime
		if e.PriorMetadata != nil && (e.XattrName != "" || len(e.PriorMetadata.Xattrs) > 0) { // chmod changes an ACL
			end.Mark.Metadata = readMetadata(e.target)
		} else if e.PriorMetadata != nil {
			end.Mark.Metadata = newMetadata(attributes, nil)
		}
	case end.Mark == nil && e.IsOpen && (e.Op != protocol.OpWrite || e.count > 0): // it may have had a part of its effect
		end.Mark = e.MakePriorMark(e.id.Session)
		end.Mark.Size, end.Mark.ModifyTime = attributes.Size, attributes.ModifyTime
	}
}
