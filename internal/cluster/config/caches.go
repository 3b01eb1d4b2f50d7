package config

import (
	"fmt"
	"slices"
	"strings"
)

// CacheSelection says which servers may cache a volume: CachesAuto, CachesNone, or
// their names with commas in between. The empty value means DefaultCaches.
type CacheSelection string

// The keywords of a CacheSelection.
const (
	CachesAuto CacheSelection = "auto" // every server
	CachesNone CacheSelection = "none"
)

// DefaultCaches applies to a volume that has no selection.
const DefaultCaches = CachesAuto

// listNames returns nil for a keyword.
func (s CacheSelection) listNames() (names []string) {
	if s == "" || s == CachesAuto || s == CachesNone {
		return nil
	}
	for name := range strings.SplitSeq(string(s), ",") {
		names = append(names, strings.TrimSpace(name))
	}
	return names
}

// CheckCaches reports whether selection is a keyword, or names servers of m.
func (m ClusterMap) CheckCaches(selection CacheSelection) error {
	for _, name := range selection.listNames() {
		if _, exists := m.Servers[name]; !exists {
			return fmt.Errorf("expected %q, %q or names of servers with commas in between, but there is no server %q", CachesAuto, CachesNone, name)
		}
	}
	return nil
}

// AllowsCache reports whether server may cache volume. That trusts it with all of the volume's data.
func (m ClusterMap) AllowsCache(volume, server string) bool {
	route, isVolume := m.Volumes[volume]
	if settings, isServer := m.Servers[server]; !isVolume || !isServer || settings.IsRevoked {
		return false
	}
	return route.GetCaches() == CachesAuto || slices.Contains(route.GetCaches().listNames(), server)
}

// ListCaches returns the servers that may cache volume, sorted by name. They can include its primary.
func (m ClusterMap) ListCaches(volume string) []Endpoint {
	return slices.DeleteFunc(m.ListServers(), func(server Endpoint) bool { return !m.AllowsCache(volume, server.Name) })
}

// RemoveServer deletes a server from m, with its copies of snapshots, and from each CacheSelection, so that a later server of that name is not trusted.
func (m ClusterMap) RemoveServer(server string) {
	delete(m.Servers, server)
	for volume, route := range m.Volumes {
		if len(route.Snapshots) > 0 {
			route.Snapshots = removeSnapshotServer(route.Snapshots, server)
			m.Volumes[volume] = route
		}
		names := route.GetCaches().listNames()
		if !slices.Contains(names, server) {
			continue
		}
		route.Caches = new(CachesNone)
		if names = slices.DeleteFunc(names, func(name string) bool { return name == server }); len(names) > 0 {
			route.Caches = new(CacheSelection(strings.Join(names, ",")))
		}
		m.Volumes[volume] = route
	}
}
