package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/server/cache"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// MaxSampleDuration bounds TopQuery.Duration.
	MaxSampleDuration = time.Minute
	// maxKeyCount bounds the users and the paths in one volume's sample. Busy ones
	// come early, and the rest are counted as otherName.
	maxKeyCount = 1 << 16
	otherName   = "<other>"
	// minRowCount is the hosts, users and paths that each server reports, so that one
	// whose load is spread over many servers still has its sum.
	minRowCount = 200
)

// SortKeys are the values of TopQuery.SortKey.
var SortKeys = map[string]func(Load) uint64{
	"calls":  func(l Load) uint64 { return l.CallCount },
	"errors": func(l Load) uint64 { return l.ErrorCount },
	"bytes":  func(l Load) uint64 { return l.Size },
	"time":   func(l Load) uint64 { return uint64(l.Duration) },
}

// TopQuery selects the calls of a sample, and the rows of its result.
type TopQuery struct {
	Volume   string        `json:"volume"`
	Host     string        `json:"host"`
	UID      *uint32       `json:"uid"`
	Duration time.Duration `json:"duration_ns"`
	Depth    int           `json:"depth"` // if positive, paths are cut after this many components below the volume
	SortKey  string        `json:"sort"`
	RowCount int           `json:"rows"`
}

func (q *TopQuery) validate() error {
	if SortKeys[q.SortKey] == nil {
		return fmt.Errorf("expected one of %v to sort by, got %q", slices.Sorted(maps.Keys(SortKeys)), q.SortKey)
	}
	if q.Duration <= 0 || q.Duration > MaxSampleDuration || q.RowCount < 1 || q.Depth < 0 {
		return fmt.Errorf("expected a positive interval up to %v, a positive row count and a non-negative depth, got %v, %d and %d", MaxSampleDuration, q.Duration, q.RowCount, q.Depth)
	}
	return nil
}

// Load sums calls.
type Load struct {
	CallCount  uint64        `json:"calls"`
	ErrorCount uint64        `json:"errors"`
	Size       uint64        `json:"bytes"`
	Duration   time.Duration `json:"time_ns"`
}

// Row is the load of one volume, host, user or path.
type Row struct {
	Name string `json:"name"`
	Load
}

// Top is the busiest rows of a sample, in descending order.
type Top struct {
	Duration time.Duration `json:"duration_ns"`
	Volumes  []Row         `json:"volumes"`
	Hosts    []Row         `json:"hosts"`
	Users    []Row         `json:"users"` // by uid
	Paths    []Row         `json:"paths"`
	// Caches has each cache that was in use. The other rows include their calls.
	Caches []CacheRow `json:"caches,omitempty"`
	// PrimaryShares is, for each volume in Caches, the part of the selected calls that its primary executed.
	PrimaryShares map[string]float64 `json:"primary_shares,omitempty"`
}

// serverSample is one server's Top for one volume. Its paths are relative to the volume.
type serverSample struct {
	Top
	// Locations are a cache's, which has no Paths.
	Locations []cachedLocation `json:",omitempty"`
}

// tally is loads by key.
type tally[Key comparable] map[Key]Load

func (t tally[Key]) add(key Key, load Load) {
	sum := t[key]
	t[key] = Load{sum.CallCount + load.CallCount, sum.ErrorCount + load.ErrorCount, sum.Size + load.Size, sum.Duration + load.Duration}
}

// addBounded counts a new key as other once the tally is full.
func (t tally[Key]) addBounded(key, other Key, load Load) {
	if len(t) >= maxKeyCount {
		if _, exists := t[key]; !exists {
			key = other
		}
	}
	t.add(key, load)
}

func selectRows(loads tally[string], sortKey string, rowCount int) []Row {
	rows, getValue := make([]Row, 0, len(loads)), SortKeys[sortKey]
	for name, load := range loads {
		rows = append(rows, Row{name, load})
	}
	slices.SortFunc(rows, func(a, b Row) int {
		return cmp.Or(cmp.Compare(getValue(b.Load), getValue(a.Load)), cmp.Compare(a.Name, b.Name))
	})
	return rows[:min(len(rows), rowCount)]
}

