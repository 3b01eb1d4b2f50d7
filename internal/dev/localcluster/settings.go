package localcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/dev/loopimage"
)

// Values of Settings.Disk.
const (
	DiskImage     = "image"
	DiskDirectory = "directory"
)

const maxNodeCount = 1000

// Settings describe a cluster, and are kept in its cluster.toml.
type Settings struct {
	Servers    int             `toml:"servers"`
	Clients    int             `toml:"clients"`
	Replicas   int             `toml:"replicas"`
	Identity   string          `toml:"identity"`
	PasswdFile string          `toml:"passwd_file"`
	GroupFile  string          `toml:"group_file"`
	Disk       string          `toml:"disk"`
	FileSystem string          `toml:"file_system"`
	Delay      config.Duration `toml:"delay"`
	Lease      config.Duration `toml:"lease"`
	IsHard     bool            `toml:"hard,omitempty"`
	// CacheServers is the number of further servers, which have no volume.
	CacheServers int                   `toml:"cache_servers,omitempty"`
	Caches       config.CacheSelection `toml:"caches,omitempty"`
	// WriteCache gives the images a volatile write cache; see loopimage.Image.
	WriteCache bool `toml:"write_cache,omitempty"`

	// The remaining settings have no flag.
	ImageSize int64    `toml:"image_size"` // in bytes; applies to new images
	RootHosts []string `toml:"root_hosts"`
	// Proxies holds, by node and server name, an address that the node
	// connects to instead of the server's own.
	Proxies map[string]map[string]string `toml:"proxies,omitempty"`
}

// NewSettings returns the default settings.
func NewSettings() Settings {
	return Settings{
		Servers: 3, Clients: 2, Replicas: 1, Identity: config.IdentityServer,
		Disk: DiskImage, FileSystem: "ext4", ImageSize: 128 << 30, RootHosts: []string{"*"},
	}
}

// validate checks the settings, and makes their paths absolute.
func (s *Settings) validate() error {
	switch {
	case s.Servers < 1 || s.Servers > maxNodeCount:
		return fmt.Errorf("--servers: expected 1 to %d, got %d", maxNodeCount, s.Servers)
	case s.CacheServers < 0 || s.CacheServers > maxNodeCount:
		return fmt.Errorf("--cache-servers: expected 0 to %d, got %d", maxNodeCount, s.CacheServers)
	case s.Clients < 0 || s.Clients > maxNodeCount:
		return fmt.Errorf("--clients: expected 0 to %d, got %d", maxNodeCount, s.Clients)
	case s.Replicas < 1 || s.Replicas > config.MaxReplicaCount:
		return fmt.Errorf("--replicas: expected 1 or 2, got %d", s.Replicas)
	case s.Replicas > s.Servers:
		return fmt.Errorf("--replicas %d needs as many --servers, got %d", s.Replicas, s.Servers)
	case s.Identity != config.IdentityServer && s.Identity != config.IdentityClient:
		return fmt.Errorf("--identity: expected server or client, got %q", s.Identity)
	case s.Disk != DiskImage && s.Disk != DiskDirectory:
		return fmt.Errorf("--disk: expected image or directory, got %q", s.Disk)
	case !loopimage.IsSupported(s.FileSystem):
		return fmt.Errorf("--file-system: expected ext4 or xfs, got %q", s.FileSystem)
	case s.Delay.Duration < 0:
		return fmt.Errorf("--delay: expected a non-negative duration, got %s", s.Delay)
	case s.Lease.Duration < 0:
		return fmt.Errorf("--lease: expected a non-negative duration, got %s", s.Lease)
	}
	if err := (&Cluster{Settings: *s}).buildMap(nil).CheckCaches(s.Caches); err != nil {
		return fmt.Errorf("--caches: %w", err)
	}
	return errors.Join(resolveFile("--passwd-file", &s.PasswdFile), resolveFile("--group-file", &s.GroupFile))
}

func resolveFile(flag string, path *string) (err error) {
	if *path == "" {
		return nil
	}
	if _, err := os.Stat(*path); err != nil {
		return fmt.Errorf("%s: %w", flag, err)
	}
	*path, err = filepath.Abs(*path)
	return err
}

// GetSettingsPath returns the file that holds the settings of the cluster in directory.
func GetSettingsPath(directory string) string { return filepath.Join(directory, "cluster.toml") }

// LoadSettings returns the settings of the cluster in directory. If there is
// none, it returns the defaults and os.ErrNotExist.
func LoadSettings(directory string) (Settings, error) {
	settings := NewSettings()
	source, err := config.Decode(GetSettingsPath(directory), &settings)
	return settings, errors.Join(err, source.CheckDuration("delay", settings.Delay), source.CheckDuration("lease", settings.Lease))
}
