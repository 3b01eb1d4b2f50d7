package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Values of Server.Identity.
const (
	IdentityServer    = "server"    // the server's passwd and group files limit each caller's groups
	IdentityDirectory = "directory" // the server's NSS (LDAP, SSSD) limits them
	IdentityClient    = "client"    // credentials are taken as the client sends them
)

// Server is the configuration of `nelfs server`.
type Server struct {
	Source Source `toml:"-"`
	Process
	Listen         string                  `toml:"listen"`
	Identity       string                  `toml:"identity,omitempty"`
	PasswdFile     string                  `toml:"passwd_file,omitempty"`
	GroupFile      string                  `toml:"group_file,omitempty"`
	GetentCommand  []string                `toml:"getent_command,omitempty"`
	RootHosts      []string                `toml:"root_hosts,omitempty"`
	Lease          Duration                `toml:"lease"`
	Volumes        map[string]ServerVolume `toml:"volumes,omitempty"`
	ClusterMapFile string                  `toml:"cluster_map,omitempty"`
	// CoordinatorDirectory holds the embedded etcd's data, if this server is a coordinator.
	CoordinatorDirectory string   `toml:"coordinator_directory,omitempty"`
	EtcdTLS              *EtcdTLS `toml:"etcd_tls,omitempty"`
	// CatchUpRate limits the copy to a standby that is behind. 0 selects the default.
	CatchUpRate int64 `toml:"catch_up_bytes_per_second,omitempty"`
	// AuthorityDirectory is set on the one server that the map names as its authority.
	AuthorityDirectory string     `toml:"authority_directory,omitempty"`
	ClusterMap         ClusterMap `toml:"-"` // zero without ClusterMapFile
}

// EtcdTLS names the PEM files for connecting to an external etcd.
type EtcdTLS struct {
	CA          string `toml:"ca"`
	Certificate string `toml:"certificate"`
	Key         string `toml:"key"`
}

func (t *EtcdTLS) validate(source Source) error {
	if t == nil {
		return nil
	}
	return errors.Join(
		source.resolvePath("etcd_tls.ca", &t.CA, checkReadable),
		source.resolvePath("etcd_tls.certificate", &t.Certificate, checkReadable),
		source.resolvePath("etcd_tls.key", &t.Key, checkReadable),
	)
}

// ServerVolume is one directory tree that a server exports.
type ServerVolume struct {
	ExportDirectory       string `toml:"export_directory"`
	StateDirectory        string `toml:"state_directory"`
	AllowUnsafeFileSystem bool   `toml:"allow_unsafe_file_system,omitempty"`

	// ListVolumes takes these from the volume's Route, the path only from a signed map.
	ID            uint64 `toml:"-" json:"-"`
	NamespacePath string `toml:"-" json:"-"`
	IsReadOnly    bool   `toml:"-" json:",omitempty"`
}

// LoadServer reads and validates a server file, and fills in the defaults.
func LoadServer(path string) (*Server, error) {
	server := &Server{Identity: IdentityServer, CoordinatorDirectory: "/var/lib/nelfs/etcd"}
	source, err := Decode(path, server)
	if err != nil {
		return nil, addRemedy(err, "create a cluster with `nelfs init`, or join one with `nelfs join TOKEN`")
	}
	server.Source = source
	_, listenError := SplitAddress(server.Listen)
	var rateError error
	if server.CatchUpRate < 0 {
		rateError = fmt.Errorf("expected a positive number, or 0 for the default, got %d", server.CatchUpRate)
	}
	return server, errors.Join(
		source.WrapError("catch_up_bytes_per_second", rateError),
		source.WrapError("listen", listenError),
		server.validateIdentity(),
		source.CheckDuration("lease", server.Lease),
		server.validate(source),
		source.checkLocalVolumes(server.Volumes, checkDirectory),
		source.resolvePath("coordinator_directory", &server.CoordinatorDirectory),
		server.EtcdTLS.validate(source),
		server.loadClusterMap(),
	)
}

// GetWitnessPath returns the file in which server stores the log position of volume.
// It changes with each flush, so it is never below /etc.
func (s *Server) GetWitnessPath(server, volume string) string {
	return filepath.Join(s.GetDataDirectory("witnesses"), url.PathEscape(volume+"@"+server))
}

// GetDataDirectory returns the directory with that name beside the server file or, if that is below /etc, in /var/lib/nelfs.
func (s *Server) GetDataDirectory(name string) string {
	if directory := s.Source.GetAbsolutePath(name); !strings.HasPrefix(directory, "/etc/") {
		return directory
	}
	return filepath.Join("/var/lib/nelfs", name)
}

// ListVolumes returns the volumes of the server file, and those that clusterMap
// assigns to this server, whose certificate has the given name.
func (s *Server) ListVolumes(name string, clusterMap ClusterMap) map[string]ServerVolume {
	volumes := map[string]ServerVolume{}
	maps.Copy(volumes, clusterMap.Servers[name].Volumes)
	maps.Copy(volumes, s.Volumes)
	for volumeName, volume := range volumes {
		volume.ID, volume.IsReadOnly = clusterMap.Volumes[volumeName].ID, clusterMap.Volumes[volumeName].IsReadOnly()
		if clusterMap.Authority != "" { // A map that is written by hand may differ between hosts.
			volume.NamespacePath = clusterMap.Volumes[volumeName].Path
		}
		volumes[volumeName] = volume
	}
	return volumes
}