// sampledCall is what a call leaves for the sample's goroutine.
type sampledCall struct {
	host     string
	uid      uint32
	location sampledLocation
	load     Load
}

type sampledLocation struct {
	base protocol.FileID
	path string
}

// callBuffer collects the calls of some sessions. A call only appends to it, and
// the maps are updated off the call path.
type callBuffer struct {
	mu    sync.Mutex
	calls []sampledCall
}

const (
	callBufferCount = 64
	drainInterval   = 20 * time.Millisecond
)

// volumeSample is the tallies of one volume.
type volumeSample struct {
	total, hosts tally[string]
	users        tally[int64]
	locations    tally[sampledLocation]
}

const otherUID = -1

// recordFunction takes a call of host. Calls with different sourceNumber rarely share a lock.
type recordFunction func(host string, sourceNumber uint64, call metrics.Call)

// watchCalls tallies the selected calls that startWatch reports, until ctx ends.
func watchCalls(ctx context.Context, volume string, query *TopQuery, startWatch func(recordFunction) (stop func())) *volumeSample {
	var buffers [callBufferCount]callBuffer
	defer startWatch(func(host string, sourceNumber uint64, call metrics.Call) {
		request := &call.Request
		if metrics.Classify(request.Op) == metrics.ClassCount || cmp.Or(query.Host, host) != host || query.UID != nil && *query.UID != request.Caller.UID {
			return
		}
		sampled := sampledCall{
			host, request.Caller.UID, sampledLocation{request.Target.Base.ID, strings.Clone(request.Target.Path)},
			Load{1, min(uint64(call.Errno), 1), call.Size, call.Duration},
		}
		buffer := &buffers[sourceNumber%callBufferCount]
		buffer.mu.Lock()
		defer buffer.mu.Unlock()
		buffer.calls = append(buffer.calls, sampled)
	})()
	sample := &volumeSample{tally[string]{}, tally[string]{}, tally[int64]{}, tally[sampledLocation]{}}
	var calls []sampledCall
	for isLast := false; !isLast; {
		select {
		case <-time.After(drainInterval):
		case <-ctx.Done():
			isLast = true
		}
		for index := range buffers {
			buffer := &buffers[index]
			buffer.mu.Lock()
			calls, buffer.calls = buffer.calls, calls[:0]
			buffer.mu.Unlock()
			for _, call := range calls {
				sample.total.add(volume, call.load)
				sample.hosts.add(call.host, call.load)
				sample.users.addBounded(int64(call.uid), otherUID, call.load)
				sample.locations.addBounded(call.location, sampledLocation{path: otherName}, call.load)
			}
		}
	}
	return sample
}

// selectRows returns a Top without paths.
func (s *volumeSample) selectRows(query *TopQuery) Top {
	users := tally[string]{}
	for uid, load := range s.users {
		if uid == otherUID {
			users.add(otherName, load)
		} else {
			users.add(strconv.FormatInt(uid, 10), load)
		}
	}
	rowCount := max(query.RowCount, minRowCount)
	return Top{Volumes: selectRows(s.total, query.SortKey, 1), Hosts: escapeNames(selectRows(s.hosts, query.SortKey, rowCount)), Users: selectRows(users, query.SortKey, rowCount)}
}

func selectPaths(locations tally[sampledLocation], findPath func(protocol.FileID) string, query *TopQuery) []Row {
	paths := tally[string]{}
	for location, load := range locations {
		name := path.Join(findPath(location.base), location.path)
		if components := strings.SplitN(name, "/", query.Depth+1); query.Depth > 0 && len(components) > query.Depth {
			name = path.Join(components[:query.Depth]...)
		}
		paths.add(name, load)
	}
	return escapeNames(selectRows(paths, query.SortKey, max(query.RowCount, minRowCount)))
}

func escapeNames(rows []Row) []Row {
	for index := range rows {
		rows[index].Name = metrics.EscapeName(rows[index].Name)
	}
	return rows
}

