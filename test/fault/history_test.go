package fault_test

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

var historyDuration = flag.Duration("history-duration", 20*time.Second, "how long the TestHistory tests record")

type recordingStarter func(t *testing.T, mountPaths []string, groupCount int) *workload.Recording

// recordAndCheck requires a linearizable history in which no call timed out.
// It calls disturb repeatedly while it records.
func recordAndCheck(t *testing.T, options testcluster.Options, startRecording recordingStarter, disturb func(cluster *testcluster.Cluster, index int)) {
	const groupCount = 6
	t.Parallel()
	options.Clients = mountCount
	cluster := workload.StartCluster(t, options)
	if options.UsesCaches {
		cluster.RequireHitRate(minHitRate)
	}
	recording := startRecording(t, getMountPaths(cluster, mountCount), groupCount)
	for index, start := 0, time.Now(); time.Since(start) < *historyDuration; index++ {
		disturb(cluster, index)
	}
	workload.StopProcesses(t, recording.Processes)
	report := recording.Verify(t)
	require.Zero(t, report.UnknownOutcomes)
	require.Positive(t, report.Denials)
	requireNoOrphans(t, cluster)
}

// Without faults, calls race most often. Stale results (P3) and successes after
// a revocation (P4) show here first.
func TestHistoryWithoutFaults(t *testing.T) {
	recordAndCheck(t, testcluster.Options{}, addStableTimes(workload.StartRecording), func(*testcluster.Cluster, int) { time.Sleep(time.Second) })
}

// addStableTimes is for a history without a recovery or failover.
func addStableTimes(startRecording recordingStarter) recordingStarter {
	return func(t *testing.T, mountPaths []string, groupCount int) *workload.Recording {
		recording := startRecording(t, mountPaths, groupCount)
		recording.HasStableTimes = true
		return recording
	}
}

func TestHistoryUnderMixedFaults(t *testing.T) { checkMixedFaults(t, workload.StartRecording) }

func TestHistoryWithLibrary(t *testing.T) { checkMixedFaults(t, workload.StartLibraryRecording) }

func checkMixedFaults(t *testing.T, startRecording recordingStarter) {
	faults := []func(*testcluster.Cluster){restartServer, cutServerPower, cutConnections, pauseRandomNode}
	recordAndCheck(t, testcluster.Options{Disk: "image", Proxy: true}, startRecording, func(cluster *testcluster.Cluster, index int) {
		waitForNextFault(t, cluster, index)
		faults[rand.N(len(faults))](cluster)
	})
}
