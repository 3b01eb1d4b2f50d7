package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/pki"
	"nelmark.example/nelfs/internal/volume"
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
	process := config.Process{TLS: authority.GetFiles(node.Role, node.GetName())}
	if node.Role == pki.RoleServer {
		return c.provisionServer(node, process, warnings)
	}
	return c.provisionClient(node, process)
}

func (c *Cluster) provisionServer(node Node, process config.Process, warnings io.Writer) error {
	if err := c.mountDisk(node); err != nil {
		return err
	}
	serverVolume, err := prepareVolume(node, warnings)
	if err != nil {
		return err
	}
	server := config.Server{
		Process:        process,
		Listen:         node.GetEndpoint().Address,
		ClusterMapFile: node.GetMapPath(),
		Identity:       c.Settings.Identity,
		RootHosts:      c.Settings.RootHosts,
		Lease:          c.Settings.Lease,
		Volumes:        map[string]config.ServerVolume{node.GetVolumeName(): serverVolume},
	}
	if server.Identity == config.IdentityServer {
		server.PasswdFile, server.GroupFile = c.Settings.PasswdFile, c.Settings.GroupFile
	}
	return config.Write(node.GetConfigPath(), server)
}

// prepareVolume initializes the volume only the first time, so that a server
// whose disk was emptied later refuses to start.
func prepareVolume(node Node, warnings io.Writer) (config.ServerVolume, error) {
	settings := config.ServerVolume{ExportDirectory: node.GetExportPath(), StateDirectory: node.GetStatePath()}
	if err := os.MkdirAll(settings.ExportDirectory, 0o755); err != nil {
		return settings, err
	}
	err := volume.CheckFileSystem(settings.ExportDirectory)
	if errors.Is(err, volume.ErrUnsafeFileSystem) {
		fmt.Fprintf(warnings, "warning: %s runs with allow_unsafe_file_system: %v\n", node.GetName(), err)
		settings.AllowUnsafeFileSystem, err = true, nil
	}
	if err != nil || node.isProvisioned() {
		return settings, err
	}
	root, err := os.Open(settings.ExportDirectory)
	if err != nil {
		return settings, err
	}
	options := volume.Options{
		ExportDirectory:       settings.ExportDirectory,
		StateDirectory:        settings.StateDirectory,
		AllowUnsafeFileSystem: settings.AllowUnsafeFileSystem,
		Logger:                slog.New(slog.DiscardHandler),
	}
	return settings, errors.Join(root.Chmod(os.ModeSticky|0o777), root.Sync(), root.Close(), ignoreError(volume.Initialize(options), os.ErrExist))
}

func (c *Cluster) provisionClient(node Node, process config.Process) error {
	mount := config.Mount{
		Process:        process,
		Mountpoint:     node.GetMountpoint(),
		ClusterMapFile: node.GetMapPath(),
		SimulatedDelay: c.Settings.Delay,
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
		clusterMap.Volumes[server.GetVolumeName()] = config.Route{Path: "/" + server.GetVolumeName(), Servers: []string{server.GetName()}}
	}
	return clusterMap
}
