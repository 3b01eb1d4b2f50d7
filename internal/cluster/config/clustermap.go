package config

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"path"
	"slices"
	"strconv"
)

// MapFormat is the format of the cluster maps that this version reads and writes.
const MapFormat = 1

// ClusterMap names the servers of a cluster and routes each volume of the
// shared namespace to them. An authority signs it, or it is written by hand.
type ClusterMap struct {
	// Signature is the first line of a signed map, and covers all the others.
	Signature string `toml:"signature,omitempty"`
	Format    int    `toml:"format,omitempty"`
	// Version grows with each change that the authority makes.
	Version uint64 `toml:"version,omitempty"`
	// Authority names the server that signs the map. It is empty in a map that
	// is written by hand, which no process replaces.
	Authority string `toml:"authority,omitempty"`
	// CertificateLifetime applies to the certificates that the authority issues.
	CertificateLifetime Duration `toml:"certificate_lifetime,omitempty"`
	// RootHosts are the clients whose root user no server squashes.
	RootHosts []string `toml:"root_hosts,omitempty"`
	// HostGroups replace the groups in the named clients' certificates. In a request to the
	// authority nil keeps them, since an older command omits them.
	HostGroups map[string][]string `toml:"host_groups,inline,omitempty"`
	// RevokedUsers are denied by every server with IdentityServer, whatever its files list.
	RevokedUsers []Revocation `toml:"revoked_users,omitempty"`
	// DeletedTokens keep a restored authority from accepting them. Only it reads and changes them.
	DeletedTokens []string `toml:"deleted_tokens,omitempty" json:"-"`
	// Coordinators name the servers that embed etcd, unless EtcdEndpoints
	// names an external one.
	Coordinators  []string `toml:"coordinators,omitempty"`
	EtcdEndpoints []string `toml:"etcd_endpoints,omitempty"`
	// RevocationList is in PEM form. Each host copies it to its TLS.RevocationList.
	RevocationList string               `toml:"revocation_list,omitempty,multiline"`
	Servers        map[string]MapServer `toml:"servers,omitempty"`
	Volumes        map[string]Route     `toml:"volumes,omitempty"`
}

// MapServer describes one server. Its key is the name in its certificate.
type MapServer struct {
	Address string `toml:"address"` // HOST:PORT
	// IsRevoked marks a server whose replacement has not joined yet.
	IsRevoked bool `toml:"revoked,omitempty"`
	// Disks are directories in which a repair may create replicas. In a request to the
	// authority nil keeps them, since an older command omits them.
	Disks []string `toml:"disks,omitempty"`
	// Volumes are served in addition to those of the server's own file.
	Volumes map[string]ServerVolume `toml:"volumes,omitempty"`
}

// Route locates one volume.
type Route struct {
	Path string `toml:"path"` // in the namespace, such as "/projects/a"
	// ID tells a volume from a removed one with the same name. The authority's
	// maps have the Version that added it.
	ID uint64 `toml:"id,omitempty"`
	// Servers hold a replica each. The first is the volume's first primary.
	Servers []string `toml:"servers,omitempty"`
	// Replacement is empty, or has one of Servers and the server that is catching up to take its position.
	// In a request to the authority nil keeps it, since an older command omits it.
	Replacement []string `toml:"replacement,omitempty"`
	// MoveTarget is empty, or the second of Servers while a drain moves an unmirrored volume to it. The authority keeps it for that long.
	MoveTarget string `toml:"move_target,omitempty" json:",omitempty"`
	// Snapshots are in the order of their creation. In a request to the authority nil keeps them, as for Replacement.
	Snapshots []Snapshot `toml:"snapshots,inline,omitempty"`
	// Quotas are those of directories. In a request to the authority nil keeps them too.
	Quotas []Quota `toml:"quotas,inline,omitempty"`
	VolumeOptions

	// ParseClusterMap derives these from the route's key and from Servers.
	Name      string     `toml:"-" json:"-"`
	Endpoints []Endpoint `toml:"-" json:"-"`
}

// GetReplacement returns the two servers of Replacement, or empty names.
func (r Route) GetReplacement() (outgoing, successor string) {
	if len(r.Replacement) != 2 {
		return "", ""
	}
	return r.Replacement[0], r.Replacement[1]
}

