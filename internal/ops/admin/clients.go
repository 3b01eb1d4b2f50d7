package admin

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/storage/volume"
)

// evictionDuration covers a server's probe of the client, and the client's page lease.
const evictionDuration = 12 * time.Second

// Selection picks sessions. An empty field matches all.
type Selection struct {
	Volume string `json:"volume"`
	Mount
}

func (s Selection) matches(mount Mount) bool {
	return cmp.Or(s.Host, mount.Host) == mount.Host && cmp.Or(s.Mountpoint, mount.Mountpoint) == mount.Mountpoint
}

// ClientState sums one mount's sessions.
type ClientState struct {
	Mount
	SessionCount   int           `json:"sessions"`
	ConnectedCount int           `json:"connected"`
	Silence        time.Duration `json:"silence_ns"` // the longest
	HoldCount      int64         `json:"holds"`
	LockCount      int           `json:"locks"`
}

type clientTable map[Mount]ClientState

func (t clientTable) add(state ClientState) {
	sum := t[state.Mount]
	t[state.Mount] = ClientState{
		state.Mount, sum.SessionCount + state.SessionCount, sum.ConnectedCount + state.ConnectedCount,
		max(sum.Silence, state.Silence), sum.HoldCount + state.HoldCount, sum.LockCount + state.LockCount,
	}
}

func (t clientTable) list() []ClientState {
	states := slices.AppendSeq(make([]ClientState, 0, len(t)), maps.Values(t))
	slices.SortFunc(states, func(a, b ClientState) int { return a.compare(b.Mount) })
	return states
}

func (s *Service) listClients(_ *http.Request, selection Selection) ([]ClientState, error) {
	table := clientTable{}
	for _, served := range s.listServedVolumes(selection.Volume) {
		for _, listed := range served.Volume.ListSessions() {
			state := ClientState{Mount: describeMount(listed.Session), SessionCount: 1, Silence: listed.Silence, HoldCount: listed.HoldCount, LockCount: listed.LockCount}
			if listed.IsConnected {
				state.ConnectedCount = 1
			}
			if selection.matches(state.Mount) {
				table.add(state)
			}
		}
	}
	return table.list(), nil
}

// ListClients returns the selected mounts. With an error, the result is partial.
func (c *Cluster) ListClients(ctx context.Context, selection Selection) ([]ClientState, error) {
	if err := c.checkVolume(selection.Volume); err != nil {
		return nil, err
	}
	lists, err := collectValues(askServers[[]ClientState](ctx, c, selection.Volume, routeClients, selection, 0))
	table := clientTable{}
	for _, state := range slices.Concat(lists...) {
		table.add(state)
	}
	return table.list(), err
}

type evictionRequest struct {
	Selection
	IsForced bool `json:"force"`
}

// Eviction is the result for one session.
type Eviction struct {
	Mount
	Volume    string `json:"volume"`
	LockCount int    `json:"locks"`
	Error     string `json:"error,omitempty"`
}

func (s *Service) evictClients(origin *http.Request, request evictionRequest) ([]Eviction, error) {
	if request.Host == "" {
		return nil, errors.New("an eviction needs a host; `nelfs clients` lists the hosts")
	}
	var (
		results   []Eviction
		mu        sync.Mutex // guards results
		evictions sync.WaitGroup
	)
	for _, served := range s.listServedVolumes(request.Volume) {
		for _, listed := range served.Volume.ListSessions() {
			result := Eviction{Mount: describeMount(listed.Session), Volume: served.Name, LockCount: listed.LockCount}
			if !request.matches(result.Mount) {
				continue
			}
			evictions.Go(func() {
				if err := served.Volume.Evict(listed.Session, request.IsForced, control.GetPeer(origin).Name); errors.Is(err, volume.ErrClientAlive) {
					result.Error = err.Error() + "; unmount it, or use --force and let its programs lose their locks"
				} else if err != nil {
					result.Error = err.Error()
				}
				mu.Lock()
				defer mu.Unlock()
				results = append(results, result)
			})
		}
	}
	evictions.Wait()
	return results, nil
}

// Evict ends the selected sessions of one host. With an error, the result is partial.
func (c *Cluster) Evict(ctx context.Context, selection Selection, isForced bool) ([]Eviction, error) {
	if err := c.checkVolume(selection.Volume); err != nil {
		return nil, err
	}
	lists, err := collectValues(askServers[[]Eviction](ctx, c, selection.Volume, routeEvict, evictionRequest{selection, isForced}, evictionDuration))
	results := slices.Concat(lists...)
	slices.SortFunc(results, func(a, b Eviction) int { return cmp.Or(a.compare(b.Mount), cmp.Compare(a.Volume, b.Volume)) })
	return results, err
}
