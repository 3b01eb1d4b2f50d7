package cluster_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/locate"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/test/testcluster"
)

func getServerName(index int) string { return fmt.Sprint("server", index) }

func waitForStatus(t *testing.T, cluster *testcluster.Cluster, server, volume int, isExpected func(failover.Status) bool) {
	t.Helper()
	require.Eventually(t, func() bool {
		status, err := cluster.GetMirrorStatus(server, volume)
		return err == nil && isExpected(status)
	}, time.Minute, 20*time.Millisecond)
}

func TestEitherOfTwoServersCanBeLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 2, Replicas: 2})
	require.Equal(t, []int{0, 1}, []int{cluster.GetPrimary(0), cluster.GetPrimary(1)})
	require.NoDirExists(t, cluster.GetMountPath(0, 2))
	for server := range 2 {
		name := getServerName(server)
		writeFile(t, cluster.GetMountPath(0, 0)+"/"+name, name)
		cluster.CutPower(name)
		require.Equal(t, name, readFile(t, cluster.GetMountPath(1, 0)+"/"+name))
		// `start` returns with a new disk in sync, so the next round can follow at once.
		cluster.EraseDisk(name)
		requireNelfs(t, "cluster", "start", "--dir", cluster.GetDirectory(), name)
	}
	cluster.Down()
	require.Empty(t, findLeftovers(t, cluster.GetDirectory()))
	require.Empty(t, findEtcdProcesses(t, cluster.GetDirectory()))
	_, err := runNelfs(t, "cluster", "up", "--dir", cluster.GetDirectory(), "--replicas", "1")
	require.ErrorContains(t, err, "cannot change")
	cluster.Up()
	require.Equal(t, "server0", readFile(t, cluster.GetMountPath(0, 0)+"/server0"))
}

// findEtcdProcesses returns the processes whose working directory is below directory.
func findEtcdProcesses(t *testing.T, directory string) (pids []int) {
	links, err := filepath.Glob("/proc/[0-9]*/cwd")
	require.NoError(t, err)
	for _, link := range links {
		if target, _ := os.Readlink(link); strings.HasPrefix(target, directory+"/") { // Unrelated ones come and go.
			pid, err := strconv.Atoi(strings.Split(link, "/")[2])
			require.NoError(t, err)
			pids = append(pids, pid)
		}
	}
	return pids
}

func TestUnmirroredClusterGainsStandbys(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 3, Clients: 1, Disk: "directory"})
	require.NoError(t, os.Mkdir(cluster.GetMountPath(0, 0)+"/directory", 0o755))
	writeFile(t, cluster.GetMountPath(0, 0)+"/directory/file", "unmirrored")
	require.Empty(t, findEtcdProcesses(t, cluster.GetDirectory()))
	require.ErrorContains(t, cluster.SwitchPrimary(0), "not mirrored")
	cluster.Down()
	requireNelfs(t, "cluster", "up", "--dir", cluster.GetDirectory(), "--replicas", "2")
	require.Equal(t, "unmirrored", readFile(t, cluster.GetExportPath(0)+"/directory/file"), "both replicas are on one file system")
	require.NoError(t, cluster.VerifyReplicas(0))
	cluster.KillNode("server0")
	require.Equal(t, "unmirrored", readFile(t, cluster.GetMountPath(0, 0)+"/directory/file"))
}

func TestIdleClientFollowsAPausedPrimary(t *testing.T) {
	t.Parallel()
	const lease = 6 * time.Second // shorter than the client's timeout for a silent server
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Lease: lease})
	lockFile := func(client int) error {
		file, err := os.Create(cluster.GetMountPath(client, 0) + "/lock")
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	require.NoError(t, lockFile(0))
	cluster.PauseNode("server0")
	require.Equal(t, 1, cluster.GetPrimary(0))
	time.Sleep(lease + time.Second)
	require.ErrorIs(t, lockFile(1), syscall.EWOULDBLOCK)
	cluster.ResumeNode("server0")
	cluster.WaitForSync()
}

