package pathwalk

import "nelmark.example/nelfs/internal/wire/protocol"

// continuation is the walk that would follow another after "..". See protocol.SetContinuation.
type continuation struct {
	*walk
	parentCount int
}

// addContinuation lets w's request report a component that is absent after the first "..".
func (u *Upcall) addContinuation(w *walk) {
	rest, parentCount := w.route.skip(w.count), 0
	for ; len(rest.names) > 0 && rest.names[0] == ".."; rest = rest.skip(1) {
		parentCount++
	}
	if parentCount > 0 && parentCount <= w.count && len(rest.names) > 0 {
		w.next = continuation{u.newRepeatingWalk(rest), parentCount}
		w.request.SetContinuation(parentCount, w.next.request.Target.Path)
	}
}

// makeContinuedSteps is makeRepeatedSteps for any walk, and adds the steps of its continuation.
func (w *walk) makeContinuedSteps(base protocol.FileID) (steps []step, rest Route) {
	if w.next.walk != nil {
		w.next.reply = w.reply.CutContinuation()
	}
	steps, rest = w.makeRepeatedSteps(base)
	if w.next.walk == nil || w.next.reply == nil || len(w.reply.Entries) != w.count {
		return steps, rest
	}
	if remainingCount := w.count - w.next.parentCount; remainingCount > 0 {
		base = w.reply.Entries[remainingCount-1].Node.ID
	}
	w.next.stepBuffer = steps[len(steps):]
	nextSteps, rest := w.next.makeRepeatedSteps(base)
	return append(steps, nextSteps...), rest
}
