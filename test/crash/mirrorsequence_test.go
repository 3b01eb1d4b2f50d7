package crash

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/crash/machine"
)

// The workers of TestCrashesDuringRandomSequences run on a mirrored volume. In each
// round the standby catches up under their load and follows, until either replica
// crashes at a random step. Whichever is in sync then serves.
func TestFailoversDuringRandomSequences(t *testing.T) {
	hasFailed := t.Failed // a failure of one run ends the others
	for _, fileSystem := range machine.FileSystems {
		for _, profile := range workerProfiles {
			t.Run(fileSystem+"/"+profile.name, func(t *testing.T) {
				t.Parallel()
				runFailoverSequences(t, fileSystem, profile, hasFailed)
			})
		}
	}
}

// sequencePair is a pair with an injector for each running replica.
type sequencePair struct {
	*pair
	t                *testing.T
	random           *rand.Rand
	primary, standby *injector
	counts           map[string]int
}

func runFailoverSequences(t *testing.T, fileSystem string, profile workerProfile, hasFailed func() bool) {
	p := &sequencePair{pair: newPair(t, fileSystem), t: t, random: newRandom(t), counts: map[string]int{}}
	reference := machine.New(t, fileSystem)
	p.Primary.Options.LogSize, p.Standby.Options.LogSize, reference.Options.LogSize = 8<<20, 8<<20, 8<<20
	p.Primary.Initialize()
	p.EraseStandby()
	reference.Initialize()
	require.NoError(t, reference.Start())

	var (
		isDone    atomic.Bool
		callCount atomic.Int64
		inodes    sync.Map
		group     sync.WaitGroup
	)
	for index := range profile.workerCount {
		w := newWorker(t, p.Primary, reference, fmt.Sprint("worker", index), rand.New(rand.NewPCG(p.random.Uint64(), 0)), &inodes, profile.generate)
		group.Go(func() {
			for !isDone.Load() && !t.Failed() {
				if w.runCall() {
					callCount.Add(1)
				}
			}
			w.compareStates()
		})
	}
	defer group.Wait()
	defer isDone.Store(true)

	p.primary = p.newInjector(p.Primary)
	require.NoError(t, p.StartPrimary())
	for range *crashCount {
		if hasFailed() {
			return
		}
		p.runRound()
	}
	require.NoError(t, p.OpenStandby())
	p.Follow()
	p.WaitForSync(t.Failed)
	isDone.Store(true)
	group.Wait()
	requireIdenticalReplicas(t, p.pair)
	t.Logf("%d calls; %v; -seed %d", callCount.Load(), p.counts, *seed)
}

func (p *sequencePair) newInjector(m *machine.Machine) *injector {
	m.Options.KeepsIdleMarks = false
	m.Options.FlushDelay, m.Options.SyncInterval = pick(p.random, time.Hour, time.Millisecond), pick(p.random, time.Hour, 20*time.Millisecond, 200*time.Millisecond)
	m.Options.MaxAliasChanges, m.Options.PairingMargin = pick(p.random, 0, 8), time.Second
	i := newInjector(p.t, m, pick(p.random, crashModes...), rand.New(rand.NewPCG(p.random.Uint64(), 0)))
	i.setTrigger(i.makeRandomTrigger(noCrash))
	return i
}

func (p *sequencePair) armInjector(i *injector) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.setTrigger(i.makeRandomTrigger(p.random.IntN(pick(p.random, 60, 300, 2000))))
}

// runRound starts and ends with a primary that serves alone.
func (p *sequencePair) runRound() {
	if p.random.IntN(10) == 0 {
		p.EraseStandby()
	}
	p.standby = p.newInjector(p.Standby)
	require.NoError(p.t, p.OpenStandby())
	p.Follow()
	if p.random.IntN(4) > 0 {
		p.WaitForSync(p.t.Failed)
	}
	victim := pick(p.random, p.primary, p.standby)
	p.armInjector(victim)
	hasCrashed := victim.waitForCrash(func() bool {
		if err := p.Replica.Err(); !p.standby.isCrashed.Load() {
			require.NoError(p.t, err)
		}
		return victim == p.primary || p.IsInSync() // a catch-up that never ends takes steps too
	})
	require.True(p.t, hasCrashed, "the workers make no progress; the victim is the standby: %t; its status: %+v", victim == p.standby, p.follower.GetStatus())

	isInSync := p.IsInSync()
	if victim == p.standby && (!isInSync || p.random.IntN(4) == 0) {
		p.counts[fmt.Sprint("standby crashed, in sync: ", isInSync)]++
		p.stopStandby()
		p.DropStandby()
		return
	}
	p.primary.crash(machine.Step{})
	p.StopPrimary()
	p.primary.finishCrash()
	switch {
	case !isInSync || p.random.IntN(5) == 0:
		p.counts[fmt.Sprint("primary restarted, standby in sync: ", isInSync)]++
		p.stopStandby()
	case victim == p.primary:
		p.counts["standby promoted"]++
		p.standby.mu.Lock()
		p.SwapDisks()
		p.standby.machine = p.Primary
		p.standby.mu.Unlock()
		p.primary = p.standby
		require.NoError(p.t, p.Promote())
		return
	default:
		p.counts["standby recovered and promoted"]++
		p.stopStandby()
		p.SwapDisks()
	}
	p.primary = p.newInjector(p.Primary)
	require.NoError(p.t, p.StartPrimary())
}

func (p *sequencePair) stopStandby() {
	p.standby.crash(machine.Step{})
	p.StopStandby()
	p.standby.finishCrash()
}
