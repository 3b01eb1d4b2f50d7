package fault_test

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

// The faults in this file are short, so no call may fail because of them.

const (
	mountCount = 3
	server     = "server0"
)

// waitForNextFault returns at a random moment. Before every fourth fault, that
// is while clients reconnect and retransmit after the previous one.
func waitForNextFault(t *testing.T, cluster *testcluster.Cluster, faultIndex int) {
	if faultIndex%4 == 3 {
		time.Sleep(rand.N(20 * time.Millisecond))
		return
	}
	for _, path := range getMountPaths(cluster, mountCount) {
		_, err := os.Stat(path)
		require.NoError(t, err)
	}
	time.Sleep(rand.N(200 * time.Millisecond))
}

func restartServer(cluster *testcluster.Cluster) {
	cluster.KillNode(server)
	cluster.StartNode(server)
}

func cutServerPower(cluster *testcluster.Cluster) {
	cluster.CutPower(server)
	cluster.StartNode(server)
}

// cutConnections withholds replies first, so the server has executed requests
// whose replies never arrive.
func cutConnections(cluster *testcluster.Cluster) {
	for client := range mountCount {
		cluster.GetProxy(client, 0).SetBlocked(false, true)
	}
	for _, client := range rand.Perm(mountCount) {
		time.Sleep(rand.N(20 * time.Millisecond))
		cluster.GetProxy(client, 0).ResetConnections()
		cluster.GetProxy(client, 0).SetBlocked(false, false)
	}
}

// pauseRandomNode stops the server or a mount between any two instructions.
func pauseRandomNode(cluster *testcluster.Cluster) {
	node := []string{server, "client0", "client1"}[rand.N(3)]
	cluster.PauseNode(node)
	time.Sleep(rand.N(300 * time.Millisecond))
	cluster.ResumeNode(node)
}
