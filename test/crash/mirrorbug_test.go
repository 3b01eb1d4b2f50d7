package crash

import (
	"strings"
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

var mirrorBugs = []injectedBug{
	{"standby acknowledges before its flush", "if flushes {", "if false {"},
	{"standby acknowledges overlapping batches before their flush", "r.standby.Flush()", "error(nil)"},
	{"standby applies conflicting changes in parallel", "!isGrouped || !f.group.accepts(&change)", "!isGrouped"},
	{"marker precedes a group", "err := f.group.runInParallel(", "_ = f.advanceMarker(f.group.markerPosition)\nerr := f.group.runInParallel("},
	{"primary does not wait for the standby", "a.unlockAndWait(&a.flushed, isFlushed)", "_ = isFlushed\na.unlockAndWait(&a.flushed, nil)"},
	{"standby applies every change before its flush", "!hasDurableIntent || !f.finished[0].followsFromIntent()", "!hasDurableIntent && false"},
	{"promotion completes intents that are not durable", "err := f.replica.Log.Flush(math.MaxUint64)", "err := f.replica.Log.Flush(0)"},
	{"standby keeps no alias notes", "return f.notes.add(own)", "return nil"},
	{"standby's checkpoint omits unfinished intents", "state.unfinished = append(state.unfinished, record.Record{ID: change.id, Intent: change.intent})", ""},
	{"standby trusts the data that survived", "f.contents.add(change)", ""},
	{"standby repeats the changes that survived", "if position <= f.survivedPosition {", "if false {"},
	{"promotion leaves unfinished intents", "if err := f.rollBackAndComplete(); err != nil {", "if err := error(nil); err != nil {"},
	{"promotion keeps a payload without its outcome", "f.rollBackAndComplete()", "f.completeAllUnfinished()"},
	{"standby cuts off synced payloads", "range f.syncedAhead", "range f.syncedAhead[:0]"},
	{"standby does not sync payloads", "err = writer.Sync()", "writer.Close()"},
	{"catch-up is not checkpointed", "for range 2 { // the log falls back", "for range 0 { // the log falls back"},
	{"catch-up misses changes", "c.Link.TrackChange(in, end.Effects.NewFile.ID, position)", ""},
}

func TestFailoverCheckersDetectInjectedBugs(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for _, bug := range mirrorBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			failure := injectedbug.Bug{Original: bug.original, Replacement: bug.replacement}.RequireFailure(t, ".", "-run=Failovers?(During|AtEvery|AfterAnEarly)|OverlappingBatches")
			t.Logf("detected by %.300s", strings.Join(strings.Fields(failure), " "))
		})
	}
}
