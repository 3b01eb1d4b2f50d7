// Package crash stops a server at every step of every mutation, of
// checkpointing and of recovery, on real ext4 and XFS images, and checks what
// recovery makes of it. docs/design/crash-testing.md describes the method.
package crash

import (
	"cmp"
	"flag"
	"hash/fnv"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

var (
	depth = flag.Int("depth", 0, "1: every crash mode at every step; 2: also every step of checkpointing and recovery, in random modes")
	seed  = flag.Uint64("seed", 1, "seed of the sampled crash points and of the torn writes")
)

const (
	// machineCount is the number of images in use at a time.
	machineCount             = 16
	typicalRecoveryStepCount = 24
)

// checkpointSteps are prefixes of step names. The last follows the checkpoint.
var checkpointSteps = []string{"snapshot-taken", "tree-synced", "write checkpoint", "sync checkpoint", "write log"}

// trial is one run of a scenario.
type trial struct {
	// step is an index in reference.steps. The next index is after the reply,
	// and the one beyond that is after another call has flushed the log.
	step int
	mode crashMode
	// checkpointStep, if not negative, makes the call stop at step while the log
	// fills up. The crash then comes at this index in checkpointSteps.
	checkpointStep int
	// recoveryStep, if not negative, is the index of the step at which recovery crashes too.
	recoveryStep int
	recoveryMode crashMode
}

type counters struct {
	trials, checkpointCrashes, recoveryCrashes, intermediateTrees atomic.Int64
}

// runner runs the trials of one scenario on one machine.
type runner struct {
	t        *testing.T
	machine  *machine.Machine
	scenario scenario
	expected reference
	random   *rand.Rand
	counters *counters
}

func newRandom(t *testing.T) *rand.Rand {
	hash := fnv.New64()
	hash.Write([]byte(t.Name()))
	return rand.New(rand.NewPCG(*seed, hash.Sum64()))
}

func TestCrashAtEveryStep(t *testing.T) {
	var total counters
	var group sync.WaitGroup
	machines := make(chan struct{}, machineCount)
	for _, s := range scenarios {
		for _, fileSystem := range machine.FileSystems {
			machines <- struct{}{}
			group.Go(func() {
				defer func() { <-machines }()
				t.Run(fileSystem+"/"+s.name, func(t *testing.T) {
					r := &runner{t: t, machine: machine.New(t, fileSystem), scenario: s, random: newRandom(t), counters: &total}
					r.recordReference()
					r.runTrials()
				})
			})
		}
	}
	group.Wait()
	t.Logf("%d trials; %d crashed in a checkpoint and %d again in recovery; %d left the tree half-applied before recovery",
		total.trials.Load(), total.checkpointCrashes.Load(), total.recoveryCrashes.Load(), total.intermediateTrees.Load())
}

// runTrials crashes at every step. The default run samples the mode, and one
// crash in a checkpoint and in recovery.
func (r *runner) runTrials() {
	pickMode := func() crashMode { return crashModes[r.random.IntN(len(crashModes))] }
	for step := range len(r.expected.steps) + 2 {
		// A call that stops within its flush keeps every other call from logging.
		allowsCheckpoint := step == len(r.expected.steps) || step < len(r.expected.steps) && !strings.HasSuffix(r.expected.steps[step], " log")
		if *depth == 0 {
			sampled := trial{step, pickMode(), -1, -1, pickMode()}
			if allowsCheckpoint && r.random.IntN(3) == 0 {
				sampled.checkpointStep = r.random.IntN(len(checkpointSteps))
			}
			if r.random.IntN(3) == 0 {
				sampled.recoveryStep = r.random.IntN(typicalRecoveryStepCount)
			}
			r.runTrial(sampled)
			continue
		}
		for _, mode := range crashModes {
			r.runTrial(trial{step, mode, -1, -1, ""})
		}
		if *depth == 1 {
			continue
		}
		for checkpointStep := 0; allowsCheckpoint && checkpointStep < len(checkpointSteps); checkpointStep++ {
			r.runTrial(trial{step, pickMode(), checkpointStep, -1, ""})
		}
		for recoveryStep := 0; r.runTrial(trial{step, pickMode(), -1, recoveryStep, pickMode()}); {
			recoveryStep++
		}
	}
}

func (r *runner) startFixture(mode crashMode) (*fixture, *injector) {
	m := r.machine
	m.Options.LogSize = cmp.Or(r.scenario.logSize, 128<<10) // small, so that it fills quickly
	m.Initialize()
	f := newFixture(r.t, m, r.scenario, "fixture")
	require.NoError(r.t, m.Sync())
	injector := newInjector(r.t, m, mode, r.random)
	require.NoError(r.t, m.Start())
	f.connect()
	return f, injector
}

func (r *runner) recordReference() {
	f, injector := r.startFixture(killProcess)
	r.expected.before = f.describeState().portable
	injector.setTrigger(func(step machine.Step) bool {
		r.expected.steps = append(r.expected.steps, step.Name)
		return false
	})
	reply := f.client.Call(f.call.request)
	r.expected.after = f.describeState().portable
	injector.finishCrash()
	r.expected.reply = describeReply(f.call.request, reply)
	require.ErrorIs(r.t, reply.GetError(), r.scenario.err)
	require.NotEmpty(r.t, r.expected.steps, "the call was not logged")
	require.Equal(r.t, r.scenario.err != nil || r.scenario.isInvisible, slices.Equal(r.expected.before, r.expected.after), "the state is unchanged")
	f.allowRemoval()
}

// runTrial returns false if recovery has fewer steps than the trial needs.
func (r *runner) runTrial(trial trial) (hasRecoveryCrashed bool) {
	t, m := r.t, r.machine
	isPassed := false
	defer func() {
		if !isPassed {
			t.Logf("failed in trial %+v with -seed %d; the call's steps are %q", trial, *seed, r.expected.steps)
		}
	}()
	r.counters.trials.Add(1)
	f, injector := r.startFixture(trial.mode)
	acknowledged := r.callUntilCrash(f, injector, trial)
	injector.finishCrash()
	if f.isTreeIntermediate(r.expected) {
		r.counters.intermediateTrees.Add(1)
	}
	if trial.recoveryStep >= 0 {
		injector = newInjector(t, m, trial.recoveryMode, r.random)
		injector.setTrigger(triggerAt(trial.recoveryStep))
		err := m.Start()
		if hasRecoveryCrashed = injector.isCrashed.Load(); hasRecoveryCrashed {
			r.counters.recoveryCrashes.Add(1)
		} else {
			require.NoError(t, err)
		}
		injector.finishCrash()
	}

	require.NoError(t, m.Start())
	f.resumeClients()
	recovered := f.requireAtomic(r.expected, acknowledged)
	m.CutPower()
	require.NoError(t, m.Start())
	f.resumeClients()
	f.requireExactlyOnce(r.expected, recovered)
	requireOrphansFreed(t, m, f)
	f.allowRemoval()
	isPassed = true
	return hasRecoveryCrashed
}

// callUntilCrash returns the state in which the call was acknowledged, or nil.
func (r *runner) callUntilCrash(f *fixture, injector *injector, trial trial) *state {
	isAtStep := triggerAt(trial.step)
	injector.setTrigger(func(step machine.Step) bool {
		if trial.step >= len(r.expected.steps) || !isAtStep(step) {
			return false
		}
		r.fillLog(f, injector, trial)
		return true
	})
	reply, err := f.client.Send(*f.call.request)
	if trial.step < len(r.expected.steps) {
		require.Error(r.t, err, "the server replied after its crash")
		require.True(r.t, injector.isCrashed.Load(), "the call did not reach the step: %v", err)
		return nil
	}
	require.NoError(r.t, err)
	f.call.reply = reply
	acknowledged := f.describeState()
	if trial.step > len(r.expected.steps) {
		f.observer.MustCall(newLockRequest(f.observerFile, protocol.OpLock, protocol.WriteLock))
	}
	r.fillLog(f, injector, trial)
	return &acknowledged
}

// fillLog logs lock records, which sync nothing in the tree, until a
// checkpoint starts and reaches the trial's step.
func (r *runner) fillLog(f *fixture, injector *injector, trial trial) {
	if trial.checkpointStep < 0 {
		return
	}
	var passedCount atomic.Int64
	injector.setTrigger(func(step machine.Step) bool {
		index := passedCount.Load()
		return index < int64(len(checkpointSteps)) && strings.HasPrefix(step.Name, checkpointSteps[index]) && passedCount.Add(1) == int64(trial.checkpointStep+1)
	})
	for err := error(nil); err == nil; {
		_, err = f.observer.Send(*f.observer.Number(newLockRequest(f.observerFile, protocol.OpLock, protocol.WriteLock), 0))
	}
	assert.True(r.t, injector.isCrashed.Load(), "no checkpoint reached the step")
	r.counters.checkpointCrashes.Add(1)
}
