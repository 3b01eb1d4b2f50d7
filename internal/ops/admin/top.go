package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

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
	// minRowCount is the hosts and users that each server reports, so that one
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

// watchCalls tallies the selected calls until ctx ends.
func watchCalls(ctx context.Context, served servedVolume, query *TopQuery) *volumeSample {
	var buffers [callBufferCount]callBuffer
	defer served.Volume.WatchCalls(func(source *session.Session, call metrics.Call) {
		request := &call.Request
		if metrics.Classify(request.Op) == metrics.ClassCount || cmp.Or(query.Host, source.Host) != source.Host || query.UID != nil && *query.UID != request.Caller.UID {
			return
		}
		sampled := sampledCall{
			source.Host, request.Caller.UID, sampledLocation{request.Target.Base.ID, strings.Clone(request.Target.Path)},
			Load{1, min(uint64(call.Errno), 1), call.Size, call.Duration},
		}
		buffer := &buffers[source.ID>>1%callBufferCount] // IDs are odd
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
				sample.total.add(served.Name, call.load)
				sample.hosts.add(call.host, call.load)
				sample.users.addBounded(int64(call.uid), otherUID, call.load)
				sample.locations.addBounded(call.location, sampledLocation{path: otherName}, call.load)
			}
		}
	}
	return sample
}

// sampleVolume returns a Top whose paths are relative to the volume.
func sampleVolume(ctx context.Context, served servedVolume, query *TopQuery) Top {
	sample := watchCalls(ctx, served, query)
	users, paths, findPath := tally[string]{}, tally[string]{}, served.Volume.NewPathFinder()
	for uid, load := range sample.users {
		if uid == otherUID {
			users.add(otherName, load)
		} else {
			users.add(strconv.FormatInt(uid, 10), load)
		}
	}
	for location, load := range sample.locations {
		name := path.Join(findPath(location.base), location.path)
		if components := strings.SplitN(name, "/", query.Depth+1); query.Depth > 0 && len(components) > query.Depth {
			name = path.Join(components[:query.Depth]...)
		}
		paths.add(name, load)
	}
	rowCount := max(query.RowCount, minRowCount)
	top := Top{
		Volumes: selectRows(sample.total, query.SortKey, 1), Hosts: selectRows(sample.hosts, query.SortKey, rowCount),
		Users: selectRows(users, query.SortKey, rowCount), Paths: selectRows(paths, query.SortKey, query.RowCount),
	}
	for _, rows := range [...][]Row{top.Hosts, top.Paths} {
		for index := range rows {
			rows[index].Name = metrics.EscapeName(rows[index].Name)
		}
	}
	return top
}

// sampleCalls returns one Top for each volume.
func (s *Service) sampleCalls(request *http.Request, query TopQuery) ([]Top, error) {
	if err := query.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), query.Duration)
	defer cancel()
	volumes := s.listServedVolumes(query.Volume)
	tops := make([]Top, len(volumes))
	var samples sync.WaitGroup
	for index, served := range volumes {
		samples.Go(func() { tops[index] = sampleVolume(ctx, served, &query) })
	}
	samples.Wait()
	return tops, nil
}

// SampleCalls watches the servers' calls for query.Duration. With an error, the result is partial or nil.
func (c *Cluster) SampleCalls(ctx context.Context, query TopQuery) (*Top, error) {
	if err := cmp.Or(query.validate(), c.checkVolume(query.Volume)); err != nil {
		return nil, err
	}
	lists, err := collectValues(askServers[[]Top](ctx, c, query.Volume, routeTop, query, query.Duration))
	volumes, hosts, users, paths := tally[string]{}, tally[string]{}, tally[string]{}, tally[string]{}
	addRows := func(loads tally[string], rows []Row) {
		for _, row := range rows {
			loads.add(row.Name, row.Load)
		}
	}
	for _, top := range slices.Concat(lists...) {
		addRows(volumes, top.Volumes)
		addRows(hosts, top.Hosts)
		addRows(users, top.Users)
		for _, row := range top.Paths { // a volume with paths has its own row
			paths.add(c.joinPath(top.Volumes[0].Name, row.Name), row.Load)
		}
	}
	sort := func(loads tally[string]) []Row { return selectRows(loads, query.SortKey, query.RowCount) }
	return &Top{query.Duration, sort(volumes), sort(hosts), sort(users), sort(paths)}, err
}