// AddRootHosts returns clusterMap with the root hosts of the server file too.
func (s *Server) AddRootHosts(clusterMap ClusterMap) ClusterMap {
	clusterMap.RootHosts = slices.Concat(s.RootHosts, clusterMap.RootHosts)
	return clusterMap
}

func (s *Server) loadClusterMap() (err error) {
	if s.ClusterMapFile == "" && s.AuthorityDirectory == "" {
		if len(s.Volumes) == 0 {
			return s.Source.WrapError("volumes", errors.New("at least one [volumes.NAME] table is required without cluster_map"))
		}
		return nil
	}
	if err := s.Source.resolvePath("cluster_map", &s.ClusterMapFile, checkReadable); err != nil {
		return err
	}
	if s.ClusterMap, err = LoadClusterMap(s.ClusterMapFile); err != nil {
		return err
	}
	// The authority does not know these names, and would give them to any host with a token.
	if s.ClusterMap.Authority != "" && len(s.RootHosts) > 0 && !slices.Contains(s.RootHosts, "*") {
		return s.Source.WrapError("root_hosts", errors.New("the cluster map lists the root hosts; remove this key and run `nelfs host grant-root NAME`"))
	}
	if s.AuthorityDirectory == "" {
		return nil
	}
	return s.Source.resolvePath("authority_directory", &s.AuthorityDirectory, checkDirectory)
}

// CheckIdentity validates a value of Server.Identity.
func CheckIdentity(identity string) error {
	if !slices.Contains([]string{IdentityServer, IdentityDirectory, IdentityClient}, identity) {
		return fmt.Errorf(`expected "server", "directory" or "client", got %q`, identity)
	}
	return nil
}

func (s *Server) validateIdentity() error {
	switch {
	case CheckIdentity(s.Identity) != nil:
		return s.Source.WrapError("identity", CheckIdentity(s.Identity))
	case s.Identity != IdentityDirectory && s.GetentCommand != nil:
		return s.Source.WrapError("getent_command", fmt.Errorf("it has no effect with identity = %q", s.Identity))
	case s.Identity == IdentityServer:
		s.PasswdFile, s.GroupFile = cmp.Or(s.PasswdFile, "/etc/passwd"), cmp.Or(s.GroupFile, "/etc/group")
		return errors.Join(
			s.Source.resolvePath("passwd_file", &s.PasswdFile, checkReadable),
			s.Source.resolvePath("group_file", &s.GroupFile, checkReadable),
		)
	case s.PasswdFile != "" || s.GroupFile != "":
		return s.Source.WrapError("identity", fmt.Errorf(`passwd_file and group_file have no effect with %q; remove them or use "server"`, s.Identity))
	}
	return nil
}

// CheckVolumes validates this server's volumes, whose paths are absolute.
func CheckVolumes(volumes map[string]ServerVolume) error { return Source{}.checkLocalVolumes(volumes) }

// checkLocalVolumes is checkVolumes for the volumes of this host.
func (s Source) checkLocalVolumes(volumes map[string]ServerVolume, exportChecks ...func(string) error) error {
	if err := s.checkVolumes("", volumes, exportChecks...); err != nil || len(volumes) < 2 {
		return err
	}
	return s.checkLocations(volumes)
}

// checkVolumes validates one server's volumes, whose keys start with prefix, and
// makes their paths absolute.
func (s Source) checkVolumes(prefix string, volumes map[string]ServerVolume, exportChecks ...func(string) error) error {
	var errs []error
	directories := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(volumes)) {
		volume, key := volumes[name], prefix+"volumes."+name
		errs = append(errs,
			s.WrapError(key, CheckVolumeName(name)),
			s.resolvePath(key+".export_directory", &volume.ExportDirectory, exportChecks...),
			s.resolvePath(key+".state_directory", &volume.StateDirectory),
		)
		directories[key+".export_directory"], directories[key+".state_directory"] = volume.ExportDirectory, volume.StateDirectory
		volumes[name] = volume
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return s.checkDisjoint(directories)
}

func checkDirectory(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		return fmt.Errorf("%s is not a directory", path)
	}
	return err
}

// checkDisjoint reports each path that equals or lies inside another. paths maps
// each key to its clean absolute path.
func (s Source) checkDisjoint(paths map[string]string) error {
	getPrefix := func(key string) string { return strings.TrimSuffix(paths[key], "/") + "/" }
	// In this order, a path directly precedes those that it contains.
	keys := slices.SortedFunc(maps.Keys(paths), func(a, b string) int {
		return cmp.Or(strings.Compare(getPrefix(a), getPrefix(b)), strings.Compare(a, b))
	})
	var errs []error
	outer := ""
	for _, key := range keys {
		if outer != "" && strings.HasPrefix(getPrefix(key), getPrefix(outer)) {
			errs = append(errs, s.WrapError(key, fmt.Errorf("%q must be outside %q (%s)", paths[key], paths[outer], outer)))
		} else {
			outer = key
		}
	}
	return errors.Join(errs...)
}
