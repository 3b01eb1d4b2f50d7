package scale_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/test/testcluster"
)

// TestFaultsDelayOnlyTheirVolumes kills one of four servers and pauses another,
// while each has the background rate. No call may fail, and the other two
// volumes must keep completing calls.
func TestFaultsDelayOnlyTheirVolumes(t *testing.T) {
	names, tree := []string{"killed", "paused", "unaffected", "unaffected"}, newWorkingSet()
	h := startHarnessWith(t, testcluster.Options{Servers: len(names)}, tree)
	var fleets []*loadgen.Fleet
	for server := range names {
		fleets = append(fleets, h.connectFleetTo(server, tree, getClientCount()/len(names), nil))
	}
	var loads []*load
	for _, fleet := range fleets {
		loads = append(loads, h.startOpenLoop(fleet, loadgen.BuildMix, getBackgroundRate()))
	}
	period := selectSize(500*time.Millisecond, 5*time.Second)
	time.Sleep(period / 2) // a warm-up
	start := time.Now()
	time.Sleep(period)

	faultStart := time.Now()
	h.KillNode("server0")
	h.PauseNode("server1")
	for _, fleet := range fleets[2:] {
		initialCount, _ := fleet.GetCounts()
		h.waitUntil("an unaffected volume has made progress", func() bool {
			completedCount, _ := fleet.GetCounts()
			return completedCount > initialCount+20
		})
	}
	time.Sleep(time.Until(faultStart.Add(period)))
	h.StartNode("server0")
	time.Sleep(time.Until(faultStart.Add(2 * period)))
	h.ResumeNode("server1")
	faultEnd := time.Now()
	time.Sleep(period)

	end := time.Now()
	for index, running := range loads {
		running.stopLoad()
		require.NoError(t, fleets[index].Verify())
		before, during, after := running.Summarize(start, faultStart), running.Summarize(faultStart, faultEnd), running.Summarize(faultEnd, end)
		t.Logf("%s: p50 and p99 before %v, %v; during %v, %v; after %v, %v; slowest %v", names[index],
			histogram.Round(before.P50), histogram.Round(before.P99), histogram.Round(during.P50), histogram.Round(during.P99),
			histogram.Round(after.P50), histogram.Round(after.P99), histogram.Round(running.Summarize(start, end).Max))
	}
}
