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

// Each bug has the arguments of a run that must fail, and a pattern of its output.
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
		"-run=PartitionKeeps", "input/output error",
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
}

func TestInjectedBugsAreDetected(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for name, entry := range injectedBugs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			failure := entry.RequireFailure(t, append([]string{"."}, strings.Fields(entry.arguments)...)...)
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
