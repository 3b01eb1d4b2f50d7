package crash

import (
	"flag"
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/crash/machine"
)

var roundCount = flag.Int("rounds", 3, "power losses on each file system in TestPowerLossAmongConcurrentCalls")

// Some system calls take several journal transactions, and no step separates
// them. Here all scenarios run at once beside a loop of fsync calls, so that
// the last commit before the power loss can fall inside a system call.
func TestPowerLossAmongConcurrentCalls(t *testing.T) {
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			r := &runner{t: t, machine: machine.New(t, fileSystem), random: newRandom(t)}
			var references []reference
			for _, r.scenario = range scenarios {
				r.expected = reference{}
				r.recordReference()
				references = append(references, r.expected)
			}
			intermediateCount := 0
			for range *roundCount {
				intermediateCount += r.runConcurrentRound(references)
			}
			t.Logf("%d calls; %d were half-applied before recovery", *roundCount*len(scenarios), intermediateCount)
		})
	}
}

func (r *runner) runConcurrentRound(references []reference) (intermediateCount int) {
	t, m := r.t, r.machine
	m.Options.LogSize = 16 << 20
	m.Initialize()
	var fixtures []*fixture
	for index, s := range scenarios {
		fixtures = append(fixtures, newFixture(t, m, s, fmt.Sprint("fixture", index)))
	}
	require.NoError(t, m.Sync())
	injector := newInjector(t, m, dropUnsynced, r.random)
	require.NoError(t, m.Start())
	for _, f := range fixtures {
		f.connect()
	}

	var group sync.WaitGroup
	group.Go(func() {
		for !injector.isCrashed.Load() {
			_ = injector.commitJournal() // it fails once the power is gone
		}
	})
	injector.setTrigger(triggerAt(r.random.IntN(2 * len(scenarios))))
	for _, index := range r.random.Perm(len(fixtures)) {
		f := fixtures[index]
		group.Go(func() { f.call.reply, _ = f.client.Send(*f.call.request) })
	}
	group.Wait()
	injector.finishCrash()
	for index, f := range fixtures {
		if f.isTreeIntermediate(references[index]) {
			intermediateCount++
		}
	}

	require.NoError(t, m.Start())
	var recovered []state
	for index, f := range fixtures {
		f.resumeClients()
		recovered = append(recovered, f.requireAtomic(references[index], nil))
	}
	m.CutPower()
	require.NoError(t, m.Start())
	for index, f := range fixtures {
		f.resumeClients()
		f.requireExactlyOnce(references[index], recovered[index])
		f.allowRemoval()
	}
	requireOrphansFreed(t, m, fixtures...)
	return intermediateCount
}
