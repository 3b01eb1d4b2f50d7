package cluster_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/test/testcluster"
)

func TestStaleReplicaIsNotForcedWhileTheOtherRecovers(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: 1})
	directory := cluster.GetMountPath(0, 0)
	cluster.KillNode("server1")
	writeFile(t, directory+"/late", "late")
	cluster.KillNode("server0")
	// The server reads this file first, so the FIFO stands for a long recovery.
	fifo := cluster.GetReplicaStatePath(0, 0) + "/volume"
	require.NoError(t, os.Rename(fifo, fifo+".saved"))
	require.NoError(t, syscall.Mkfifo(fifo, 0o600))
	cluster.StartNode("server1")
	cluster.StartNode("server0")
	waitForStatus(t, cluster, 1, 0, func(status failover.Status) bool { return status.Role == failover.RoleWaiting && status.Epoch > 0 })
	waitForStatus(t, cluster, 0, 0, func(status failover.Status) bool { return status.IsOpening })
	require.ErrorContains(t, cluster.ForcePrimary(0, 1), "server0 is still recovering")

	cluster.KillNode("server0")
	require.NoError(t, os.Rename(fifo+".saved", fifo))
	cluster.StartNode("server0")
	require.Equal(t, "late", readFile(t, directory+"/late"))
}
