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
		injectedbug.Bug{File: "volume/mirror.go", Original: "return end == NoLease || v.options.Clock() < end", Replacement: "return end != 1"},
		"-run=UnderLoad -rounds=1 -faults=split", "stale read|panic: no such file",
	},
	"a stale replica is promoted": {
		injectedbug.Bug{
			File: "failover/follow.go", Original: "if !isClaimed || !c.standby.CanServe(record.Floor) {",
			Replacement: "if isClaimed = isClaimed || c.follower != nil && c.follower.GetSilence() >= replica.LeaseDuration; isClaimed { record.Floor.Epoch = 0 }\n" +
				"if !isClaimed || !c.standby.CanServe(record.Floor) {",
		},
		"-run=StaleReplica/(down|old)", `stale replica: a read gave|expected: "new"`,
	},
	"the standby ignores locks": {
		injectedbug.Bug{File: "volume/follower.go", Original: "f.volume.applyRecord(primaryPosition, next)", Replacement: "next.lock = nil\nf.volume.applyRecord(primaryPosition, next)"},
		"-run=UnderLoad -rounds=1 -faults=switch", "lock . was lost",
	},
	"the standby ignores replies": {
		injectedbug.Bug{File: "volume/follower.go", Original: "f.volume.applyRecord(primaryPosition, next)", Replacement: "if next.effects == nil { f.volume.applyRecord(primaryPosition, next) }"},
		"-run=UnderLoad -rounds=4 -faults=r", "panic: |violate the model",
	},
	"each replica has its own directory offsets": {
		injectedbug.Bug{File: "volume/listing.go", Original: `deriveKey("directory offsets")`, Replacement: "deriveKey(v.options.StateDirectory)"},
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
