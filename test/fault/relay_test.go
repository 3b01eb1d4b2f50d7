package fault_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// One workstation loses its link to the primary under load, and gets it back. No call may fail, be lost or be repeated.
func TestWorkstationReachesPrimaryThroughAnotherServer(t *testing.T) {
	for name, options := range map[string]testcluster.Options{"unmirrored": {CacheServers: 1}, "mirrored": {Replicas: 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options.Clients, options.Proxy, options.Relays = 2, true, true
			cluster, primary := workload.StartCluster(t, options), 0
			exportPath := cluster.GetExportPath(0)
			if options.Replicas == 2 {
				cluster.WaitForSync()
				primary = cluster.GetPrimary(0)
				exportPath = cluster.GetReplicaPath(primary, 0)
			}
			waitForLog := func(text string) {
				workload.WaitUntil(t, time.Minute, text, func() bool { return strings.Contains(cluster.ReadLog("client0"), text) })
			}
			path, load := cluster.GetMountPath(0, 0)+"/probe", workload.StartLoad(t, getMountPaths(cluster, 2))

			cluster.GetProxy(0, primary).SetBlocked(true, true)
			require.NoError(t, os.WriteFile(path, []byte("relayed"), 0o644))
			require.Equal(t, "relayed", workload.ReadFile(cluster.GetMountPath(1, 0)+"/probe"))
			waitForLog("another relays its connections")

			cluster.GetProxy(0, primary).SetBlocked(false, false)
			waitForLog("to leave its relay")
			require.NoError(t, os.Remove(path))
			load.Stop(t)
			load.Verify(t, exportPath)
			require.NotContains(t, cluster.ReadLog("client0"), "timed out")
		})
	}
}
