package config

import "errors"

// Mount is the configuration of `nelfs mount`.
type Mount struct {
	Source Source `toml:"-"`
	Process
	Mountpoint     string `toml:"mountpoint"`
	ClusterMapFile string `toml:"cluster_map"`
	// SimulatedDelay is added to every round trip. It is zero by default; set it
	// to measure the effect of a slower network (journal/local-cluster.md).
	SimulatedDelay Duration `toml:"simulated_delay,omitempty"`
	// DisableIOUring has no effect. Files that were written for an earlier release may have it.
	DisableIOUring bool `toml:"disable_io_uring,omitempty"`
	// IsHard makes calls wait for as long as a server is away. The mount options hard and soft override it.
	IsHard bool `toml:"hard,omitempty"`
	// SnapshotIdleTimeout is how long a snapshot stays mounted after its last use, at least. Zero selects the default.
	SnapshotIdleTimeout Duration   `toml:"snapshot_idle_timeout,omitempty"`
	ClusterMap          ClusterMap `toml:"-"`
}

// LoadMount reads and validates a mount file and the cluster map that it names.
// It does not examine the mountpoint, which may be a dead process's mount.
func LoadMount(file string) (*Mount, error) {
	mount := &Mount{}
	source, err := Decode(file, mount)
	if err != nil {
		return nil, addRemedy(err, "enroll this host with `nelfs join TOKEN`")
	}
	mount.Source = source
	if mount.Mountpoint != "" { // mount.nelfs is given its own.
		mount.Mountpoint = source.GetAbsolutePath(mount.Mountpoint)
	}
	if err := errors.Join(
		source.resolvePath("cluster_map", &mount.ClusterMapFile, checkReadable),
		source.CheckDuration("simulated_delay", mount.SimulatedDelay),
		source.CheckDuration("snapshot_idle_timeout", mount.SnapshotIdleTimeout),
		mount.validate(source),
	); err != nil {
		return nil, err
	}
	mount.ClusterMap, err = LoadClusterMap(mount.ClusterMapFile)
	return mount, err
}
