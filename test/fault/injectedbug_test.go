package fault_test

import (
	"flag"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/injectedbug"
)

var injectBugs = flag.Bool("inject-bugs", false, "run TestInjectedBugsAreDetected")

// Patterns for the output of a test that failed for the right reason.
const (
	// A job panics with the errno of its call. These are what a repeated or lost mutation gives.
	wrongJobResult  = `panic: (file exists|directory not empty|no such file or directory|the unlinked file has .*)|not linearizable\s+.*|Not equal|should have \d+ item|expected \d+ bytes`
	lostSyncedWrite = `has \d+ bytes; expected .*`
	notLinearizable = `not linearizable\s+.*`
)

var injectedBugs = map[string]struct {
	original, replacement string
	symptoms              map[string]string // by test name
}{
	"no duplicate detection": {
		"case sequence == slot.sequence:", "case false:",
		map[string]string{"TestServerKills": wrongJobResult, "TestConnectionCuts": wrongJobResult, "TestHistoryUnderMixedFaults": notLinearizable},
	},
	"replies are not recovered": {
		"case r.Outcome != nil:", "case false:",
		map[string]string{"TestServerKills": wrongJobResult, "TestHistoryUnderMixedFaults": notLinearizable},
	},
	"data is not restored": {
		"if isUnsynced {\n\t\t\tcontents.add(change)", "if isUnsynced {\n\t\t\t",
		map[string]string{"TestPowerLoss": wrongJobResult, "TestHistoryUnderMixedFaults": notLinearizable},
	},
	"the intent is not flushed": {
		"if mode.flushesIntentFirst() {", "if false {",
		map[string]string{"TestPowerLoss": wrongJobResult},
	},
	"deferred writes are not retained": {
		"; deferral == nil || pending.writer", "; true || pending.writer",
		map[string]string{"TestPowerLoss": wrongJobResult},
	},
	"close does not flush": {
		"closed.Writer.Flush(closed.Node.Reference, in.Uid, in.Pid)", "error(nil)",
		map[string]string{"TestSyncedWritesSurviveLossOfServerAndClient": lostSyncedWrite},
	},
	"fsync does not flush": {
		"synced.Writer.Sync(synced.Node.Reference, in.Uid, in.Pid)", "func(any) error { return nil }(synced)",
		map[string]string{"TestSyncedWritesSurviveLossOfServerAndClient": lostSyncedWrite},
	},
	"O_DSYNC does not flush": {
		"unix.O_SYNC|unix.O_DSYNC|unix.O_DIRECT", "unix.O_DIRECT",
		map[string]string{"TestSynchronousWritesSurviveLossOfServerAndClient": lostSyncedWrite},
	},
	"names are cached for 20 ms": {
		"fuse.EntryOut{NodeId: found.ID, Attr: ConvertCachedAttributes(", "fuse.EntryOut{EntryValidNsec: 20e6, NodeId: found.ID, Attr: ConvertCachedAttributes(",
		map[string]string{"TestHistoryWithoutFaults": notLinearizable},
	},
	"attributes are cached for 20 ms": {
		"fuse.EntryOut{NodeId: found.ID, Attr: ConvertCachedAttributes(", "fuse.EntryOut{AttrValidNsec: 20e6, NodeId: found.ID, Attr: ConvertCachedAttributes(",
		map[string]string{"TestHistoryWithoutFaults": notLinearizable},
	},
	"a larger size does not reach the kernel": {
		"m.ExtendKernelSize(file, source.observed.Attributes.Size)", "true",
		map[string]string{"TestHistoryOfSharedFilesWithSlowClients": `no order explains: .* (lseek|sendfile|copy_file_range|load).*`},
	},
	"open checks only read permission": {
		"file.CheckAccess(access)", "file.CheckAccess(unix.R_OK)",
		map[string]string{"TestHistoryWithoutFaults": notLinearizable},
	},
	"caches keep a directory's old times": {
		"(request.Mode == Parent || request.Mode == Exclusive)", "(request.Mode == Exclusive)",
		map[string]string{"TestHistoryThroughCaches": notLinearizable},
	},
	"the deadline is ignored": {
		"g.clock() > call.GetDeadline() || ", "",
		map[string]string{"TestUnreachableServer/requests-lost": "took effect after it had failed"},
	},
	"queued calls wait in turn": {
		"if !c.isAvailable(timeout) {", "if timeout.RestartMinTimeoutLocked(); false {",
		map[string]string{"TestUnreachableServer/kill": "have not returned"},
	},
	"orphans are freed before clients reassert": {
		"AddSession(recovered.ID, true", "AddSession(recovered.ID, false",
		map[string]string{"TestOrphanWaitsForAbsentHolder": "freed while it had a holder"},
	},
	"an ended session keeps its holds": {
		"v.holds.RemoveSession(ended.ID)", "",
		map[string]string{"TestKilledClientLeaksNothing": "the orphan directory is empty"},
	},
}

func TestInjectedBugsAreDetected(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for name, entry := range injectedBugs {
		bug := injectedbug.Bug{Original: entry.original, Replacement: entry.replacement}
		for test, symptom := range entry.symptoms {
			t.Run(name+"/"+test, func(t *testing.T) {
				t.Parallel()
				failure := bug.RequireFailure(t, "-run", test+"$", ".")
				require.Regexp(t, symptom, failure)
				t.Log(strings.Join(strings.Fields(regexp.MustCompile(symptom).FindString(failure)), " "))
			})
		}
	}
}

func TestInjectedBugsApply(t *testing.T) {
	for name, entry := range injectedBugs {
		t.Run(name, injectedbug.Bug{Original: entry.original, Replacement: entry.replacement}.RequireApplicable)
	}
}
