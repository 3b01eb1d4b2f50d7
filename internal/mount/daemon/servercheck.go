package daemon

import (
	"context"
	"fmt"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/fusefs"
)

// probeTimeout is a part of the first stepTimeout, during which the predecessor still serves.
const probeTimeout = 4 * time.Second

// findOutdatedServers returns the servers of the cluster map that would refuse this version.
// One that does not answer within probeTimeout is not among them.
func findOutdatedServers(options Options) map[config.Endpoint]bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	clusterMap, probes := options.Settings.ClusterMap, map[config.Endpoint]*bool{}
	var group sync.WaitGroup
	for volume := range clusterMap.Volumes {
		for _, server := range clusterMap.ListEndpoints(volume) {
			if probes[server] == nil {
				result := new(bool)
				probes[server] = result
				group.Go(func() { *result = options.IsOutdatedServer(ctx, server) })
			}
		}
	}
	group.Wait()
	isOutdated := map[config.Endpoint]bool{}
	for server, result := range probes {
		isOutdated[server] = *result
	}
	return isOutdated
}

// checkVolumes fails if this process could not serve one of the predecessor's volumes, also after a failover.
func checkVolumes(volumes []fusefs.VolumeState, clusterMap config.ClusterMap, isOutdated map[config.Endpoint]bool) error {
	for _, volume := range volumes {
		name := volume.Client.Volume
		if _, exists := clusterMap.Volumes[name]; !exists {
			return fmt.Errorf("volume %s is mounted, but no longer in the cluster map; unmount it first", name)
		}
		for _, server := range clusterMap.ListEndpoints(name) {
			if isOutdated[server] {
				return fmt.Errorf("server %s of volume %s runs the first release, which refuses newer mounts; "+
					"upgrade and restart every server, and then run `nelfs upgrade` again", server.Name, name)
			}
		}
	}
	return nil
}
