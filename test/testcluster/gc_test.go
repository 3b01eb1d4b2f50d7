package testcluster

import (
	"os/exec"
	"runtime"
	"runtime/metrics"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func readGCCycleCount() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func TestProxyRunsWhileVforkWaitsForMount(t *testing.T) {
	cluster := Start(t, Options{Clients: 1, Proxy: true})
	cluster.GetProxy(0, 0).SetBlocked(true, true)
	command := exec.Command("true")
	// With SysProcAttr, only the child accesses Dir.
	command.Dir, command.SysProcAttr = cluster.GetMountPath(0, 0), &syscall.SysProcAttr{}
	result := make(chan error, 1)
	go func() { result <- command.Run() }()
	for len(result) == 0 && syscall.ForkLock.TryRLock() {
		syscall.ForkLock.RUnlock()
		time.Sleep(time.Millisecond)
	}
	for range 128 {
		runtime.KeepAlive(make([]byte, 1<<20))
		time.Sleep(time.Millisecond)
	}
	cycleCount := readGCCycleCount()
	cluster.GetProxy(0, 0).SetBlocked(false, false)
	require.NoError(t, <-result)
	require.Eventually(t, func() bool {
		runtime.KeepAlive(make([]byte, 1<<20))
		return readGCCycleCount() > cycleCount
	}, 30*time.Second, 50*time.Millisecond, "garbage collection did not resume after the fork")
}
