package localcluster

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
)

// syncTimeout is how long replicas may stay out of sync without copying anything.
const syncTimeout = 30 * time.Second

// NewAdminClient returns a client of the servers' control API.
func (c *Cluster) NewAdminClient() (*control.Client, error) {
	admin, err := control.LoadAdmin(c.GetAdminPath(), slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	return admin.NewClient(), nil
}

// ListNames returns the names of nodes.
func ListNames(nodes []Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.GetName())
	}
	return names
}

// waitForSync returns once failover.Survey.CheckAll passes for servers.
func (c *Cluster) waitForSync(ctx context.Context, servers []string, progress io.Writer) error {
	admin, err := c.NewAdminClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout, lastCopied := time.AfterFunc(syncTimeout, cancel), uint64(0)
	defer timeout.Stop()
	_, err = failover.WaitForSurvey(ctx, admin, servers, progress, func(survey failover.Survey) error {
		copied := uint64(0)
		for _, server := range survey.Servers {
			for _, status := range server.Volumes {
				copied += status.FileCount + status.ByteCount
			}
		}
		if copied > lastCopied {
			lastCopied = copied
			timeout.Reset(syncTimeout)
		}
		return survey.CheckAll()
	})
	return err
}

// WaitForReplicas follows the start of the named node. If that is a mirrored
// server, it waits until the servers that answer are in sync with each other, so
// that the next failure finds a standby. Without a majority of etcd it returns at once.
func (c *Cluster) WaitForReplicas(ctx context.Context, name string, warnings io.Writer) {
	if node, _ := c.FindNode(name); node.Role != pki.RoleServer || c.Settings.Replicas == 1 {
		return
	}
	admin, err := c.NewAdminClient()
	if err == nil {
		servers := ListNames(c.ListServers())
		survey := failover.TakeSurvey(ctx, admin, servers)
		isDead := func(server string) bool { return survey.Errors[server] != nil }
		if len(slices.DeleteFunc(slices.Clone(admin.ClusterMap.Coordinators), isDead)) > config.CoordinatorCount/2 {
			err = c.waitForSync(ctx, slices.DeleteFunc(servers, isDead), warnings)
		}
	}
	if err != nil {
		fmt.Fprintf(warnings, "warning: %s runs, but:\n%v\n", name, err)
	}
}
