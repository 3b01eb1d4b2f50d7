package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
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
	Listen        string                  `toml:"listen"`
	Identity      string                  `toml:"identity,omitempty"`
	PasswdFile    string                  `toml:"passwd_file,omitempty"`
	GroupFile     string                  `toml:"group_file,omitempty"`
	GetentCommand []string                `toml:"getent_command,omitempty"`
	RootHosts     []string                `toml:"root_hosts,omitempty"`
	Lease         Duration                `toml:"lease"`
	Volumes       map[string]ServerVolume `toml:"volumes"`
}

// ServerVolume is one directory tree that a server exports.
type ServerVolume struct {
	ExportDirectory       string `toml:"export_directory"`
	StateDirectory        string `toml:"state_directory"`
	AllowUnsafeFileSystem bool   `toml:"allow_unsafe_file_system,omitempty"`
}

// LoadServer reads and validates a server file, and fills in the defaults.
func LoadServer(path string) (*Server, error) {
	server := &Server{Identity: IdentityServer}
	source, err := Decode(path, server)
	if err != nil {
		return nil, err
	}
	server.Source = source
	_, listenError := splitAddress(server.Listen)
	return server, errors.Join(
		source.WrapError("listen", listenError),
		server.validateIdentity(),
		source.CheckDuration("lease", server.Lease),
		server.validate(source),
		server.validateVolumes(),
	)
}

func (s *Server) validateIdentity() error {
	switch {
	case !slices.Contains([]string{IdentityServer, IdentityDirectory, IdentityClient}, s.Identity):
		return s.Source.WrapError("identity", fmt.Errorf(`expected "server", "directory" or "client", got %q`, s.Identity))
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

func (s *Server) validateVolumes() error {
	if len(s.Volumes) == 0 {
		return s.Source.WrapError("volumes", errNoVolumes)
	}
	var errs []error
	directories := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(s.Volumes)) {
		volume, key := s.Volumes[name], "volumes."+name
		errs = append(errs,
			s.Source.WrapError(key, checkVolumeName(name)),
			s.Source.resolvePath(key+".export_directory", &volume.ExportDirectory, checkDirectory),
			s.Source.resolvePath(key+".state_directory", &volume.StateDirectory),
		)
		directories[key+".export_directory"], directories[key+".state_directory"] = volume.ExportDirectory, volume.StateDirectory
		s.Volumes[name] = volume
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	return s.Source.checkDisjoint(directories)
}

func checkDirectory(path string) error {
	info, err := os.Stat(path)
	if err == nil && !info.IsDir() {
		return fmt.Errorf("%s is not a directory", path)
	}
	return err
}

// checkDisjoint reports a path that equals or lies inside another. paths maps
// each key to its clean absolute path.
func (s Source) checkDisjoint(paths map[string]string) error {
	getPrefix := func(key string) string { return strings.TrimSuffix(paths[key], "/") + "/" }
	// In this order, a path that contains others directly precedes one of them.
	keys := slices.SortedFunc(maps.Keys(paths), func(a, b string) int {
		return cmp.Or(strings.Compare(getPrefix(a), getPrefix(b)), strings.Compare(a, b))
	})
	for index := 1; index < len(keys); index++ {
		if outer, inner := keys[index-1], keys[index]; strings.HasPrefix(getPrefix(inner), getPrefix(outer)) {
			return s.WrapError(inner, fmt.Errorf("%q must be outside %q (%s)", paths[inner], paths[outer], outer))
		}
	}
	return nil
}
