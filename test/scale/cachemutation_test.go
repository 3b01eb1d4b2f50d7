package scale_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loadgen"
)

var mutationRoundCount = flag.Int("rounds", 8, "measurements of each condition of TestMutationRateWithCaches at full size")

var mutationTimePattern = regexp.MustCompile(`(?m)^nelfs_server_((?:call|log_flush)_duration_seconds_(?:sum|count))\{(?:class="(?:write|mutation)",)?volume="vol0"\} (\S+)$`)

// mutationSample is one measurement. Its times are in µs.
type mutationSample struct {
	rate       float64
	serverTime float64 // of a mutation, from its arrival to its result
	flushTime  float64 // of the log
	cpuCount   float64 // that the server has used
}

// mutationCondition is the load beside the mutations.
type mutationCondition struct {
	name      string
	startLoad func() (stop func())
}

// sampleMutations measures the mutations that fleet is making.
func (h *harness) sampleMutations(fleet *loadgen.Fleet) mutationSample {
	duration := selectSize(50*time.Millisecond, *fullSizeDuration)
	time.Sleep(duration / 4)
	initial := h.ReadMetricSums(0, mutationTimePattern)
	initialCount, _ := fleet.GetCounts()
	start, cpuTime := time.Now(), h.readCPUTime(h.GetPID(serverNode))
	time.Sleep(duration)
	var count int
	h.waitUntil("a mutation has completed", func() bool {
		count, _ = fleet.GetCounts()
		return count > initialCount
	})
	seconds, cpuSeconds := time.Since(start).Seconds(), (h.readCPUTime(h.GetPID(serverNode)) - cpuTime).Seconds()
	final := h.ReadMetricSums(0, mutationTimePattern)
	computeMean := func(name string) float64 {
		sum, count := name+"_duration_seconds_sum", name+"_duration_seconds_count"
		return 1e6 * (final[sum] - initial[sum]) / (final[count] - initial[count])
	}
	return mutationSample{float64(count-initialCount) / seconds, computeMean("call"), computeMean("log_flush"), cpuSeconds / seconds}
}

// newCacheCondition attaches the caches of f for the time of the load only, so that other conditions have no feed.
func (f *cacheFarm) newCacheCondition(name string, mix validationMix, expectsChanges bool) mutationCondition {
	return mutationCondition{name, func() func() {
		f.connectCaches()
		counts, stop := f.startValidations(mix)
		return func() {
			f.waitUntil("a cache has got a change", func() bool { return !expectsChanges || counts.changeCount.Load() > 0 })
			stop()
			f.closeCaches()
		}
	}}
}

// compareConditions measures each condition once in each round, in random order. The disk's and the machine's speed change by
// more than the result within seconds, so each rate is divided by that of the first condition in the same round.
func (h *harness) compareConditions(description string, fleet *loadgen.Fleet, conditions []mutationCondition) {
	mutations := h.startClosedLoop(fleet, loadgen.Mix{}, 1)
	rounds := make([][]mutationSample, selectSize(1, *mutationRoundCount))
	for round := range rounds {
		rounds[round] = make([]mutationSample, len(conditions))
		for _, index := range rand.Perm(len(conditions)) {
			stop := conditions[index].startLoad()
			rounds[round][index] = h.sampleMutations(fleet)
			stop()
		}
	}
	mutations.stopLoad()
	require.NoError(h.t, fleet.Verify())
	for index, condition := range conditions {
		var rates, ratios, serverTimes, flushTimes, cpuCounts []float64
		for _, samples := range rounds {
			sample := samples[index]
			rates, ratios = append(rates, sample.rate), append(ratios, sample.rate/samples[0].rate)
			serverTimes, flushTimes, cpuCounts = append(serverTimes, sample.serverTime), append(flushTimes, sample.flushTime), append(cpuCounts, sample.cpuCount)
		}
		h.t.Logf("%s, %s: %.0f/s, ratio %.2f (%.2f-%.2f); in the server %.0f µs, flush %.0f µs, %.1f CPUs", description, condition.name, computeMedian(rates),
			computeMedian(ratios), slices.Min(ratios), slices.Max(ratios), computeMedian(serverTimes), computeMedian(flushTimes), computeMedian(cpuCounts))
	}
}

func computeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// TestMutationRateWithCaches compares mutations alone, beside caches that only follow the feed, and beside caches that validate
// pacedMix. As a control, the same caches also validate at another primary, which loads only the generator and the machine.
func TestMutationRateWithCaches(t *testing.T) {
	f, control := startCacheFarm(t), startCacheFarm(t)
	conditions := []mutationCondition{
		{"alone", func() func() { return func() {} }},
		control.newCacheCondition("control", pacedMix, false),
		f.newCacheCondition("quiet caches", validationMix{batchSize: 1, interval: 10 * time.Millisecond}, true),
		f.newCacheCondition("busy caches", pacedMix, true),
	}
	for _, callerCount := range []int{1, selectSize(4, 64)} {
		f.compareConditions(fmt.Sprint(callerCount, " callers"), f.connectFleet(loadgen.NewWorkingSet(1), callerCount, nil), conditions)
	}
}
