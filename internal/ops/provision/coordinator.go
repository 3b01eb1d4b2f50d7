package provision

import (
	"fmt"
	"slices"

	"nelmark.example/nelfs/internal/cluster/config"
)

func chooseCoordinators(clusterMap *config.ClusterMap) error {
	for _, server := range clusterMap.ListServers() {
		if !clusterMap.Servers[server.Name].IsRevoked && len(clusterMap.Coordinators) < config.CoordinatorCount {
			clusterMap.Coordinators = append(clusterMap.Coordinators, server.Name)
		}
	}
	if len(clusterMap.Coordinators) < config.CoordinatorCount {
		return fmt.Errorf("a mirrored volume needs %d servers to decide on failover, and the cluster has %d; join another, which needs no volume, or run `nelfs coordinator set --etcd URL`",
			config.CoordinatorCount, len(clusterMap.Coordinators))
	}
	return nil
}

// SetCoordinators selects the servers that embed etcd, or an external one.
func SetCoordinators(clusterMap *config.ClusterMap, servers, etcdEndpoints []string) error {
	keepsMember := slices.ContainsFunc(servers, func(server string) bool { return slices.Contains(clusterMap.Coordinators, server) })
	// Each mirrored volume's record would stay behind in the previous etcd.
	for name, route := range clusterMap.Volumes {
		switch {
		case len(route.Servers) == 1:
		case (len(etcdEndpoints) > 0) != (len(clusterMap.EtcdEndpoints) > 0):
			return fmt.Errorf("volume %q is mirrored, so the cluster cannot change between embedded and external etcd; remove each standby with `nelfs volume remove-replica` first", name)
		case len(servers) > 0 && !keepsMember:
			return fmt.Errorf("volume %q is mirrored, and %q would found an etcd without its record; replace %q one at a time, with `nelfs volume wait-sync` after each", name, servers, clusterMap.Coordinators)
		}
	}
	for _, server := range servers {
		if _, err := findServer(*clusterMap, server); err != nil {
			return err
		}
	}
	clusterMap.Coordinators, clusterMap.EtcdEndpoints = servers, etcdEndpoints
	return nil
}