func sampleVolume(ctx context.Context, served servedVolume, query *TopQuery) serverSample {
	sample := watchCalls(ctx, served.Name, query, func(record recordFunction) (stop func()) {
		return served.Volume.WatchCalls(func(source *session.Session, call metrics.Call) { record(source.Host, source.ID>>1, call) }) // IDs are odd
	})
	top := sample.selectRows(query)
	top.Paths = selectPaths(sample.locations, served.Volume.NewPathFinder(), query)
	return serverSample{Top: top}
}

// sampleCalls returns a sample for each volume that this server serves, and for each that mounts read from its cache.
func (s *Service) sampleCalls(request *http.Request, query TopQuery) ([]serverSample, error) {
	if err := query.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), query.Duration)
	defer cancel()
	volumes, cached := s.listServedVolumes(query.Volume), []cache.VolumeStatistics(nil)
	if s.Cache != nil {
		cached = slices.DeleteFunc(s.Cache.ReadStatistics(), func(v cache.VolumeStatistics) bool {
			return v.MountCount == 0 || cmp.Or(query.Volume, v.Volume) != v.Volume
		})
	}
	samples := make([]serverSample, len(volumes)+len(cached))
	var group sync.WaitGroup
	for index, served := range volumes {
		group.Go(func() { samples[index] = sampleVolume(ctx, served, &query) })
	}
	for index, statistics := range cached {
		group.Go(func() { samples[len(volumes)+index] = s.sampleCache(ctx, statistics, &query) })
	}
	group.Wait()
	return samples, nil
}

// SampleCalls watches the servers' calls for query.Duration. With an error, the result is partial or nil.
func (c *Cluster) SampleCalls(ctx context.Context, query TopQuery) (*Top, error) {
	if err := cmp.Or(query.validate(), c.checkVolume(query.Volume)); err != nil {
		return nil, err
	}
	askedVolume := query.Volume
	if len(c.Client.ClusterMap.ListCaches(query.Volume)) > 0 {
		askedVolume = ""
	}
	answers := askServers[[]serverSample](ctx, c, askedVolume, routeTop, query, query.Duration)
	_, err := collectValues(answers)
	result := &Top{Duration: query.Duration, PrimaryShares: map[string]float64{}}
	volumes, hosts, users, paths, cachedVolumes := tally[string]{}, tally[string]{}, tally[string]{}, tally[string]{}, tally[string]{}
	addRows := func(loads tally[string], rows []Row) {
		for _, row := range rows {
			loads.add(row.Name, row.Load)
		}
	}
	addPaths := func(volume string, rows []Row) {
		for _, row := range rows {
			paths.add(c.joinPath(volume, row.Name), row.Load)
		}
	}
	locations := map[string][]cachedLocation{} // by volume
	for _, answer := range answers {
		for _, sample := range answer.value {
			addRows(volumes, sample.Volumes)
			addRows(hosts, sample.Hosts)
			addRows(users, sample.Users)
			if len(sample.Paths) > 0 { // a volume with paths has its own row
				addPaths(sample.Volumes[0].Name, sample.Paths)
			}
			for _, row := range sample.Caches {
				row.Server, locations[row.Volume] = answer.server.Name, append(locations[row.Volume], sample.Locations...)
				result.Caches = append(result.Caches, row)
				addRows(cachedVolumes, sample.Volumes)
			}
		}
	}
	for volume, samples := range locations {
		rows, pathErr := c.findCachedPaths(ctx, volume, query, samples)
		addPaths(volume, rows)
		if err = errors.Join(err, pathErr); volumes[volume].CallCount > 0 {
			result.PrimaryShares[volume] = 1 - float64(cachedVolumes[volume].CallCount)/float64(volumes[volume].CallCount)
		}
	}
	slices.SortStableFunc(result.Caches, func(a, b CacheRow) int { return cmp.Compare(a.Volume, b.Volume) })
	sort := func(loads tally[string]) []Row { return selectRows(loads, query.SortKey, query.RowCount) }
	result.Volumes, result.Hosts, result.Users, result.Paths = sort(volumes), sort(hosts), sort(users), sort(paths)
	return result, err
}
