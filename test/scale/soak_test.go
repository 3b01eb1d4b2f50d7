package scale_test

import (
	"cmp"
	"context"
	"flag"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loadgen"
)

var soakDuration = flag.Duration("soak", 0, "duration of TestSoak; by default 3 s, or 2 minutes at full size")

// TestSoak checks that the server's memory, descriptors and state on disk stop
// growing: the second half's peak may exceed the first half's by a quarter,
// plus an allowance for the noise of a short run.
func TestSoak(t *testing.T) {
	const sampleCount = 30
	tree := newWorkingSet()
	h := startHarness(t, tree)
	fleet := h.connectFleet(tree, getClientCount(), nil)
	start, interval := time.Now(), cmp.Or(*soakDuration, selectSize(3*time.Second, 2*time.Minute))/sampleCount
	background := h.startLoad(interval, func(ctx context.Context, timeline *loadgen.Timeline) error {
		return fleet.RunOpenLoop(ctx, loadgen.BuildMix, getBackgroundRate(), timeline)
	})
	var memorySizes, descriptorCounts, stateSizes []int
	for range sampleCount {
		time.Sleep(interval)
		current, stateSize := h.readUsage(), h.readStateSize()
		memorySizes, descriptorCounts, stateSizes = append(memorySizes, current.memory), append(descriptorCounts, current.descriptorCount), append(stateSizes, stateSize)
		t.Logf("%v: %v, %d KiB of state; %v", time.Since(start).Round(time.Second), current, stateSize>>10, background.Summarize(time.Now().Add(-interval), time.Now()))
	}
	background.stopLoad()
	require.NoError(t, fleet.Verify())
	t.Log("whole run:", background.Summarize(start, time.Now().Add(interval)))

	requireBounded := func(name string, samples []int, allowance int) {
		require.LessOrEqual(t, slices.Max(samples[sampleCount/2:]), slices.Max(samples[:sampleCount/2])*5/4+allowance, "%s grew: %v", name, samples)
	}
	requireBounded("resident memory", memorySizes, 32<<20)
	requireBounded("descriptor count", descriptorCounts, 256)
	requireBounded("state directory size", stateSizes, 1<<20)
}

// readStateSize returns the bytes allocated to the log, the checkpoints and the orphans.
func (h *harness) readStateSize() (size int) {
	require.NoError(h.t, filepath.WalkDir(h.GetStatePath(0), func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if info, err := entry.Info(); err == nil { // An orphan may be freed at any time.
			size += int(info.Sys().(*syscall.Stat_t).Blocks) * 512
		}
		return nil
	}))
	return size
}
