package admin

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/server/cache"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxCachedLocationCount bounds the paths that a cache reports for one volume. It counts the others as otherName.
const maxCachedLocationCount = 4096

// CacheStatus describes one server's cache of a volume. Its counts are since the volume's primary started.
type CacheStatus struct {
	Server       string `json:"server"`
	IsConnected  bool   `json:"connected"`
	MountCount   int    `json:"mounts"`
	HitCount     uint64 `json:"hits"`
	ForwardCount uint64 `json:"forwards"`
	MemorySize   uint64 `json:"memory_bytes"`
}

// Caching describes the caches of a volume.
type Caching struct {
	IsHot bool `json:"hot"` // mounts send their reads to caches now
	// ExecutedCount is the calls that the primary has executed, and CachedCount those that caches have answered.
	ExecutedCount uint64        `json:"executed_calls"`
	CachedCount   uint64        `json:"cached_calls"`
	Caches        []CacheStatus `json:"caches,omitempty"`
}

func describeCaching(statistics server.CacheStatistics) Caching {
	caching := Caching{IsHot: len(statistics.Advertised) > 0, ExecutedCount: statistics.ExecutedCount, CachedCount: statistics.ValidatedCount}
	for _, state := range statistics.Caches {
		caching.Caches = append(caching.Caches, CacheStatus{state.Server, state.IsConnected, state.MountCount, state.HitCount, state.ForwardCount, state.MemorySize})
	}
	return caching
}

// CacheRow is the work of one cache for one volume during a sample, whatever hosts and users the query selects.
type CacheRow struct {
	Volume       string `json:"volume"`
	Server       string `json:"server"`
	HitCount     uint64 `json:"hits"`
	ForwardCount uint64 `json:"forwards"`
}

// cachedLocation is a path that only the volume's primary can complete.
type cachedLocation struct {
	Base protocol.FileID
	Path []byte // JSON would change a string that is not UTF-8
	Load Load
}

// sampleCache returns the calls that this server's cache answers for volume until ctx ends.
func (s *Service) sampleCache(ctx context.Context, before cache.VolumeStatistics, query *TopQuery) serverSample {
	sample := watchCalls(ctx, before.Volume, query, func(record recordFunction) (stop func()) {
		return s.Cache.Hits.Watch(func(caller cache.Caller, call metrics.Call) {
			if caller.Volume == before.Volume {
				record(caller.Host, caller.ConnectionNumber, call)
			}
		})
	})
	result := serverSample{Top: sample.selectRows(query)}
	for _, after := range s.Cache.ReadStatistics() {
		if after.Volume == before.Volume {
			result.Caches = []CacheRow{{Volume: after.Volume, HitCount: after.HitCount - before.HitCount, ForwardCount: after.ForwardCount - before.ForwardCount}}
		}
	}
	result.Locations = selectLocations(sample.locations, query.SortKey)
	return result
}

// selectLocations returns the busiest maxCachedLocationCount of loads, and the sum of the others.
func selectLocations(loads tally[sampledLocation], sortKey string) (locations []cachedLocation) {
	for location, load := range loads {
		locations = append(locations, cachedLocation{location.base, []byte(location.path), load})
	}
	if len(locations) <= maxCachedLocationCount {
		return locations
	}
	getValue, other := SortKeys[sortKey], tally[string]{}
	slices.SortFunc(locations, func(a, b cachedLocation) int { return cmp.Compare(getValue(b.Load), getValue(a.Load)) })
	for _, location := range locations[maxCachedLocationCount:] {
		other.add(otherName, location.Load)
	}
	return append(locations[:maxCachedLocationCount], cachedLocation{Path: []byte(otherName), Load: other[otherName]})
}

func sumLocations(locations []cachedLocation) tally[sampledLocation] {
	loads := tally[sampledLocation]{}
	for _, location := range locations {
		loads.add(sampledLocation{location.Base, string(location.Path)}, location.Load)
	}
	return loads
}

// pathQuery asks a primary for the busiest paths among the caches' locations.
type pathQuery struct {
	TopQuery
	Locations []cachedLocation
}

// findPaths returns no rows on a server that is not the volume's primary.
func (s *Service) findPaths(_ *http.Request, query pathQuery) (rows []Row, _ error) {
	if err := query.validate(); err != nil {
		return nil, err
	}
	for _, served := range s.listServedVolumes(query.Volume) {
		rows = selectPaths(sumLocations(query.Locations), served.Volume.NewPathFinder(), &query.TopQuery)
	}
	return rows, nil
}

// findCachedPaths returns rows whose paths are relative to volume.
func (c *Cluster) findCachedPaths(ctx context.Context, volume string, query TopQuery, samples []cachedLocation) ([]Row, error) {
	query.Volume = volume
	request := pathQuery{query, selectLocations(sumLocations(samples), query.SortKey)}
	lists, err := collectValues(askServers[[]Row](ctx, c, volume, routePaths, request, 0))
	if err != nil && len(lists) == 0 {
		return nil, fmt.Errorf("the paths that caches have served for %s are missing: %w", volume, err)
	}
	return slices.Concat(lists...), nil
}
