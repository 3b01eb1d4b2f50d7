package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/storage/volume"
)

// grantSearchPermission lets all users pass through the cluster directory, and
// warns about each ancestor that stops them.
func (c *Cluster) grantSearchPermission(warnings io.Writer) error {
	const searchBits = 0o011
	for path := c.Directory; path != "/"; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		switch {
		case err != nil:
			return err
		case info.Mode()&searchBits == searchBits:
		case path != c.Directory:
			fmt.Fprintf(warnings, "warning: other users cannot reach the mounts, because %s has mode %04o\n", path, info.Mode().Perm())
		default:
			if err := os.Chmod(path, info.Mode()|searchBits); err != nil {
				return err
			}
		}
	}
	return nil
}

// isProvisioned reports whether provisionNode has ever completed for the node.
func (n Node) isProvisioned() bool {
	_, err := os.Stat(n.GetConfigPath())
	return !errors.Is(err, os.ErrNotExist)
}

// provisionNode creates what a dead node lacks, and writes its configuration.
func (c *Cluster) provisionNode(node Node, warnings io.Writer) error {
	authority := c.GetAuthority()
	if err := errors.Join(os.MkdirAll(node.getPath(), 0o755), ignoreError(authority.Issue(node.Role, node.GetName()), os.ErrExist)); err != nil {
		return err
	}
	if err := config.Write(node.GetMapPath(), c.buildMap(c.Settings.Proxies[node.GetName()])); err != nil {
		return err
	}
	process := config.Process{MetricsListen: node.GetMetricsAddress(), TLS: authority.GetFiles(node.Role, node.GetName())}
	if node.Role == pki.RoleServer {
		return c.provisionServer(node, process, warnings)
	}
	return c.provisionClient(node, process)
}

func (c *Cluster) provisionServer(node Node, process config.Process, warnings io.Writer) error {
	if err := c.mountDisk(node); err != nil {
		return err
	}
	volumes, err := c.prepareVolumes(node, warnings)
	if err != nil {
		return err
	}
	server := config.Server{
		Process:              process,
		Listen:               node.GetEndpoint().Address,
		ClusterMapFile:       node.GetMapPath(),
		Identity:             c.Settings.Identity,
		RootHosts:            c.Settings.RootHosts,
		Lease:                c.Settings.Lease,
		Volumes:              volumes,
		CoordinatorDirectory: node.getPath("disk", "etcd"),
	}
	if server.Identity == config.IdentityServer {
		server.PasswdFile, server.GroupFile = c.Settings.PasswdFile, c.Settings.GroupFile
	}
	return config.Write(node.GetConfigPath(), server)
}

// prepareVolumes initializes the server's own volume only the first time, so that
// it never serves from a disk that was emptied later.
func (c *Cluster) prepareVolumes(node Node, warnings io.Writer) (map[string]config.ServerVolume, error) {
	volumes, err := c.createExports(node)
	if err != nil || len(volumes) == 0 {
		return volumes, err
	}
	if err = volume.CheckFileSystem(node.GetExportPath()); errors.Is(err, volume.ErrUnsafeFileSystem) {
		fmt.Fprintf(warnings, "warning: %s runs with allow_unsafe_file_system: %v\n", node.GetName(), err)
		for name, settings := range volumes {
			settings.AllowUnsafeFileSystem = true
			volumes[name] = settings
		}
	} else if err != nil {
		return nil, err
	}
	if node.isProvisioned() {
		return volumes, nil
	}
	own := volumes[node.GetVolumeName()]
	root, err := os.Open(own.ExportDirectory)
	if err != nil {
		return nil, err
	}
	options := volume.Options{
		ExportDirectory:       own.ExportDirectory,
		StateDirectory:        own.StateDirectory,
		AllowUnsafeFileSystem: own.AllowUnsafeFileSystem,
		Logger:                slog.New(slog.DiscardHandler),
	}
	return volumes, errors.Join(root.Chmod(os.ModeSticky|0o777), root.Sync(), root.Close(), ignoreError(volume.Initialize(options), os.ErrExist))
}

// createExports returns the node's replicas by volume name, and creates the
// export directories that a new disk lacks.
func (c *Cluster) createExports(node Node) (map[string]config.ServerVolume, error) {
	volumes := map[string]config.ServerVolume{}
	for _, first := range c.ListFirstPrimaries() {
		if slices.Contains(c.ListReplicas(first.Index), node) {
			volumes[first.GetVolumeName()] = node.GetReplicaPaths(first.Index)
			if err := os.MkdirAll(volumes[first.GetVolumeName()].ExportDirectory, 0o755); err != nil {
				return nil, err
			}
		}
	}
	return volumes, nil
}

func (c *Cluster) provisionClient(node Node, process config.Process) error {
	mount := config.Mount{
		Process:        process,
		Mountpoint:     node.GetMountpoint(),
		ClusterMapFile: node.GetMapPath(),
		SimulatedDelay: c.Settings.Delay,
		IsHard:         c.Settings.IsHard,
	}
	return errors.Join(os.MkdirAll(mount.Mountpoint, 0o755), config.Write(node.GetConfigPath(), mount))
}

// provisionAdmin creates the certificate authority, and what administrators' commands need.
func (c *Cluster) provisionAdmin() error {
	authority := c.GetAuthority()
	if err := ignoreError(authority.Initialize(), os.ErrExist); err != nil {
		return err
	}
	admin := config.Admin{ClusterMapFile: c.GetMapPath(), TLS: authority.GetFiles(pki.RoleAdmin, "admin")}
	return errors.Join(
		ignoreError(authority.Issue(pki.RoleAdmin, "admin"), os.ErrExist),
		config.Write(admin.ClusterMapFile, c.buildMap(nil)),
		config.Write(c.GetAdminPath(), admin),
	)
}

// buildMap returns the cluster map, with the addresses in proxies instead of the servers' own.
func (c *Cluster) buildMap(proxies map[string]string) config.ClusterMap {
	clusterMap := config.ClusterMap{Servers: map[string]config.MapServer{}, Volumes: map[string]config.Route{}}
	for _, server := range c.ListServers() {
		clusterMap.Servers[server.GetName()] = config.MapServer{Address: cmp.Or(proxies[server.GetName()], server.GetEndpoint().Address)}
		if c.Settings.Replicas > 1 && server.Index < config.CoordinatorCount {
			clusterMap.Coordinators = append(clusterMap.Coordinators, server.GetName())
		}
	}
	for _, first := range c.ListFirstPrimaries() {
		route := config.Route{Path: "/" + first.GetVolumeName()}
		if c.Settings.Caches != "" {
			route.Caches = &c.Settings.Caches
		}
		for _, server := range c.ListReplicas(first.Index) {
			route.Servers = append(route.Servers, server.GetName())
		}
		clusterMap.Volumes[first.GetVolumeName()] = route
	}
	return clusterMap
}
