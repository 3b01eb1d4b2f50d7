// Package fault_test injects faults into a real cluster while processes use its
// mounts. docs/design/testing.md lists what each test establishes.
package fault_test

import (
	"testing"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

func TestMain(m *testing.M) { workload.RunMain(m) }

// getMountPaths returns the first volume's path on each of clientCount mounts.
func getMountPaths(cluster *testcluster.Cluster, clientCount int) (paths []string) {
	for client := range clientCount {
		paths = append(paths, cluster.GetMountPath(client, 0))
	}
	return paths
}
