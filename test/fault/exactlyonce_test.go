package fault_test

import (
	"flag"
	"fmt"
	"testing"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

var (
	killCount      = flag.Int("kills", 200, "how often TestServerKills kills the server")
	cutCount       = flag.Int("cuts", 200, "how often TestConnectionCuts cuts connections")
	powerLossCount = flag.Int("power-losses", 24, "power losses on each cluster")
	clusterCount   = flag.Int("power-loss-clusters", 1, "clusters for each file system in TestPowerLoss")
)

var fileSystems = []string{"ext4", "xfs"}

// runFaults calls injectFault faultCount times at random moments under load,
// and requires that every call succeeded and took effect exactly once.
func runFaults(t *testing.T, options testcluster.Options, faultCount int, injectFault func(*testcluster.Cluster)) {
	t.Parallel()
	options.Servers, options.Clients = 1, mountCount
	cluster := workload.StartCluster(t, options)
	load := workload.StartLoad(t, getMountPaths(cluster, mountCount))
	for index := range faultCount {
		waitForNextFault(t, cluster, index)
		injectFault(cluster)
		load.RequireRunning(t)
	}
	load.Stop(t)
	injectFault(cluster) // The last acknowledged calls must survive one too.
	load.Verify(t, cluster.GetExportPath(0))
	requireNoOrphans(t, cluster)
}

func TestServerKills(t *testing.T) {
	runFaults(t, testcluster.Options{}, *killCount, restartServer)
}

func TestConnectionCuts(t *testing.T) {
	runFaults(t, testcluster.Options{Proxy: true}, *cutCount, cutConnections)
}

func TestPowerLoss(t *testing.T) {
	t.Parallel()
	for index := range *clusterCount {
		for _, fileSystem := range fileSystems {
			t.Run(fmt.Sprint(fileSystem, "-", index), func(t *testing.T) {
				options := testcluster.Options{Disk: "image", FileSystem: fileSystem, WriteCache: true}
				runFaults(t, options, *powerLossCount, cutServerPower)
			})
		}
	}
}
