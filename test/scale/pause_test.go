package scale_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
)

const callsPerClient = 64

// TestPauseStorm stops a saturated server while every client has 64 calls in
// flight. Background traffic keeps arriving, and measures the recovery.
func TestPauseStorm(t *testing.T) {
	for _, scenario := range []struct {
		name   string
		resume func(*harness)
	}{
		{"connections kept", func(h *harness) { h.ResumeNode(serverNode) }},
		{"connections reset", func(h *harness) { h.resetConnections(h.sessionCount); h.ResumeNode(serverNode) }},
		{"server restarted", func(h *harness) { h.KillNode(serverNode); h.StartNode(serverNode) }},
	} {
		t.Run(scenario.name, func(t *testing.T) { runPauseStorm(t, scenario.resume) })
	}
}

func runPauseStorm(t *testing.T, resume func(*harness)) {
	tree := newWorkingSet()
	h := startHarness(t, tree)
	fleet := h.connectFleet(tree, getClientCount(), nil)
	observation := selectSize(1500*time.Millisecond, 5*time.Second)

	start := time.Now()
	background := h.startOpenLoop(fleet, loadgen.BuildMix, getBackgroundRate())
	time.Sleep(observation)
	stormStart := time.Now()
	t.Log("server before the storm:", h.readUsage())

	// The small size needs more mutations, so that some are executing at the pause.
	storm := h.startClosedLoop(fleet, selectSize(loadgen.Mix{Stat: 25, Read: 25}, loadgen.BuildMix), callsPerClient)
	initialCount, _ := fleet.GetCounts()
	h.waitUntil("the server is saturated", func() bool {
		completedCount, inFlightCount := fleet.GetCounts()
		return completedCount-initialCount >= selectSize(2000, 20_000) && inFlightCount >= getClientCount()*callsPerClient
	})
	h.PauseNode(serverNode)
	t.Log("paused", histogram.Round(time.Since(stormStart)), "after the storm began")
	time.Sleep(selectSize(time.Second, 10*time.Second))
	storm.cancel()
	_, inFlightCount := fleet.GetCounts()
	require.GreaterOrEqual(t, inFlightCount, getClientCount()*callsPerClient)
	mutationCount := fleet.CountRunningMutations() // reads pass waiting mutations, so a closed loop collects those

	resumedAt := time.Now()
	resume(h)
	t.Log("serving", histogram.Round(time.Since(resumedAt)), "after the resume")
	clientTime := h.readCPUTime(os.Getpid())
	serverTime := h.readCPUTime(h.GetPID(serverNode))
	storm.stopLoad()
	t.Logf("CPU time from then on: server %v, clients %v", histogram.Round(h.readCPUTime(h.GetPID(serverNode))-serverTime), histogram.Round(h.readCPUTime(os.Getpid())-clientTime))
	t.Logf("%d calls were in flight, %d of them mutations; the storm's last one completed %v after the resume", inFlightCount, mutationCount, histogram.Round(time.Since(resumedAt)))
	time.Sleep(observation)
	end := time.Now()
	background.stopLoad()
	require.NoError(t, fleet.Verify())

	normal := background.Summarize(start, stormStart)
	t.Log("background before the storm:", normal)
	t.Log("storm:", storm.Summarize(stormStart, end))
	t.Log("server after the storm:", h.readUsage())
	t.Log("latency was normal again:", describeRecovery(background.Timeline, normal, resumedAt, end))
}

// describeRecovery finds the first second whose calls have at most twice the normal p50 and p99.
func describeRecovery(timeline *loadgen.Timeline, normal histogram.Summary, resumedAt, end time.Time) string {
	for start := resumedAt; start.Add(time.Second).Before(end); start = start.Add(timelineInterval) {
		if summary := timeline.Summarize(start, start.Add(time.Second)); summary.P50 <= 2*normal.P50 && summary.P99 <= 2*normal.P99 {
			return fmt.Sprintf("%v after the resume (%v)", start.Sub(resumedAt), summary)
		}
	}
	return fmt.Sprintf("not within %v of the resume (last second: %v)", histogram.Round(end.Sub(resumedAt)), timeline.Summarize(end.Add(-time.Second), end))
}
