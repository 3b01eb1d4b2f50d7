package crash

import (
	"strings"
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

var mirrorBugs = []injectedBug{
	{"standby acknowledges before its flush", "storage/volume/standby.go", "if flushes {", "if false {"},
	{"primary does not wait for the standby", "mirror/replica/attachment.go", "!a.isFlushed && p.standby == a &&", "false &&"},
	{"standby keeps no alias notes", "storage/volume/follower.go", "return f.notes.add(own)", "return nil"},
	{"standby's checkpoint omits unfinished intents", "storage/volume/follower.go", "state.unfinished = append(state.unfinished, record.Record{ID: change.id, Intent: change.intent})", ""},
	{"standby trusts the data that survived", "storage/volume/follower.go", "f.contents.add(change)", ""},
	{"standby repeats the changes that survived", "storage/volume/follower.go", "if position <= f.survivedPosition {", "if false {"},
	{"promotion leaves unfinished intents", "storage/volume/follower.go", "if err := f.rollBackAndComplete(); err != nil {", "if err := error(nil); err != nil {"},
	{"promotion keeps a payload without its outcome", "storage/volume/follower.go", "f.rollBackAndComplete()", "f.completeAllUnfinished()"},
	{"standby cuts off synced payloads", "storage/volume/follower.go", "range f.syncedAhead", "range f.syncedAhead[:0]"},
	{"standby does not sync payloads", "mirror/replica/payloads.go", "err = writer.Sync()", "writer.Close()"},
	{"catch-up is not checkpointed", "mirror/replica/follower.go", "for range 2 {", "for range 0 {"},
	{"catch-up misses changes", "storage/volume/mutate.go", "v.trackChange(in, end.Effects.NewFile.ID)", ""},
}

func TestFailoverCheckersDetectInjectedBugs(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for _, bug := range mirrorBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			failure := injectedbug.Bug{File: bug.file, Original: bug.original, Replacement: bug.replacement}.RequireFailure(t, ".", "-run=Failovers?(During|AtEvery)")
			t.Logf("detected by %.300s", strings.Join(strings.Fields(failure), " "))
		})
	}
}
