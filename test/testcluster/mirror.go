package testcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/mirror/failover"
)

const surveyTimeout = 90 * time.Second

func (c *Cluster) waitForSurvey(servers []localcluster.Node, check func(failover.Survey) error) {
	c.t.Helper()
	admin, err := c.local.NewAdminClient()
	require.NoError(c.t, err)
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	_, err = failover.WaitForSurvey(ctx, admin, localcluster.ListNames(servers), io.Discard, check)
	require.NoError(c.t, err)
}

// WaitForSync returns once every volume has a primary and an in-sync standby, and
// every member of etcd votes. All servers must be running.
func (c *Cluster) WaitForSync() {
	c.t.Helper()
	c.waitForSurvey(c.local.ListServers(), failover.Survey.CheckAll)
}

// GetPrimary returns the server that serves a volume in the latest epoch that
// either of its servers knows, and waits until there is one. A paused server delays it by a second.
func (c *Cluster) GetPrimary(volume int) int {
	c.t.Helper()
	var name string
	c.waitForSurvey(c.local.ListReplicas(volume), func(survey failover.Survey) (err error) {
		name, _, err = survey.FindPrimary(c.getVolumeName(volume))
		return err
	})
	return c.findNode(name).Index
}

// GetStandby returns the server of a volume that is not its primary, in sync or not.
func (c *Cluster) GetStandby(volume int) int {
	c.t.Helper()
	if c.GetPrimary(volume) == volume {
		return c.local.ListReplicas(volume)[1].Index
	}
	return volume
}

// GetEtcdLeader waits until exactly one server says that its member leads etcd.
func (c *Cluster) GetEtcdLeader() int {
	c.t.Helper()
	var leaders []localcluster.Node
	c.waitForSurvey(c.local.ListServers(), func(survey failover.Survey) error {
		leaders = slices.DeleteFunc(c.local.ListServers(), func(server localcluster.Node) bool {
			member := survey.Servers[server.GetName()].Coordinator
			return member == nil || !member.IsLeader
		})
		if len(leaders) != 1 {
			return fmt.Errorf("etcd has %d leaders", len(leaders))
		}
		return nil
	})
	return leaders[0].Index
}

// GetServerStatus returns a server's own view of its volumes and its etcd member.
func (c *Cluster) GetServerStatus(server int) (failover.ServerStatus, error) {
	admin, err := c.local.NewAdminClient()
	if err != nil {
		return failover.ServerStatus{}, err
	}
	name := c.local.ListServers()[server].GetName()
	survey := failover.TakeSurvey(context.Background(), admin, []string{name})
	return survey.Servers[name], survey.Errors[name]
}

// GetMirrorStatus is GetServerStatus for one volume.
func (c *Cluster) GetMirrorStatus(server, volume int) (failover.Status, error) {
	status, err := c.GetServerStatus(server)
	return status.Volumes[c.getVolumeName(volume)], err
}

// GetReplicaPath returns the tree of a server's copy of a volume.
func (c *Cluster) GetReplicaPath(server, volume int) string {
	return c.local.ListServers()[server].GetReplicaPaths(volume).ExportDirectory
}

// GetReplicaStatePath returns the state directory of a server's copy of a volume.
func (c *Cluster) GetReplicaStatePath(server, volume int) string {
	return c.local.ListServers()[server].GetReplicaPaths(volume).StateDirectory
}

// RunAdmin runs nelfs as an administrator, and returns its output, which an error
// includes too. No argument may contain a single quote or a newline.
func (c *Cluster) RunAdmin(arguments ...string) (string, error) {
	return c.launcher.runNelfs(append(arguments, "--config", c.GetAdminPath())...)
}

// SwitchPrimary runs `nelfs volume switch`.
func (c *Cluster) SwitchPrimary(volume int) error {
	_, err := c.RunAdmin("volume", "switch", c.getVolumeName(volume))
	return err
}

// VerifyReplicas runs `nelfs volume compare`. The error lists the differences.
func (c *Cluster) VerifyReplicas(volume int) error {
	_, err := c.RunAdmin("volume", "compare", c.getVolumeName(volume))
	return err
}

// ForcePrimary runs `nelfs volume force-primary --accept-data-loss`.
func (c *Cluster) ForcePrimary(volume, server int) error {
	_, err := c.RunAdmin("volume", "force-primary", "--accept-data-loss", c.getVolumeName(volume), c.local.ListServers()[server].GetName())
	return err
}

// EraseDisk gives a dead server an empty disk. The disk holds its replicas and its etcd member.
func (c *Cluster) EraseDisk(node string) {
	c.t.Helper()
	c.changeDisk(node, func(image loopimage.Image) error { return image.Format(c.local.Settings.ImageSize) })
}

// SnapshotDisk copies a dead server's disk, and returns the argument for RestoreDisk.
func (c *Cluster) SnapshotDisk(node string) (snapshot string) {
	c.t.Helper()
	c.changeDisk(node, func(image loopimage.Image) error {
		snapshot = fmt.Sprintf("%s.%d", image.Path, time.Now().UnixNano())
		return copySparseFile(image.Path, snapshot)
	})
	return snapshot
}

// RestoreDisk takes a dead server's disk back to a snapshot.
func (c *Cluster) RestoreDisk(node, snapshot string) {
	c.t.Helper()
	c.changeDisk(node, func(image loopimage.Image) error {
		return errors.Join(os.Remove(image.Path), copySparseFile(snapshot, image.Path))
	})
}

func (c *Cluster) changeDisk(node string, change func(loopimage.Image) error) {
	c.t.Helper()
	require.Equal(c.t, localcluster.DiskImage, c.local.Settings.Disk)
	require.NoError(c.t, c.findNode(node).WaitForExit(0))
	image := c.local.GetImage(c.findNode(node))
	require.NoError(c.t, image.Unmount())
	require.NoError(c.t, change(image))
	require.NoError(c.t, image.Mount())
}

func copySparseFile(source, destination string) error {
	if output, err := exec.Command("cp", "--sparse=always", source, destination).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %s", err, strings.TrimSpace(string(output)))
	}
	return nil
}