// ListMembers returns Servers, and then the successor of Replacement.
func (r Route) ListMembers() []string {
	if _, successor := r.GetReplacement(); successor != "" {
		return append(slices.Clone(r.Servers), successor)
	}
	return r.Servers
}

func (m ClusterMap) checkReplacement(route Route) error {
	outgoing, successor := route.GetReplacement()
	if len(route.Replacement) > 0 && (len(route.Servers) < MaxReplicaCount || !slices.Contains(route.Servers, outgoing) || slices.Contains(route.Servers, successor)) {
		return fmt.Errorf("expected one of a mirrored volume's servers %q and a third server, got %q", route.Servers, route.Replacement)
	}
	return m.checkServerNames(route.Replacement, 2)
}

const (
	// MaxReplicaCount is a primary and a standby.
	MaxReplicaCount = 2
	// CoordinatorCount is the smallest etcd cluster that outlives one of its members.
	CoordinatorCount = 3
)

// Endpoint is what a host needs to connect to a server.
type Endpoint struct{ Name, Address string }

func (e Endpoint) String() string { return fmt.Sprintf("%s (%s)", e.Name, e.Address) }

// GetControlAddress returns the address of the control API of the server whose
// valid HOST:PORT is address: the next port.
func GetControlAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	number, _ := strconv.Atoi(port)
	return net.JoinHostPort(host, strconv.Itoa(number+1))
}

// Clone returns a copy that shares nothing with m, and whose maps, Disks, Replacement, Snapshots, Quotas and RevokedUsers are not nil.
func (m ClusterMap) Clone() ClusterMap {
	clone := m
	clone.RootHosts, clone.Coordinators, clone.EtcdEndpoints = slices.Clone(m.RootHosts), slices.Clone(m.Coordinators), slices.Clone(m.EtcdEndpoints)
	clone.RevokedUsers, clone.DeletedTokens = append([]Revocation{}, m.RevokedUsers...), slices.Clone(m.DeletedTokens)
	clone.HostGroups = maps.Collect(maps.All(m.HostGroups)) // A host's list is replaced whole.
	clone.Servers, clone.Volumes = map[string]MapServer{}, map[string]Route{}
	for name, server := range m.Servers {
		server.Disks, server.Volumes = append([]string{}, server.Disks...), maps.Collect(maps.All(server.Volumes))
		clone.Servers[name] = server
	}
	for name, route := range m.Volumes {
		route.Servers, route.Endpoints, route.Replacement = slices.Clone(route.Servers), slices.Clone(route.Endpoints), append([]string{}, route.Replacement...)
		route.Snapshots = append([]Snapshot{}, route.Snapshots...) // A snapshot's Servers are replaced whole.
		route.Quotas = append([]Quota{}, route.Quotas...)
		clone.Volumes[name] = route
	}
	return clone
}

// GetEndpoint returns the endpoint of the named server.
func (m ClusterMap) GetEndpoint(server string) Endpoint {
	return Endpoint{Name: server, Address: m.Servers[server].Address}
}

// ListServers returns every server, sorted by name.
func (m ClusterMap) ListServers() []Endpoint {
	return m.getEndpoints(slices.Sorted(maps.Keys(m.Servers)))
}

// ListEndpoints returns the servers that may be the named volume's primary.
func (m ClusterMap) ListEndpoints(volume string) []Endpoint {
	route, _ := m.FindRoute(volume)
	return m.getEndpoints(route.ListMembers())
}

func (m ClusterMap) getEndpoints(servers []string) (endpoints []Endpoint) {
	for _, server := range servers {
		endpoints = append(endpoints, m.GetEndpoint(server))
	}
	return endpoints
}

// LoadClusterMap reads and validates a cluster map, and fills in the defaults.
func LoadClusterMap(file string) (ClusterMap, error) {
	file, text, err := readText(file)
	if err != nil {
		return ClusterMap{}, err
	}
	return ParseClusterMap(file, text)
}

