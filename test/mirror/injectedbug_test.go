package mirror_test

import (
	"flag"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/injectedbug"
)

var injectBugs = flag.Bool("inject-bugs", false, "run the tests against each injected bug")

const (
	replicaTests = "../../internal/mirror/replica "
	differs      = "Should be empty, but was"
)

// Each bug has the arguments of a `go test` that must fail, and a pattern of its output.
var injectedBugs = map[string]struct {
	injectedbug.Bug
	arguments, symptom string
}{
	"a reply does not wait for the lease": {
		injectedbug.Bug{Original: "return end == NoLease || v.options.Clock() < end", Replacement: "return end != 1"},
		"-run=UnderLoad -rounds=1 -faults=split", "stale read",
	},
	"a stale replica is promoted": {
		injectedbug.Bug{
			Original: "if !isClaimed || !c.standby.CanServe(record.Floor) {",
			Replacement: "if isClaimed = isClaimed || c.follower != nil && c.follower.GetSilence() >= replica.LeaseDuration; isClaimed { record.Floor.Epoch = 0 }\n" +
				"if !isClaimed || !c.standby.CanServe(record.Floor) {",
		},
		"-run=StaleReplica/(down|old)", `stale replica: (it became the primary|a read gave "old")`,
	},
	"a writer is given up after 8 s": {
		injectedbug.Bug{Original: "= 23 * time.Second", Replacement: "= 8 * time.Second"},
		"-run=PartitionKeeps", `should not contain "a writer did not complete its replay`,
	},
	"a recovered coordinator keeps its records": {
		injectedbug.Bug{Original: "m.markRecordsStale(), ", Replacement: ""},
		"-run=LaggingCoordinator", "stale replica: it became the primary",
	},
	"the standby ignores locks": {
		injectedbug.Bug{Original: "f.replica.ApplyRecord(primaryPosition, next)", Replacement: "next.Lock = nil\nf.replica.ApplyRecord(primaryPosition, next)"},
		"-run=UnderLoad -rounds=1 -faults=switch", "lock . was lost",
	},
	"the standby ignores replies": {
		injectedbug.Bug{Original: "f.replica.ApplyRecord(primaryPosition, next)", Replacement: "if next.Effects == nil { f.replica.ApplyRecord(primaryPosition, next) }"},
		"-run=UnderLoad -rounds=4 -faults=r", "panic: (file exists|directory not empty|no such file or directory|the unlinked file has)|violate the model",
	},
	"each replica has its own directory offsets": {
		injectedbug.Bug{Original: `DeriveKey("directory offsets")`, Replacement: "DeriveKey(v.options.StateDirectory)"},
		"-run=UnderLoad -rounds=1 -faults=switch", "offset changed its meaning|stream repeated",
	},
	"a catch-up ignores the standby's own journal": {
		injectedbug.Bug{Original: "append(segments, ownSegments...)", Replacement: "append(segments, ownSegments[:0]...)"},
		replicaTests + "-run=Incremental -absence-rounds=3", differs,
	},
	"a catch-up starts at the later replica's position": {
		injectedbug.Bug{Original: "position := min(a.End, b.End);", Replacement: "position := max(a.End, b.End);"},
		replicaTests + "-run=Snapshot", differs,
	},
	"a restart trusts the tree": {
		injectedbug.Bug{Original: "options.Watch.GetGeneration(), hasGap: true}", Replacement: "options.Watch.GetGeneration()}"},
		replicaTests + "-run=FindsForeign", differs,
	},
	"a running replica ignores foreign changes": {
		injectedbug.Bug{Original: "if generation != j.generation {", Replacement: "if generation != j.generation && false {"},
		replicaTests + "-run=FindsForeign", differs,
	},
	"the log explains any ctime": {
		injectedbug.Bug{Original: "attributes.Mode != 0 && isWatched {", Replacement: "attributes.Mode != 0 && (isWatched || attributes.Size > 64<<10) {"},
		replicaTests + "-run=JustBeforeACrash", differs,
	},
	"a recovery does not journal the log": {
		injectedbug.Bug{Original: "v.journal.AddIntent(in, created, position)", Replacement: ""},
		replicaTests + "-run=UnsavedChanges", differs,
	},
	"an interrupted copy is trusted": {
		injectedbug.Bug{Original: "j.surveyCount = epochNonce, false, isCopying, 0", Replacement: "j.surveyCount = epochNonce, false, isCopying && false, 0"},
		replicaTests + "-run=InterruptedCatchUp", differs,
	},
	"load counts as a slow disk": {
		injectedbug.Bug{Original: "own.ServiceTime >= minServiceRatio*other.ServiceTime", Replacement: "true"},
		"-run=ReadLoad", "disk is slow",
	},
}

func TestInjectedBugsAreDetected(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for name, entry := range injectedBugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failure := entry.RequireFailure(t, strings.Fields(entry.arguments)...)
			require.Regexp(t, entry.symptom, failure)
			t.Log(regexp.MustCompile("(" + entry.symptom + ").*").FindString(failure))
		})
	}
}

func TestInjectedBugsApply(t *testing.T) {
	for name, entry := range injectedBugs {
		t.Run(name, entry.RequireApplicable)
	}
}
