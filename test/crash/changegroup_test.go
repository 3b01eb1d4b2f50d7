package crash

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
	"nelmark.example/nelfs/test/workload"
)

// makeGroupScript returns changes to directory, each of which depends on an earlier one. file is its open "log".
func makeGroupScript(directory string, file machine.File) []*protocol.Request {
	newRequest := func(op protocol.Op, name, destination string) *protocol.Request {
		request := machine.NewRequest(op, directory+"/"+name)
		if op == protocol.OpCreate {
			request.OpenFlags, request.Mode = unix.O_RDONLY|unix.O_CREAT|unix.O_EXCL, 0o644
		} else if destination != "" {
			request.Destination = &protocol.Location{Path: directory + "/" + destination}
		}
		return request
	}
	return []*protocol.Request{
		newMkdir(directory + "/d"), file.NewAppend([]byte("first")), newRequest(protocol.OpCreate, "d/a", ""), newRequest(protocol.OpRename, "d/a", "d/b"),
		newRequest(protocol.OpCreate, "d/a", ""), file.NewAppend([]byte("second")), file.NewAppend([]byte("third")), newRequest(protocol.OpRename, "d/a", "d/b"),
		newRequest(protocol.OpLink, "d/b", "c"), newRequest(protocol.OpUnlink, "d/b", ""), newRequest(protocol.OpRemoveDirectory, "d", ""), newMkdir(directory + "/d"),
	}
}

// The standby's applier is held until the primary has executed several scripts side by side. It then crashes, and takes over.
func TestFailoverDuringParallelChanges(t *testing.T) {
	t.Parallel()
	const trialCount, typicalStepCount = 6, 160
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			random := newRandom(t)
			for trial := range trialCount * (1 + 10**depth) {
				t.Run(fmt.Sprint(trial), func(t *testing.T) { runGroupTrial(t, fileSystem, random.IntN(typicalStepCount), random) })
			}
		})
	}
}

func runGroupTrial(t *testing.T, fileSystem string, crashStep int, random *rand.Rand) {
	const scriptCount = 4
	var standby *injector
	var outcomeCount atomic.Int64
	p := startInSyncPair(t, fileSystem, func(p *pair) {
		standby = newInjector(t, p.Standby, pick(random, crashModes...), random)
		p.Primary.InterceptSteps(func(step machine.Step) error {
			if step.Name == "outcome-appended" {
				outcomeCount.Add(1)
			}
			return nil
		})
	})
	t.Logf("step %d, mode %s, -seed %d", crashStep, standby.mode, *seed)
	setup := p.Primary.NewClient("setup")
	var scripts [scriptCount][]*protocol.Request
	for index := range scripts {
		setup.MustCall(newMkdir(fmt.Sprint(index)))
		file := setup.Open(fmt.Sprint(index, "/log"), 0)
		setup.MustCall(&protocol.Request{Op: protocol.OpRelease, Holds: []protocol.Hold{{File: file.Node.ID, Kind: protocol.HoldRead | protocol.HoldWrite, Count: 1}}})
		scripts[index] = makeGroupScript(fmt.Sprint(index), file)
	}

	// The first change blocks the applier. The next waits for one that runs beside it.
	isQueued, isParallel := make(chan struct{}), make(chan struct{})
	var followedCount atomic.Int64
	crashTrigger := triggerAt(crashStep)
	standby.setTrigger(func(step machine.Step) bool {
		if step.Name == "followed" {
			switch followedCount.Add(1) {
			case 1:
				<-isQueued
			case 2:
				select {
				case <-isParallel:
				case <-time.After(progressTimeout):
					assert.Fail(t, "the standby applies one change at a time")
				}
			case 3:
				close(isParallel)
			}
		}
		return followedCount.Load() > 3 && crashTrigger(step)
	})
	var calls sync.WaitGroup
	for step := range scripts[0] {
		for index, script := range scripts {
			client, expectedCount := p.Primary.NewClient(fmt.Sprint(index, "-", step)), outcomeCount.Load()+1
			request := client.Number(script[step], 0)
			calls.Go(func() { _, _ = client.Send(*request) })
			require.Eventually(t, func() bool { return outcomeCount.Load() == expectedCount && followedCount.Load() == 1 }, progressTimeout, time.Millisecond)
		}
	}
	p.Primary.NewClient("flush")
	expected := workload.DescribeTree(t, p.Primary.Options.ExportDirectory)
	close(isQueued)
	require.Eventually(t, func() bool {
		return standby.isCrashed.Load() || followedCount.Load() >= int64(scriptCount*len(scripts[0]))
	}, progressTimeout, time.Millisecond)

	standby.crash(machine.Step{})
	p.StopPrimary()
	calls.Wait()
	p.StopStandby()
	standby.finishCrash()
	p.SwapDisks()
	require.NoError(t, p.StartPrimary())
	require.Equal(t, expected, workload.DescribeTree(t, p.Primary.Options.ExportDirectory))
}
