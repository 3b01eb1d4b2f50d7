package fault_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

var (
	hotMountCount    = flag.Int("hot-mounts", 20, "the number of mounts in TestHotFilesWithSilentClients")
	hotPhaseDuration = flag.Duration("hot-phase", 8*time.Second, "how long that test runs without faults, and then with them; less than the session lease")
	maxLatencyRatio  = flag.Float64("max-p99-ratio", 0, "if positive, the factor by which those faults may raise the p99 of calls on other files; for an idle machine")
)

// A fifth of the mounts that share a program, a mapped file, a log and a lock are
// paused, cut off or killed. The others get no wrong answer, and no error on other files.
func TestHotFilesWithSilentClients(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Clients: *hotMountCount, Proxy: true})
	healthyCount, lastClient := *hotMountCount*4/5, *hotMountCount-1
	load := workload.StartHotFileLoad(t, getMountPaths(cluster, *hotMountCount), healthyCount)
	load.RunPhase(workload.PhaseNormal, *hotPhaseDuration)

	load.RunPhase(workload.PhaseFault, 0)
	var repairs []func()
	for client := healthyCount; client < lastClient; client++ {
		repairs = append(repairs, silenceHotFileClient(t, cluster, load, client))
	}
	load.RunPhase(workload.PhaseFault, *hotPhaseDuration/2)
	repairs = append(repairs, pauseHotLockHolder(t, cluster, lastClient))
	load.RunPhase(workload.PhaseFault, *hotPhaseDuration/2)

	load.RunPhase(workload.PhaseTransition, 0)
	for _, repair := range repairs {
		repair()
	}
	latencies := load.Finish(t)
	normal, disturbed := latencies[workload.PhaseNormal], latencies[workload.PhaseFault]
	normalP99, disturbedP99 := normal[len(normal)*99/100], disturbed[len(disturbed)*99/100]
	ratio := float64(disturbedP99) / float64(normalP99)
	t.Logf("p99 on other files: %v of %d calls without faults, %v of %d with them; ratio %.2f", normalP99, len(normal), disturbedP99, len(disturbed), ratio)
	if *maxLatencyRatio > 0 {
		require.LessOrEqual(t, ratio, *maxLatencyRatio)
	}
}

func silenceHotFileClient(t *testing.T, cluster *testcluster.Cluster, load *workload.HotFileLoad, client int) (repair func()) {
	node := fmt.Sprint("client", client)
	switch client % 3 {
	case 0:
		cluster.PauseNode(node)
		return func() { cluster.ResumeNode(node) }
	case 1:
		cluster.GetProxy(client, 0).SetBlocked(true, true)
		return func() { cluster.GetProxy(client, 0).SetBlocked(false, false) }
	default:
		cluster.KillNode(node)
		load.KillClient(t, client)
		return func() { cluster.StartNode(node) }
	}
}

// pauseHotLockHolder pauses a client that holds the lock, unless the lock stays with a client that is silent already.
func pauseHotLockHolder(t *testing.T, cluster *testcluster.Cluster, client int) (repair func()) {
	node := fmt.Sprint("client", client)
	lock := workload.MustGet(os.Open(filepath.Join(cluster.GetMountPath(client, 0), workload.HotLockName)))
	for start := time.Now(); time.Since(start) < time.Second; time.Sleep(10 * time.Millisecond) {
		err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			break
		}
	}
	cluster.PauseNode(node)
	return func() {
		cluster.ResumeNode(node)
		require.NoError(t, lock.Close())
	}
}
