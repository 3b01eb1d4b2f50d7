package coordinator

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFormerEtcdIsNotMixedWithTheCurrent(t *testing.T) {
	cluster, servers := newCluster(t)
	setCoordinators := func(names ...string) {
		cluster.clusterMap.Coordinators = names
		for _, s := range servers {
			s.coordinator.Load().Configure(cluster.clusterMap)
		}
	}
	servers[0].setEpoch(1)
	// The first etcd keeps its majority, a and b, while c and d found another.
	servers[2].stop()
	require.NoError(t, os.RemoveAll(servers[2].directory))
	cluster.clusterMap.Coordinators = []string{"c", "d"}
	servers[2].start()
	setCoordinators("c", "d")
	waitForVoters(t, servers[2:]...)
	servers[2].setEpoch(2)

	setCoordinators("a", "c", "d")
	waitForVoters(t, servers[0])
	require.Eventually(t, func() bool { return !hasData(servers[1].directory) }, testTimeout, 50*time.Millisecond)
	servers[2].stop() // Only with a do the coordinators have a majority.
	require.EqualValues(t, 2, servers[0].getEpoch())
}