// ParseClusterMap is LoadClusterMap for text that is already in memory. Errors
// start with origin. It does not verify the signature.
func ParseClusterMap(origin string, text []byte) (ClusterMap, error) {
	m := ClusterMap{Servers: map[string]MapServer{}, Volumes: map[string]Route{}}
	source, err := decodeTOML(origin, uncommentKeys(text), &m)
	if m.Format > MapFormat { // It explains any unknown key.
		return m, source.WrapError("format", fmt.Errorf("this program reads format %d, not %d; upgrade nelfs", MapFormat, m.Format))
	} else if err != nil {
		return m, err
	}
	paths := map[string]string{}
	var errs []error
	for _, name := range slices.Sorted(maps.Keys(m.Volumes)) {
		route, key := m.Volumes[name], "volumes."+name
		if len(route.Servers) == 0 {
			errs = append(errs, source.WrapError(key+".servers", errRequired))
		}
		errs = append(errs,
			source.WrapError(key, CheckVolumeName(name)),
			source.WrapError(key+".path", checkNamespacePath(route.Path)),
			source.WrapError(key+".servers", m.checkServerNames(route.Servers, MaxReplicaCount)),
			source.WrapError(key+".replacement", m.checkReplacement(route)),
			source.WrapError(key+".caches", m.CheckCaches(route.GetCaches())),
			source.WrapError(key+".export", route.Export.Check()),
			source.WrapError(key+".snapshots", m.checkSnapshots(route)),
			source.WrapError(key+".snapshot_schedule", route.SnapshotSchedule.Check()),
			source.WrapError(key+".quotas", checkQuotas(route.Quotas)),
			route.validate(source, key),
		)
		if len(route.Servers) > 1 && route.IsReadOnly() {
			errs = append(errs, source.WrapError(key+".servers", errors.New("a read-only volume has no standby; copy its tree, and add that as a volume")))
		}
		if len(route.Servers) > 1 && len(m.Coordinators)+len(m.EtcdEndpoints) == 0 {
			errs = append(errs, source.WrapError(key+".servers", errors.New("a mirrored volume needs coordinators or etcd_endpoints")))
		}
		route.Name, route.Path, route.Endpoints = name, path.Clean(route.Path), m.getEndpoints(route.ListMembers())
		m.Volumes[name], paths[key+".path"] = route, route.Path
	}
	if err := errors.Join(append(errs, m.validateServers(source), source.WrapError("host_groups", m.checkHostGroups()))...); err != nil {
		return m, err
	}
	return m, source.checkDisjoint(paths)
}

func (m ClusterMap) validateServers(source Source) error {
	if len(m.Servers) == 0 {
		return source.WrapError("servers", errors.New("at least one [servers.NAME] table is required"))
	}
	errs := []error{source.WrapError("coordinators", m.checkServerNames(m.Coordinators, CoordinatorCount)), source.CheckDuration("certificate_lifetime", m.CertificateLifetime)}
	if m.Authority != "" {
		errs = append(errs, source.WrapError("authority", m.checkServerNames([]string{m.Authority}, 1)))
	}
	if len(m.Coordinators) > 0 && len(m.EtcdEndpoints) > 0 {
		errs = append(errs, source.WrapError("etcd_endpoints", errors.New("it excludes coordinators; remove one of the two")))
	}
	for _, name := range slices.Sorted(maps.Keys(m.Servers)) {
		server, key := m.Servers[name], "servers."+name
		errs = append(errs, source.WrapError(key+".address", CheckAddress(server.Address)), source.checkVolumes(key+".", server.Volumes))
	}
	return errors.Join(errs...)
}

func (m ClusterMap) checkServerNames(names []string, maxCount int) error {
	if len(names) > maxCount {
		return fmt.Errorf("expected at most %d servers, got %q", maxCount, names)
	}
	for index, name := range names {
		if _, ok := m.Servers[name]; !ok {
			return fmt.Errorf("there is no [servers.%q] table", name)
		} else if slices.Index(names, name) != index {
			return fmt.Errorf("server %q is listed twice", name)
		}
	}
	return nil
}

func checkNamespacePath(namespacePath string) error {
	if !path.IsAbs(namespacePath) {
		return fmt.Errorf(`expected an absolute path such as "/projects", got %q`, namespacePath)
	}
	return nil
}
