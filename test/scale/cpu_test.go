package scale_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

func init() { testcluster.KeepAutomaticGC() }

var (
	serverCPUCount  = flag.Int("server-cpus", 0, "give the server this many CPUs, and the clients the rest; 0 shares all")
	competitorCount = flag.Int("server-competitors", 0, "busy processes that share the server's CPUs")
)

// startCluster applies -server-cpus and -server-competitors. The cluster's
// launcher passes its affinity on to every run of a server.
func startCluster(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	if *serverCPUCount == 0 {
		return testcluster.Start(t, options)
	}
	testcluster.GetBinaryPath(t) // builds on all CPUs
	var allCPUs, serverCPUs unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allCPUs))
	require.Less(t, *serverCPUCount, allCPUs.Count(), "-server-cpus leaves no CPU for the clients")
	clientCPUs := allCPUs
	for cpu := 0; serverCPUs.Count() < *serverCPUCount; cpu++ {
		if allCPUs.IsSet(cpu) {
			serverCPUs.Set(cpu)
			clientCPUs.Clear(cpu)
		}
	}
	t.Cleanup(func() { setAffinity(t, os.Getpid(), &allCPUs) })
	setAffinity(t, os.Getpid(), &serverCPUs)
	defer setAffinity(t, os.Getpid(), &clientCPUs)
	for range *competitorCount {
		competitor := exec.CommandContext(t.Context(), "sh", "-c", "while :; do :; done")
		competitor.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // the scheduler may share by session
		require.NoError(t, testcluster.StartChild(t, competitor))
		t.Cleanup(func() { _ = competitor.Wait() })
	}
	return testcluster.Start(t, options)
}

func setAffinity(t *testing.T, pid int, cpus *unix.CPUSet) {
	threads, err := os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))
	require.NoError(t, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, cpus) // the thread may have exited
	}
	runtime.SetDefaultGOMAXPROCS()
}
