package revocation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
)

const surveyTimeout = 2 * time.Second

// NeedsRecord reports whether a revocation must be in the cluster map: if any
// server that answers has passwd and group files, or if none answers.
func NeedsRecord(ctx context.Context, client *control.Client, servers []config.Endpoint) bool {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	usesFiles, errs := make([]bool, len(servers)), make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		group.Go(func() { errs[index] = client.Call(ctx, server, routeUsesFiles, nil, &usesFiles[index]) })
	}
	group.Wait()
	return slices.Contains(usesFiles, true) || !slices.Contains(errs, nil)
}

// Record adds revoked to the signed cluster map. A server gets its volumes from
// the same map, so none can serve a volume that it is given later without it.
func Record(ctx context.Context, admin *control.Follower, revoked config.Revocation) error {
	err := admin.ChangeMap(ctx, func(clusterMap *config.ClusterMap) error {
		if !slices.Contains(clusterMap.RevokedUsers, revoked) {
			clusterMap.RevokedUsers = append(clusterMap.RevokedUsers, revoked)
		}
		return nil
	})
	if err == nil && !slices.Contains(admin.GetMap().RevokedUsers, revoked) {
		return errors.New("the authority's version of nelfs cannot record a revocation; upgrade it")
	}
	return err
}

// Restore removes revoked from the signed cluster map.
func Restore(ctx context.Context, admin *control.Follower, revoked config.Revocation) error {
	return admin.ChangeMap(ctx, func(clusterMap *config.ClusterMap) error {
		index := slices.Index(clusterMap.RevokedUsers, revoked)
		if index < 0 {
			return errors.New("the cluster map has no such revocation; `nelfs status` lists those that override a server's files")
		}
		clusterMap.RevokedUsers = slices.Delete(clusterMap.RevokedUsers, index, index+1)
		return nil
	})
}
