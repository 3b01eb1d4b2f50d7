package crash

import (
	"strings"
	"testing"

	"nelmark.example/nelfs/test/injectedbug"
)

var mirrorBugs = []injectedBug{
	{"standby acknowledges before its flush", "volume/standby.go", "if flushes {", "if false {"},
	{"primary does not wait for the standby", "replica/attachment.go", "!a.isFlushed && p.standby == a &&", "false &&"},
	{"standby keeps no alias notes", "volume/follower.go", "return f.notes.add(own)", "return nil"},
	{"standby's checkpoint omits unfinished intents", "volume/follower.go", "state.unfinished = append(state.unfinished, record{id: change.id, intent: change.intent})", ""},
	{"standby trusts the data that survived", "volume/follower.go", "f.contents.add(change)", ""},
	{"standby repeats the changes that survived", "volume/follower.go", "if position <= f.survivedPosition {", "if false {"},
	{"promotion leaves unfinished intents", "volume/follower.go", "if err := f.completeAllUnfinished(); err != nil {", "if err := error(nil); err != nil {"},
	{"catch-up is not checkpointed", "replica/follower.go", "for range 2 {", "for range 0 {"},
	{"catch-up misses changes", "volume/mutate.go", "v.trackChange(in, end.effects.newFile.ID)", ""},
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
