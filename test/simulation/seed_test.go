package simulation

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/history"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "the first seed")
	seedCount    = flag.Uint64("seeds", 64, "the number of consecutive seeds")
	tracePath    = flag.String("trace-file", "", "write the trace of the first seed to this file")
	runDirectory = flag.String("run-directory", "", "for TestOneRun: an empty directory on tmpfs that receives the tree and the result")
)

const (
	resultName = "result.json"
	// processTimeout ends a run that spins, or blocks where synctest cannot see it.
	processTimeout = 5 * time.Minute
)

type result struct {
	Trace   string
	Counts  map[string]int
	Failure string `json:"-"`
}

func makeRunDirectory() (string, error) { return os.MkdirTemp("/dev/shm", "nelfs-simulation-") }

// TestOneRun simulates one seed in this process. The other tests start it in a
// deterministic binary. By itself it uses the real scheduler, which suits -race.
func TestOneRun(t *testing.T) {
	require.Zero(t, os.Geteuid(), "the server needs root")
	directory := *runDirectory
	if directory == "" {
		require.False(t, isSeedMirrored(*firstSeed), "a mirrored run needs the patched runtime; use an odd -seed, or TestSeeds")
		var err error
		directory, err = makeRunDirectory()
		require.NoError(t, err)
		defer os.RemoveAll(directory)
	}
	cryptotest.SetGlobalRandom(t, *firstSeed) // nonces and seals are varints, so they decide the sizes of frames
	var s *simulation
	synctest.Test(t, func(t *testing.T) { s = runSimulation(t, *firstSeed, directory) })
	encoded, err := json.Marshal(result{Trace: s.trace.String(), Counts: s.counts})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, resultName), encoded, 0o600))
	for _, violation := range s.violations[:min(len(s.violations), 5)] {
		t.Error(violation)
	}
	for _, violation := range history.Check(s.records, 0).Violations {
		t.Error(violation)
	}
}

// runSeed gives each seed a process, so that it starts from the same runtime
// state, and a panic or a leaked goroutine is attributed to it.
func runSeed(ctx context.Context, simulator string, seed uint64) (r result) {
	directory, err := makeRunDirectory()
	if err != nil {
		return result{Failure: err.Error()}
	}
	defer os.Remove(directory)
	// A file system of its own gives every run the same inode numbers.
	if err := unix.Mount("tmpfs", directory, "tmpfs", 0, ""); err != nil {
		return result{Failure: fmt.Sprintf("mount tmpfs on %s, which needs root: %v", directory, err)}
	}
	defer func() { _ = unix.Unmount(directory, unix.MNT_DETACH) }()
	ctx, cancel := context.WithTimeout(ctx, processTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, simulator, "-test.run=^TestOneRun$", fmt.Sprint("-seed=", seed), "-run-directory="+directory)
	command.Env = deterministicEnvironment
	output, err := command.CombinedOutput()
	encoded, readErr := os.ReadFile(filepath.Join(directory, resultName))
	err = cmp.Or(err, readErr, json.Unmarshal(encoded, &r))
	if err != nil {
		r.Failure = fmt.Sprintf("seed %d: %v\n%.6000s", seed, err, output)
	}
	return r
}

// runSeeds runs count seeds in parallel, and passes each result to visit, one
// at a time, until that returns false.
func runSeeds(t *testing.T, simulator string, count uint64, visit func(seed uint64, r result) bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mu sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count && ctx.Err() == nil; seed++ {
		group.Go(func() error {
			r := runSeed(ctx, simulator, seed)
			mu.Lock()
			defer mu.Unlock()
			if ctx.Err() == nil && !visit(seed, r) {
				cancel()
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

// TestSeeds checks the promises under each seed.
func TestSeeds(t *testing.T) {
	totals := map[string]int{}
	runSeeds(t, buildSimulator(t), *seedCount, func(seed uint64, r result) bool {
		if r.Failure != "" {
			totals["failed seeds"]++
			t.Errorf("%s\nreproduce it with: go test ./test/simulation -run TestSeeds -seeds 1 -seed %d -trace-file /tmp/trace", r.Failure, seed)
		}
		if seed == *firstSeed && *tracePath != "" {
			require.NoError(t, os.WriteFile(*tracePath, []byte(r.Trace), 0o600))
		}
		for name, count := range r.Counts {
			totals[name] += count
		}
		return true
	})
	for _, name := range slices.Sorted(maps.Keys(totals)) {
		t.Logf("%10d %s", totals[name], name)
	}
}

// TestSeedDeterminesTrace compares two runs of each seed: every frame, disk
// access, fault and result, with its time in nanoseconds.
func TestSeedDeterminesTrace(t *testing.T) {
	simulator, traces := buildSimulator(t), map[uint64]string{}
	count := max(*seedCount/4, 2)
	runSeeds(t, simulator, count, func(seed uint64, r result) bool {
		traces[seed] = r.Trace
		return true
	})
	require.NotEqual(t, traces[*firstSeed], traces[*firstSeed+1], "two seeds have one trace")
	runSeeds(t, simulator, count, func(seed uint64, r result) bool {
		first, second := strings.Split(traces[seed], "\n"), strings.Split(r.Trace, "\n")
		for index := range min(len(first), len(second)) {
			if first[index] != second[index] || r.Trace == "" {
				t.Errorf("seed %d: line %d differs or is missing:\n%s\n%s\n%s", seed, index+1, first[index], second[index], r.Failure)
				break
			}
		}
		return true
	})
}
