package crash

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/crash/machine"
)

var crashCount = flag.Int("crashes", 25, "crashes in each run of TestCrashesDuringRandomSequences")

// Workers run random, dependent mutations through the product's client, each
// in its own directory, and repeat them on a server that never crashes. The
// crashing server commits its journal and writes pages back at random steps, so
// a power loss takes an arbitrary suffix of the changes, of which many were
// acknowledged. No worker may notice: results and trees must stay equal, and
// file IDs and mtimes stable.
func TestCrashesDuringRandomSequences(t *testing.T) {
	hasFailed := t.Failed // a failure of one run ends the others
	for _, fileSystem := range machine.FileSystems {
		for _, profile := range workerProfiles {
			t.Run(fileSystem+"/"+profile.name, func(t *testing.T) {
				t.Parallel()
				runSequences(t, fileSystem, profile, hasFailed)
			})
		}
	}
}

func runSequences(t *testing.T, fileSystem string, profile workerProfile, hasFailed func() bool) {
	random := newRandom(t)
	m, mirror := machine.New(t, fileSystem), machine.New(t, fileSystem)
	m.Options.LogSize, mirror.Options.LogSize = 2<<20, 8<<20
	m.Initialize()
	mirror.Initialize()
	require.NoError(t, mirror.Start())

	var (
		isDone    atomic.Bool
		callCount atomic.Int64
		inodes    sync.Map
		group     sync.WaitGroup
	)
	for index := range profile.workerCount {
		w := newWorker(t, m, mirror, fmt.Sprint("worker", index), rand.New(rand.NewPCG(random.Uint64(), 0)), &inodes, profile.generate)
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

	recoveryCrashCount := 0
	for range *crashCount {
		if hasFailed() {
			break
		}
		m.Options.KeepsIdleMarks = false
		m.Options.FlushDelay, m.Options.SyncInterval = pick(random, time.Hour, time.Millisecond), pick(random, time.Hour, time.Hour, 20*time.Millisecond)
		injector := newInjector(t, m, pick(random, crashModes...), random)
		injector.setTrigger(injector.makeRandomTrigger(random.IntN(pick(random, 60, 300, 2000))))
		if err := startWithOccupiedInodes(t, m, random.IntN(3)); err != nil {
			require.True(t, injector.isCrashed.Load(), "recovery failed: %v", err)
			recoveryCrashCount++
		}
		require.True(t, injector.waitForCrash(func() bool { return true }), "the workers make no progress")
		injector.finishCrash()
	}
	require.NoError(t, m.Start())
	if hasFailed() {
		return
	}
	t.Logf("%d calls and %d crashes, of which %d in recovery; -seed %d", callCount.Load(), *crashCount, recoveryCrashCount, *seed)
}

// startWithOccupiedInodes takes free inodes during recovery, so that the files
// which it creates again get other numbers, and later files get their old ones.
func startWithOccupiedInodes(t *testing.T, m *machine.Machine, count int) error {
	for range count {
		occupant, err := os.OpenFile(m.GetPath("worker0"), unix.O_TMPFILE|os.O_RDWR, 0o600)
		require.NoError(t, err)
		defer occupant.Close()
	}
	return m.Start()
}

// waitForCrash returns false after two minutes without progress, which is a step at
// which isServing returns true. The time for all steps depends on the machine's load.
func (i *injector) waitForCrash(isServing func() bool) bool {
	for lastProgress, lastCount := time.Now(), i.stepCount.Load(); !i.isCrashed.Load() && !i.t.Failed(); time.Sleep(time.Millisecond) {
		count := i.stepCount.Load()
		if isServing() && count != lastCount {
			lastProgress = time.Now()
		}
		if lastCount = count; time.Since(lastProgress) >= 2*time.Minute {
			return false
		}
	}
	return true
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// makeRandomTrigger fires at the step with the given index. Before that, it
// makes some of the unsynced changes durable, as the kernel may at any time.
func (i *injector) makeRandomTrigger(index int) trigger {
	isAtIndex, interval := triggerAt(index), pick(i.random, 10, 100, 1000)
	return func(step machine.Step) bool {
		i.mu.Lock()
		defer i.mu.Unlock()
		switch choice := i.random.IntN(2 * interval); {
		case i.isCrashed.Load():
		case choice == 0:
			assert.NoError(i.t, i.commitJournal())
		case choice == 1:
			assert.NoError(i.t, i.writeRandomPages())
		}
		return isAtIndex(step)
	}
}
