package fsop

import (
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// This file derives a file's next mark from a mutation. The intent repeats the
// prior mark, because that can expire, and later changes can run, before the outcome is durable.

// makeMark returns the change that end makes to the file's mark, or nil. completeMark follows.
func (e *Execution) makeMark(end *record.Record) *record.Mark {
	switch {
	case e.SetsMark() && e.IsCompletedBy(end.Outcome):
		next := e.MakePriorMark(e.id.Session)
		next.ChangeNumber, next.ModifyTime = e.ChangeNumber, e.Time
		next.Size, _ = e.GetFinalSize()
		return next
	case e.SetsMark(), e.Op == protocol.OpWrite && e.count == 0: // a failed replay must keep the mark, or the next would count as present
	case e.File != protocol.FileID{} && e.Op != protocol.OpMakeNode:
		return &record.Mark{File: e.File}
	}
	return nil
}

// completeMark adds what only the target's current attributes show.
func (e *Execution) completeMark(end *record.Record) {
	if e.SetsMark() && end.Mark == nil && e.IsOpen && (e.Op != protocol.OpWrite || e.count > 0) { // it may have had a part of its effect
		end.Mark = e.MakePriorMark(e.id.Session)
		end.Mark.Size, end.Mark.ModifyTime = e.Target.Attributes.Size, e.Target.Attributes.ModifyTime
	}
}
