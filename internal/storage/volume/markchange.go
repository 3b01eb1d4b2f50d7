package volume

import "nelmark.example/nelfs/internal/wire/protocol"

// This file derives a file's next mark from a mutation. The intent repeats the
// prior mark, because that can expire, and later changes can run, before the outcome is durable.

// prepareMark decides whether p's intent sets a mark, as a create or a change to the data of an open file may.
func (p *plan) prepareMark() error {
	in := &p.intent
	if p.call.Request.Flags&protocol.FlagDeferrable == 0 || p.hasSideEffects || !in.HasLoggedTime() {
		return nil
	}
	if _, changesData := in.GetFinalSize(); in.Op == protocol.OpCreate || changesData && in.IsOpen {
		in.ChangeNumber = p.volume.marks.FindForChange(in.File, in.PriorSize).ChangeNumber + 1
	}
	return nil
}
