package fault_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// The test keeps descriptors on a paused mount, so it does not run in parallel.
func TestUndeliveredRefreshOutlivesItsServer(t *testing.T) {
	mirrored := testcluster.Options{Servers: 3, Replicas: 2}
	for _, fault := range []struct {
		name    string
		options testcluster.Options
		inject  func(*testing.T, *testcluster.Cluster)
	}{
		{"power loss", testcluster.Options{Disk: "image"}, func(_ *testing.T, cluster *testcluster.Cluster) {
			cluster.CutPower(server)
			cluster.StartNode(server)
		}},
		{"kill and stop", testcluster.Options{}, func(_ *testing.T, cluster *testcluster.Cluster) {
			cluster.KillNode(server)
			cluster.StartNode(server)
			cluster.StopNode(server)
			cluster.StartNode(server)
		}},
		{"failover", mirrored, func(_ *testing.T, cluster *testcluster.Cluster) {
			cluster.KillNode(fmt.Sprint("server", cluster.GetPrimary(0)))
		}},
		{"switch", mirrored, func(t *testing.T, cluster *testcluster.Cluster) { require.NoError(t, cluster.SwitchPrimary(0)) }},
	} {
		t.Run(fault.name, func(t *testing.T) {
			fault.options.Proxy = true
			cluster, primary := testcluster.Start(t, fault.options), 0
			if fault.options.Replicas == 2 {
				cluster.WaitForSync()
				primary = cluster.GetPrimary(0)
			}
			writers, readers := openSharedLogs(t, cluster)
			proxy := cluster.GetProxy(1, primary)
			cluster.PauseNode("client1")
			proxy.SetBlocked(true, true)
			for index, writer := range writers {
				if index < len(writers)/2 {
					workload.MustGet(writer.WriteString("x"))
				} else { // a deferred change, which a power loss can roll back
					require.NoError(t, writer.Truncate(1))
				}
			}
			proxy.ResetConnections() // It discards the recalls.
			proxy.SetBlocked(false, false)
			fault.inject(t, cluster)
			require.NoError(t, writers[0].Sync())
			checkSizesAfterResume(t, cluster, 1, func() error {
				_, err := unix.Pread(readers[0], make([]byte, 1), 0)
				return err
			}, readers, 1)
		})
	}
}

func TestUndeliveredMoveOutlivesItsServer(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Proxy: true, Delay: 20 * time.Millisecond})
	first, second := cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0)
	require.NoError(t, os.Mkdir(first+"/old", 0o755))
	command := exec.Command("sleep", "1000")
	command.Dir = second + "/old"
	require.NoError(t, command.Start())
	defer func() { require.ErrorAs(t, errors.Join(command.Process.Kill(), command.Wait()), new(*exec.ExitError)) }()

	proxy := cluster.GetProxy(1, 0)
	cluster.PauseNode("client1")
	proxy.SetBlocked(true, true)
	require.NoError(t, unix.Rename(first+"/old", first+"/new"))
	cluster.KillNode(server)
	proxy.ResetConnections() // It discards the recall.
	proxy.SetBlocked(false, false)
	cluster.StartNode(server)
	start := time.Now()
	cluster.ResumeNode("client1")
	workload.MustGet(os.Stat(second))
	if time.Since(start) < overdueDelay {
		require.Equal(t, second+"/new", workload.MustGet(os.Readlink(fmt.Sprintf("/proc/%d/cwd", command.Process.Pid))))
	}
}
