package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
)

// Mount is the configuration of `nelfs mount`.
type Mount struct {
	Source Source `toml:"-"`
	Process
	Mountpoint     string `toml:"mountpoint"`
	ClusterMapFile string `toml:"cluster_map"`
	// SimulatedDelay is added to every round trip. It is zero by default; set it
	// to measure the effect of a slower network (journal/local-cluster.md).
	SimulatedDelay Duration   `toml:"simulated_delay"`
	DisableIOUring bool       `toml:"disable_io_uring,omitempty"`
	ClusterMap     ClusterMap `toml:"-"`
}

// ClusterMap routes each volume of the shared namespace to its server.
type ClusterMap struct {
	Volumes map[string]Route `toml:"volumes"`
}

// Route locates one volume.
type Route struct {
	Path       string `toml:"path"`                  // in the namespace, such as "/projects/a"
	Server     string `toml:"server"`                // HOST:PORT
	ServerName string `toml:"server_name,omitempty"` // in the server's certificate; HOST by default
}

// LoadMount reads and validates a mount file and the cluster map that it names.
// It does not examine the mountpoint, which may be a dead process's mount.
func LoadMount(file string) (*Mount, error) {
	mount := &Mount{}
	source, err := Decode(file, mount)
	if err != nil {
		return nil, err
	}
	mount.Source = source
	if err := errors.Join(
		source.resolvePath("mountpoint", &mount.Mountpoint),
		source.resolvePath("cluster_map", &mount.ClusterMapFile, checkReadable),
		source.CheckDuration("simulated_delay", mount.SimulatedDelay),
		mount.validate(source),
	); err != nil {
		return nil, err
	}
	mount.ClusterMap, err = LoadClusterMap(mount.ClusterMapFile)
	return mount, err
}

// LoadClusterMap reads and validates a cluster map, and fills in the defaults.
func LoadClusterMap(file string) (ClusterMap, error) {
	var clusterMap ClusterMap
	source, err := Decode(file, &clusterMap)
	if err != nil {
		return clusterMap, err
	}
	if len(clusterMap.Volumes) == 0 {
		return clusterMap, source.WrapError("volumes", errNoVolumes)
	}
	var errs []error
	paths := map[string]string{}
	for _, name := range slices.Sorted(maps.Keys(clusterMap.Volumes)) {
		route, key := clusterMap.Volumes[name], "volumes."+name
		host, err := splitAddress(route.Server)
		if err == nil && host == "" {
			err = fmt.Errorf("address %q has no host", route.Server)
		}
		errs = append(errs,
			source.WrapError(key, checkVolumeName(name)),
			source.WrapError(key+".path", checkNamespacePath(route.Path)),
			source.WrapError(key+".server", err),
		)
		route.Path, route.ServerName = path.Clean(route.Path), cmp.Or(route.ServerName, host)
		clusterMap.Volumes[name], paths[key+".path"] = route, route.Path
	}
	if err := errors.Join(errs...); err != nil {
		return clusterMap, err
	}
	return clusterMap, source.checkDisjoint(paths)
}

func checkNamespacePath(namespacePath string) error {
	if !path.IsAbs(namespacePath) {
		return fmt.Errorf(`expected an absolute path such as "/projects", got %q`, namespacePath)
	}
	return nil
}
