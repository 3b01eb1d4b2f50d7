package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
)

// takeTimeout covers the syncs, the pause and a first mount.
const takeTimeout = 3 * time.Minute

// CheckSupport returns an error unless the authority, and each of servers that the map has, knows snapshots and read-only volumes.
func CheckSupport(ctx context.Context, client *control.Client, servers ...string) error {
	err := client.CallAuthority(ctx, routeCheck, nil, nil)
	for _, server := range servers {
		if _, exists := client.ClusterMap.Servers[server]; exists && err == nil {
			err = client.Call(ctx, client.ClusterMap.GetEndpoint(server), routeCheck, nil, nil)
		}
	}
	if err != nil {
		return fmt.Errorf("this needs a running authority and servers of this release: %w", err)
	}
	return nil
}

// FindVolume returns the route of the named volume.
func FindVolume(clusterMap config.ClusterMap, volume string) (config.Route, error) {
	route, exists := clusterMap.Volumes[volume]
	if !exists {
		return route, fmt.Errorf("there is no volume %q; see `nelfs volume list`", volume)
	}
	return route, nil
}

// Create takes a snapshot, and adds it to the map.
func Create(ctx context.Context, admin *control.Follower, volume, name string) (Result, error) {
	route, err := FindVolume(admin.GetMap().ClusterMap, volume)
	if err != nil {
		return Result{}, err
	} else if err := errors.Join(config.CheckSnapshotName(name), admin.GetMap().CheckSnapshotRoot()); err != nil {
		return Result{}, err
	}
	result := Result{Snapshot: config.Snapshot{Name: name, Servers: route.Servers}}
	addResult := func(clusterMap *config.ClusterMap) error { return addSnapshot(clusterMap, route, result.Snapshot) }
	// Nothing is created on a server for a change that cannot be signed.
	if _, err := admin.PreviewChange(addResult); err != nil {
		return Result{}, err
	} else if err := CheckSupport(ctx, admin.NewClient()); err != nil {
		return Result{}, err
	}
	if result, err = takeSnapshot(ctx, admin.NewClient(), volume, name); err != nil {
		return Result{}, err
	}
	return result, admin.ChangeMap(ctx, addResult)
}

// takeSnapshot leaves copies that their servers delete unless a map lists them within abandonTimeout.
func takeSnapshot(ctx context.Context, client *control.Client, volume, name string) (result Result, _ error) {
	primary, _, err := failover.TakeSurvey(ctx, client, client.ClusterMap.Volumes[volume].ListMembers()).FindPrimary(volume)
	if err != nil {
		return result, err
	}
	ctx, cancel := context.WithTimeout(ctx, takeTimeout)
	defer cancel()
	err = client.Call(ctx, client.ClusterMap.GetEndpoint(primary), routeTake, request{Volume: volume, Name: name}, &result)
	return result, err
}

// addSnapshot adds snapshot to the volume that had the route source when it was taken.
func addSnapshot(clusterMap *config.ClusterMap, source config.Route, snapshot config.Snapshot) error {
	route, exists := clusterMap.Volumes[source.Name]
	if !exists || route.ID != source.ID {
		return fmt.Errorf("volume %q was removed meanwhile", source.Name)
	} else if _, isUsed := route.FindSnapshot(snapshot.Name); isUsed {
		return fmt.Errorf("volume %q already has a snapshot %q; choose another name, or delete that one", source.Name, snapshot.Name)
	} else if len(route.Snapshots) >= config.MaxSnapshotCount {
		return fmt.Errorf("volume %q has the maximum of %d snapshots; delete some with `nelfs snapshot delete`", source.Name, config.MaxSnapshotCount)
	}
	route.Snapshots = append(route.Snapshots, snapshot)
	clusterMap.Volumes[source.Name] = route
	return nil
}

// Delete removes the named snapshots from the map, and waits until their servers have deleted them.
// Each warning names a server that has not, and will try again by itself.
func Delete(ctx context.Context, admin *control.Follower, volume string, names []string) (warnings []string, _ error) {
	var servers []string
	err := admin.ChangeMap(ctx, func(clusterMap *config.ClusterMap) error {
		route, err := FindVolume(*clusterMap, volume)
		if err != nil {
			return err
		}
		servers = nil
		for _, name := range names {
			snapshot, exists := route.FindSnapshot(name)
			if !exists {
				return fmt.Errorf("volume %q has no snapshot %q; see `nelfs snapshot list`", volume, name)
			}
			servers = append(servers, snapshot.Servers...)
		}
		route.Snapshots = slices.DeleteFunc(route.Snapshots, func(snapshot config.Snapshot) bool { return slices.Contains(names, snapshot.Name) })
		clusterMap.Volumes[volume] = route
		return nil
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	client := admin.NewClient()
	for _, server := range slices.Compact(slices.Sorted(slices.Values(servers))) {
		err := failover.TakeSurvey(ctx, client, []string{server}).Errors[server] // This fails soon if it is down.
		if err == nil {
			err = client.Call(ctx, client.ClusterMap.GetEndpoint(server), routeSweep, volume, nil)
		}
		if err != nil {
			warnings = append(warnings, fmt.Sprintf("%s frees the space later: %v", server, err))
		}
	}
	return warnings, nil
}
