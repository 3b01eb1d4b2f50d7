package control

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// RouteChangeMap takes a config.ClusterMap with the Version that it was derived
// from, and returns the text of the next signed map. Only the authority serves it.
const RouteChangeMap = "POST /v1/map"

const (
	// maxChangeAttempts lets that many administrators change the map at the same time.
	maxChangeAttempts = 100
	publishTimeout    = 10 * time.Second
)

// LoadAdmin returns the follower of the administrator file at path.
func LoadAdmin(path string, logger *slog.Logger) (*Follower, error) {
	settings, err := config.LoadAdmin(path)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.LoadCredentials(settings.Source, settings.TLS, pki.RoleAdmin)
	if err != nil {
		return nil, err
	}
	return NewFollower(settings.ClusterMapFile, credentials, logger)
}

// PreviewChange returns the result of edit on a copy of the current map.
func (f *Follower) PreviewChange(edit func(*config.ClusterMap) error) (config.ClusterMap, error) {
	clusterMap := f.GetMap().Clone()
	if err := edit(&clusterMap); err != nil {
		return clusterMap, err
	}
	return clusterMap, CheckMap(clusterMap)
}

// ChangeMap has the authority sign the result of edit, and publishes it. edit
// runs again if somebody else changes the map first.
func (f *Follower) ChangeMap(ctx context.Context, edit func(*config.ClusterMap) error) error {
	for attempt := 1; ; attempt++ {
		previous := f.GetMap().ClusterMap
		clusterMap, err := f.PreviewChange(edit)
		if err != nil {
			return err
		}
		// The authority is asked at its edited address, so a wrong one is never signed.
		if err := f.requestChange(ctx, NewClient(f.credentials, clusterMap), RouteChangeMap, clusterMap, previous); !errors.Is(err, ErrConflict) {
			return err
		}
		f.CatchUp(ctx) // This also updates an authority that is behind.
		if attempt == maxChangeAttempts {
			return fmt.Errorf("%w, %d times; repeat the command", ErrConflict, attempt)
		}
	}
}

// RequestChange calls a route of the authority that returns a signed map, which
// every server must then confirm.
func (f *Follower) RequestChange(ctx context.Context, route string, input any) error {
	return f.requestChange(ctx, f.NewClient(), route, input, config.ClusterMap{})
}

func (f *Follower) requestChange(ctx context.Context, client *Client, route string, input any, previous config.ClusterMap) error {
	var text []byte
	if err := client.CallAuthority(ctx, route, input, &text); err != nil {
		return err
	}
	if err := f.Install(text); err != nil {
		return err
	}
	return f.publish(ctx, previous)
}

// publish has every server install and act on the current map. The error names
// each server that did not confirm although the change from previous concerns it.
// Any other is only a warning, since in a large cluster one is always down.
func (f *Follower) publish(ctx context.Context, previous config.ClusterMap) error {
	current, client := f.GetMap(), f.NewClient()
	servers := slices.DeleteFunc(current.ListServers(), func(server config.Endpoint) bool { return current.Servers[server.Name].IsRevoked })
	errs := make([]error, len(servers))
	var group sync.WaitGroup
	for index, server := range servers {
		isRequired, timeout := isAffected(server.Name, previous, current.ClusterMap), catchUpTimeout
		if isRequired {
			timeout = publishTimeout
		}
		group.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			if err := client.Call(ctx, server, routePutMap, current.Text, nil); isRequired {
				errs[index] = err
			} else if err != nil {
				f.logger.Warn("a server that this change does not concern will get it later", "error", err)
			}
		})
	}
	group.Wait()
	if errs = slices.DeleteFunc(errs, func(err error) bool { return err == nil }); len(errs) > 0 {
		return fmt.Errorf("the change is saved, but %d of %d servers did not confirm it; each applies it once it reaches another server:\n%w",
			len(errs), len(servers), errors.Join(errs...))
	}
	return nil
}

// isAffected reports whether the change from previous to current has not
// succeeded until server has acted on it.
func isAffected(server string, previous, current config.ClusterMap) bool {
	isDenied := func(host string) bool { return !slices.Contains(current.RootHosts, host) }
	if previous.RevocationList != current.RevocationList || slices.ContainsFunc(previous.RootHosts, isDenied) ||
		!slices.Equal(previous.RevokedUsers, current.RevokedUsers) || previous.Servers[server].Address != current.Servers[server].Address {
		return true
	}
	haveRulesChanged := func(name string) bool {
		before, after := previous.Volumes[name].Export, current.Volumes[name].Export
		return !reflect.DeepEqual(before, after) || after != nil && !maps.EqualFunc(previous.HostGroups, current.HostGroups, slices.Equal)
	}
	for name := range current.Servers[server].Volumes {
		before, after := previous.Volumes[name], current.Volumes[name]
		if !slices.Equal(before.ListMembers(), after.ListMembers()) || before.GetLease() != after.GetLease() || before.GetCaches() != after.GetCaches() || haveRulesChanged(name) {
			return true
		}
	}
	for name, route := range current.Volumes {
		if slices.ContainsFunc(route.Snapshots, func(snapshot config.Snapshot) bool { return slices.Contains(snapshot.Servers, server) }) && haveRulesChanged(name) {
			return true
		}
	}
	// A server that loses only its replica may well be dead.
	for name := range previous.Servers[server].Volumes {
		if _, ok := current.Volumes[name]; !ok {
			return true
		}
	}
	return false
}