func TestServersAreUpgradedOneAtATime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: 1})
	file, err := os.Create(cluster.GetMountPath(0, 0) + "/file")
	require.NoError(t, err)
	defer file.Close()
	for server := range 3 {
		cluster.StopNode(getServerName(server))
		_, err = fmt.Fprint(file, server)
		require.NoError(t, err)
		cluster.StartNode(getServerName(server))
		_, err = cluster.RunAdmin("volume", "wait-sync")
		require.NoError(t, err)
	}
	for range 2 { // The second changes nothing.
		output, err := cluster.RunAdmin("volume", "switch", "vol0", "server1")
		require.NoError(t, err)
		require.Contains(t, output, "server1 is the primary of vol0")
	}
	require.Equal(t, 1, cluster.GetPrimary(0))
	require.Equal(t, "012", readFile(t, file.Name()))
	require.NoError(t, cluster.VerifyReplicas(0))
	writeFile(t, cluster.GetReplicaPath(0, 0)+"/file", "013")
	require.ErrorContains(t, cluster.VerifyReplicas(0), "file")

	for arguments, expected := range map[string]string{
		"volume switch absent":                                 `no volume "absent"`,
		"volume switch vol0 server2":                           `not on "server2"`,
		"volume force-primary vol0 server0 --accept-data-loss": "server1 serves vol0",
		"coordinator recover server0":                          "has not lost its etcd data",
		"volume move vol0 server1:/srv/vol0":                   "is mirrored",
		"volume move vol0 server2:/srv/vol0":                   "is mirrored",
	} {
		_, err := cluster.RunAdmin(strings.Fields(arguments)...)
		require.ErrorContains(t, err, expected)
	}
}

func TestStaleReplicaIsForced(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: 1})
	directory := cluster.GetMountPath(0, 0)
	writeFile(t, directory+"/early", "early")
	cluster.KillNode("server1")
	writeFile(t, directory+"/late", "late")
	cluster.KillNode("server0")
	cluster.StartNode("server1")
	waitForStatus(t, cluster, 1, 0, func(status failover.Status) bool { return status.Role == failover.RoleWaiting && status.Epoch > 0 })
	_, err := cluster.RunAdmin("volume", "force-primary", "vol0", "server1")
	require.ErrorContains(t, err, "--accept-data-loss")
	require.NoError(t, cluster.ForcePrimary(0, 1))
	require.Equal(t, "early", readFile(t, directory+"/early"))
	require.NoFileExists(t, directory+"/late")

	// The former primary keeps the lost calls until its tree is moved away.
	cluster.StartNode("server0")
	waitForStatus(t, cluster, 0, 0, func(status failover.Status) bool { return strings.Contains(status.Error, "move them elsewhere") })
	export := cluster.GetReplicaPath(0, 0)
	require.Equal(t, "late", readFile(t, export+"/late"))
	cluster.StopNode("server0")
	require.NoError(t, os.Rename(export, export+".lost"))
	require.NoError(t, os.RemoveAll(cluster.GetReplicaStatePath(0, 0)))
	cluster.StartNode("server0")
	cluster.WaitForSync()
	require.NoError(t, cluster.VerifyReplicas(0))
}

func TestCrashOfEtcdLeavesServersRunning(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: 1})
	pids := findEtcdProcesses(t, cluster.GetDirectory())
	require.Len(t, pids, 3)
	for _, pid := range pids {
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	writeFile(t, cluster.GetMountPath(0, 0)+"/file", "text")
	require.Eventually(t, func() bool { return cluster.SwitchPrimary(0) == nil }, time.Minute, 100*time.Millisecond)
	require.Equal(t, "text", readFile(t, cluster.GetMountPath(0, 0)+"/file"))
}

func TestFailedDiskIsHandedOver(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) { checkFailedDisk(t, fileSystem) })
	}
}

func checkFailedDisk(t *testing.T, fileSystem string) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: 1, FileSystem: fileSystem})
	writeFile(t, cluster.GetMountPath(0, 0)+"/before", "text")
	require.NoError(t, cluster.GetImage(0).ShutDown()) // The server keeps running.
	require.Equal(t, "text", readFile(t, cluster.GetMountPath(0, 0)+"/before"))
	for volume := range 3 {
		writeFile(t, cluster.GetMountPath(0, volume)+"/after", "text")
	}
	waitForStatus(t, cluster, 0, 0, func(status failover.Status) bool { return status.Role == failover.RoleFailed })
	cluster.StopNode("server0")
	cluster.EraseDisk("server0")
	cluster.StartNode("server0")
	cluster.WaitForSync()
}

