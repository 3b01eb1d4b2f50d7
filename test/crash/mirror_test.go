package crash

import (
	"cmp"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
	"nelmark.example/nelfs/test/workload"
)

// Steps that the default run samples from. A trial whose index is beyond the last step crashes after it.
const (
	typicalPrimaryStepCount   = 10
	typicalStandbyStepCount   = 28
	typicalPromotionStepCount = 28
	typicalCatchUpStepCount   = 36
	noCrash                   = -1
)

// failoverTrial is one run of a scenario on a mirrored volume, in three phases.
// Each has the index of the step at which it crashes, or noCrash.
type failoverTrial struct {
	// During the call, the primary or the standby crashes. In the second case the primary is lost at that instant.
	isStandbyCrash bool
	callStep       int
	// The standby recovers if it has to, and is promoted.
	promotionStep int
	// The former primary catches up, with its old disk or an empty one. It is then promoted too.
	catchUpStep int
}

// failoverRunner runs the trials of one scenario on one pair. Its embedded runner uses the primary.
type failoverRunner struct {
	runner
	pair       *pair
	fixture    *fixture
	idleLabels map[uint64]string // fixture.labels for the standby's disk
	crashCount *[4]atomic.Int64  // by the index in phaseNames
}

var phaseNames = [4]string{"the primary in a call", "the standby in a call", "a promotion", "a catch-up"}

func TestFailoverAtEveryStep(t *testing.T) {
	var crashCounts [len(phaseNames)]atomic.Int64
	var total counters
	var group sync.WaitGroup
	pairs := make(chan struct{}, machineCount)
	for _, s := range scenarios {
		if strings.Contains(s.name, "append-only") { // EraseStandby and Initialize cannot remove such a file
			continue
		}
		for _, fileSystem := range machine.FileSystems {
			pairs <- struct{}{}
			group.Go(func() {
				defer func() { <-pairs }()
				t.Run(fileSystem+"/"+s.name, func(t *testing.T) {
					r := &failoverRunner{pair: newPair(t, fileSystem), crashCount: &crashCounts}
					r.runner = runner{t: t, machine: r.pair.Primary, scenario: s, random: newRandom(t), counters: &total}
					r.recordReference()
					r.runFailoverTrials()
				})
			})
		}
	}
	group.Wait()
	t.Logf("%d trials", total.trials.Load())
	for index, name := range phaseNames {
		t.Logf("%d crashes of %s", crashCounts[index].Load(), name)
	}
}

// runFailoverTrials samples one crash of each replica by default. With -depth, it goes through
// every step of each phase at least once, and goes on until all phases have run out of steps.
func (r *failoverRunner) runFailoverTrials() {
	sample := func(stepCount int) int { return pick(r.random, noCrash, r.random.IntN(stepCount)) }
	for _, isStandbyCrash := range []bool{false, true} {
		if *depth == 0 {
			stepCount := map[bool]int{false: typicalPrimaryStepCount, true: typicalStandbyStepCount}[isStandbyCrash]
			r.runFailoverTrial(failoverTrial{isStandbyCrash, r.random.IntN(stepCount), sample(typicalPromotionStepCount), sample(typicalCatchUpStepCount)})
			continue
		}
		trial := failoverTrial{isStandbyCrash: isStandbyCrash}
		for isDone := [3]bool{}; isDone != [3]bool{true, true, true}; {
			hasCrashed := r.runFailoverTrial(trial)
			for phase, step := range []*int{&trial.callStep, &trial.promotionStep, &trial.catchUpStep} {
				if *step++; !hasCrashed[phase] {
					// At depth 1, the trials with a crash of the standby cover the later phases.
					*step, isDone[phase] = 0, true
				}
				isDone[phase] = isDone[phase] || phase > 0 && *depth == 1 && !isStandbyCrash
			}
		}
	}
}

func (r *failoverRunner) newInjector(m *machine.Machine) *injector {
	return newInjector(r.t, m, pick(r.random, crashModes...), rand.New(rand.NewPCG(r.random.Uint64(), 0)))
}

// armInjector does nothing for noCrash.
func armInjector(i *injector, step int) *injector {
	if step != noCrash {
		i.setTrigger(triggerAt(step))
	}
	return i
}

func (r *failoverRunner) crashPrimary(i *injector) {
	i.crash(machine.Step{})
	r.pair.StopPrimary()
	i.finishCrash()
}

