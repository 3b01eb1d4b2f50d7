// Package mirror_test fails the servers of a mirrored volume over while
// processes use its mounts. docs/design/crash-testing.md lists what each test establishes.
package mirror_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

const (
	mountCount = 3
	// stateTimeout only ends a failed test.
	stateTimeout = time.Minute
)

func TestMain(m *testing.M) { workload.RunMain(m) }

// layout places a volume in a cluster whose first three servers run etcd.
type layout struct {
	serverCount, volume int
	usesCaches          bool
}

var (
	// With embeddedLayout, a fault of a replica is also one of an etcd member.
	embeddedLayout = layout{serverCount: 3}
	// With separateLayout, etcd outlives both replicas, and the other way round.
	separateLayout = layout{serverCount: 5, volume: 3}
)

// pair is one mirrored volume of a cluster.
type pair struct {
	*testcluster.Cluster
	layout
	t *testing.T
	// primary and standby are servers, as of the latest waitForSync.
	primary, standby int
}

// startPair takes a session lease of zero as the default.
func startPair(t *testing.T, l layout, fileSystem string, lease time.Duration) *pair {
	p := &pair{layout: l, t: t, Cluster: workload.StartCluster(t, testcluster.Options{
		Servers: l.serverCount, Replicas: 2, Clients: mountCount, Disk: "image", FileSystem: fileSystem, WriteCache: true, Proxy: true, ServerProxy: true, Lease: lease,
		UsesCaches: l.usesCaches,
	})}
	p.waitForSync()
	return p
}

func getNodeName(server int) string { return fmt.Sprint("server", server) }

func (p *pair) waitForSync() {
	p.WaitForSync()
	p.primary, p.standby = p.GetPrimary(p.volume), p.GetStandby(p.volume)
}

func (p *pair) getMountPaths() (paths []string) {
	for client := range mountCount {
		paths = append(paths, p.GetMountPath(client, p.volume))
	}
	return paths
}

func (p *pair) getPath(client int, name string) string {
	return filepath.Join(p.GetMountPath(client, p.volume), name)
}

// isPrimary reports a server's own opinion.
func (p *pair) isPrimary(server int) bool {
	status, err := p.GetMirrorStatus(server, p.volume)
	return err == nil && status.Role == "primary"
}

func (p *pair) waitForPromotion(server int) {
	p.t.Helper()
	workload.WaitUntil(p.t, stateTimeout, getNodeName(server)+" is the primary", func() bool { return p.isPrimary(server) })
}

// requireIdenticalReplicas follows the end of all calls. It also requires that neither replica keeps an orphan.
func (p *pair) requireIdenticalReplicas() {
	p.waitForSync()
	require.NoError(p.t, p.VerifyReplicas(p.volume))
	for _, server := range []int{p.primary, p.standby} {
		workload.WaitUntil(p.t, stateTimeout, getNodeName(server)+" has no orphans", func() bool {
			return len(workload.MustGet(os.ReadDir(filepath.Join(p.GetReplicaStatePath(server, p.volume), "orphans")))) == 0
		})
	}
	// That command is part of the product, so the test also compares for itself.
	require.Equal(p.t, workload.DescribeTree(p.t, p.GetReplicaPath(p.primary, p.volume)), workload.DescribeTree(p.t, p.GetReplicaPath(p.standby, p.volume)))
}