func TestVolumesOutlastAllDataOfEtcd(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 2, Replicas: 2, Clients: 1})
	writeFile(t, cluster.GetMountPath(0, 0)+"/file", "text")
	for server := range 3 {
		cluster.PauseNode(getServerName(server))
	}
	for server := range 3 {
		cluster.KillNode(getServerName(server))
		require.NoError(t, os.RemoveAll(filepath.Join(cluster.GetImage(server).Mountpoint, "etcd")))
	}
	for server := range 3 {
		cluster.StartNode(getServerName(server))
	}
	for volume := range 2 {
		waitForStatus(t, cluster, volume, volume, func(status failover.Status) bool { return strings.Contains(status.Error, "etcd has no record") })
		require.NoError(t, cluster.ForcePrimary(volume, volume))
	}
	require.Equal(t, "text", readFile(t, cluster.GetMountPath(0, 0)+"/file"))
	cluster.WaitForSync()
	require.NotContains(t, cluster.ReadLog("client0"), "session has ended")
}

func TestProtocolsAdmitOnlyTheirRoles(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: 1})
	target := config.Endpoint{Name: "server0", Address: cluster.GetAddress(0)}
	load := func(role pki.Role, name string) *pki.Credentials {
		credentials, err := pki.LoadCredentials(config.Source{}, cluster.GetAuthority().GetFiles(role, name), role)
		require.NoError(t, err)
		return credentials
	}
	client, admin, server := load(pki.RoleClient, "client0"), load(pki.RoleAdmin, "admin"), load(pki.RoleServer, "server2")
	for protocol, refused := range map[string][]*pki.Credentials{
		pki.ProtocolEtcdClient: {client}, pki.ProtocolEtcdPeer: {client, admin}, pki.ProtocolEtcdState: {client, admin},
		pki.ProtocolReplica: {client, admin}, pki.ProtocolPrimary: {server, admin},
	} {
		for _, credentials := range refused {
			socket, err := credentials.DialProtocol(t.Context(), target, 0, protocol)
			if err == nil { // TLS 1.3 reports the refusal at the first read.
				_, err = io.ReadAll(socket)
				socket.Close()
			}
			require.ErrorContains(t, err, "bad certificate", "%s for %s", protocol, credentials.GetName())
		}
	}

	// server0 is the primary of vol0, whose standby is server1.
	for name, isAdmitted := range map[string]bool{"server1": true, "server2": false} {
		credentials := load(pki.RoleServer, name)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		socket, err := locate.Search{Volume: "vol0", Servers: []config.Endpoint{target}, Dial: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
			return credentials.DialProtocol(ctx, server, 0, pki.ProtocolReplica)
		}}.Connect(ctx, 0)
		if cancel(); err == nil {
			socket.Close()
		}
		require.Equal(t, isAdmitted, err == nil, "%s: %v", name, err)
	}
}

func TestStoppedEtcdMemberEndsWithItsServer(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: testcluster.NoClients})
	require.Len(t, findEtcdProcesses(t, cluster.GetDirectory()), config.CoordinatorCount)
	for _, server := range []string{"server0", "server1"} {
		require.NoError(t, syscall.Kill(-cluster.GetPID(server), syscall.SIGSTOP))
	}
	cluster.CutPower("server0")
	cluster.KillNode("server1")
	cluster.Down()
	require.Empty(t, findLeftovers(t, cluster.GetDirectory()))
	require.Empty(t, findEtcdProcesses(t, cluster.GetDirectory()))
}

// Two etcd clusters would each choose a primary.
func TestIsolatedCoordinatorIsNotRecovered(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Replicas: 2, Clients: testcluster.NoClients, ServerProxy: true})
	cluster.IsolateServer(2, true)
	require.Eventually(t, func() bool {
		status, err := cluster.GetServerStatus(2)
		return err == nil && !status.Coordinator.HasLeader
	}, time.Minute, 20*time.Millisecond)
	_, err := cluster.RunAdmin("coordinator", "recover", "server2")
	require.ErrorContains(t, err, "has not lost its etcd data")
}