func (r *failoverRunner) crashStandby(i *injector) {
	i.crash(machine.Step{})
	r.pair.StopStandby()
	i.finishCrash()
}

func (r *failoverRunner) swapDisks() {
	r.pair.SwapDisks()
	r.fixture.labels, r.idleLabels = r.idleLabels, r.fixture.labels
}

// runFailoverTrial returns, for each phase, whether it had the step at which it was to crash.
func (r *failoverRunner) runFailoverTrial(trial failoverTrial) (hasCrashed [3]bool) {
	t, p, isPassed := r.t, r.pair, false
	defer func() {
		if !isPassed {
			t.Logf("failed in trial %+v with -seed %d -depth %d; crashed: %v", trial, *seed, *depth, hasCrashed)
		}
	}()
	r.counters.trials.Add(1)
	primary, standby := r.startPair()
	f := r.fixture
	var acknowledged *state
	if trial.isStandbyCrash {
		acknowledged = r.callUntilStandbyCrash(standby, trial.callStep)
		hasCrashed[0] = standby.isCrashed.Load()
	} else {
		acknowledged = r.callUntilPrimaryCrash(primary, trial.callStep)
		hasCrashed[0] = primary.isCrashed.Load()
	}
	if trial.isStandbyCrash {
		standby.crash(machine.Step{})
	}
	r.crashPrimary(primary)

	hasCrashed[1] = r.promoteStandby(standby, trial.promotionStep)
	f.resumeClients()
	recovered := f.requireAtomic(r.expected, acknowledged)
	// The promotion must have been durable.
	require.NoError(t, p.Primary.Image.ShutDown())
	p.StopPrimary()
	p.Primary.Reboot()
	primary = r.newInjector(p.Primary)
	require.NoError(t, p.StartPrimary())

	hasCrashed[2] = r.catchUp(trial.catchUpStep)
	r.crashPrimary(primary)
	r.swapDisks()
	require.NoError(t, p.Promote())
	f.resumeClients()
	if request := f.call.request; request.StageID != 0 && f.queryReplyTable(*request).Status == protocol.StatusLate {
		f.call.request = f.client.Number(r.scenario.makeRequest(f), 0) // the parts were on the first primary
	}
	f.requireExactlyOnce(r.expected, recovered)
	requireOrphansFreed(t, p.Primary, f)

	p.StopPrimary()
	for phase, index := range [...]int{map[bool]int{true: 1}[trial.isStandbyCrash], 2, 3} {
		if hasCrashed[phase] {
			r.crashCount[index].Add(1)
		}
	}
	isPassed = true
	return hasCrashed
}

// startPair returns with the standby in sync, and the scenario's request prepared.
func (r *failoverRunner) startPair() (primary, standby *injector) {
	t, p := r.t, r.pair
	for _, m := range []*machine.Machine{p.Primary, p.Standby} {
		m.Options.LogSize = 2 * cmp.Or(r.scenario.logSize, largeLogSize)
		m.Options.MaxAliasChanges = pick(r.random, 0, 4) // the second puts them into the index
	}
	p.Primary.Initialize()
	p.EraseStandby()
	r.fixture = newFixture(t, p.Primary, r.scenario, "fixture")
	require.NoError(t, p.Primary.Sync())
	primary, standby = r.newInjector(p.Primary), r.newInjector(p.Standby)
	require.NoError(t, p.StartPrimary())
	require.NoError(t, p.OpenStandby())
	p.Follow()
	p.WaitForSync(t.Failed)
	r.labelStandby()
	r.fixture.connect()
	return primary, standby
}

// labelStandby gives each of the standby's files the label of its original.
func (r *failoverRunner) labelStandby() {
	r.idleLabels = map[uint64]string{}
	r.fixture.walkTree(func(name string, status *unix.Statx_t) {
		var copied unix.Stat_t
		require.NoError(r.t, unix.Lstat(r.pair.Standby.GetPath(r.fixture.directory+"/"+name), &copied))
		r.idleLabels[copied.Ino] = r.fixture.labels[status.Ino]
	})
}

func (r *failoverRunner) flushLog() {
	r.fixture.observer.MustCall(newLockRequest(r.fixture.observerFile, protocol.OpLock, protocol.WriteLock))
}

// callUntilPrimaryCrash returns the state in which the call was acknowledged, or nil.
func (r *failoverRunner) callUntilPrimaryCrash(primary *injector, step int) *state {
	f := r.fixture
	armInjector(primary, step)
	reply, err := f.client.Send(*f.call.request)
	if primary.trigger.Store(nil); err != nil {
		require.True(r.t, primary.isCrashed.Load(), "the call failed without a crash: %v", err)
		return nil
	}
	f.call.reply = reply
	acknowledged := f.describeState()
	if r.random.IntN(2) == 0 {
		r.flushLog() // the standby gets the outcome
	}
	return &acknowledged
}

// callUntilStandbyCrash makes the standby receive and apply the call, and checkpoint. After
// its crash the primary goes on alone, but only what was acknowledged by then has to survive.
func (r *failoverRunner) callUntilStandbyCrash(standby *injector, step int) (acknowledged *state) {
	f, p, isAtStep := r.fixture, r.pair, triggerAt(step)
	standby.setTrigger(func(next machine.Step) bool {
		if !isAtStep(next) {
			return false
		}
		standby.crash(next)
		p.DropStandby()
		return true
	})
	reply, err := f.client.Send(*f.call.request)
	require.NoError(r.t, err)
	if !standby.isCrashed.Load() {
		f.call.reply, acknowledged = reply, new(f.describeState())
	}
	actions := []func() error{p.Replica.Settle, p.Replica.Checkpoint, func() error { r.flushLog(); return nil }, p.Replica.Settle, p.Replica.Checkpoint}
	for _, action := range actions[pick(r.random, 0, 2):] { // the first checkpoint may have the intent without its outcome
		if err := action(); !standby.isCrashed.Load() {
			require.NoError(r.t, err)
		}
	}
	standby.trigger.Store(nil)
	f.client.ForgetWitness()
	f.observer.ForgetWitness()
	return acknowledged
}

// promoteStandby reports whether the recovery or the promotion has crashed, before it was repeated.
func (r *failoverRunner) promoteStandby(standby *injector, step int) (hasCrashed bool) {
	p := r.pair
	var err error
	if standby.isCrashed.Load() || r.random.IntN(3) == 0 { // both replicas fail
		r.crashStandby(standby)
		r.swapDisks()
		standby = armInjector(r.newInjector(p.Primary), step)
		err = p.StartPrimary()
	} else {
		standby.mu.Lock()
		r.swapDisks()
		standby.machine = p.Primary
		standby.mu.Unlock()
		armInjector(standby, step)
		err = p.Promote()
	}
	if standby.trigger.Store(nil); standby.isCrashed.Load() {
		r.crashPrimary(standby)
		hasCrashed, err = true, p.StartPrimary()
	}
	require.NoError(r.t, err)
	p.Primary.InterceptSteps(nil)
	return hasCrashed
}

// catchUp leaves the standby in sync, and reports whether it has crashed on the way.
func (r *failoverRunner) catchUp(step int) (hasCrashed bool) {
	t, p := r.t, r.pair
	if r.random.IntN(4) == 0 {
		p.EraseStandby()
	}
	standby := r.newInjector(p.Standby)
	require.NoError(t, p.OpenStandby())
	armInjector(standby, step)
	p.Follow()
	p.WaitForSync(standby.isCrashed.Load)
	if standby.trigger.Store(nil); standby.isCrashed.Load() {
		hasCrashed = true
		r.crashStandby(standby)
		p.DropStandby()
		standby = r.newInjector(p.Standby)
		require.NoError(t, p.OpenStandby())
		p.Follow()
		p.WaitForSync(t.Failed)
	}
	requireIdenticalReplicas(t, p)
	r.labelStandby()
	if r.random.IntN(2) == 0 { // the copy must have been durable
		r.crashStandby(standby)
		require.NoError(t, p.OpenStandby())
	}
	p.Standby.InterceptSteps(nil)
	return hasCrashed
}

// requireIdenticalReplicas requires that no call is running.
func requireIdenticalReplicas(t *testing.T, p *pair) {
	report, err := p.Verify()
	require.NoError(t, err)
	require.Empty(t, report.Differences)
	require.Equal(t, workload.DescribeTree(t, p.Primary.Options.ExportDirectory), workload.DescribeTree(t, p.Standby.Options.ExportDirectory), "the replicas differ")
}
