// Package localcluster runs a whole cluster on one machine: one detached process
// per node, with real sockets, TLS and disks. docs/guide/local-cluster.md shows the
// directory layout.
//
// Up and Down hold an exclusive flock on the cluster directory. StartNode and
// CutPower hold a shared one, and then an exclusive one on the node's directory.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/loopimage"
)

// Cluster is a local cluster's directory and settings.
type Cluster struct {
	Directory string // absolute, without symlinks
	Settings  Settings
}

// Open returns the cluster that Up created in directory.
func Open(directory string) (*Cluster, error) {
	settings, err := LoadSettings(directory)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no cluster; create one with `nelfs cluster up`: %w", directory, err)
	} else if err != nil {
		return nil, err
	}
	if directory, err = filepath.Abs(directory); err == nil {
		directory, err = filepath.EvalSymlinks(directory)
	}
	return &Cluster{directory, settings}, err
}

// GetAuthority returns the cluster's certificate authority.
func (c *Cluster) GetAuthority() pki.Authority {
	return pki.Authority{Directory: filepath.Join(c.Directory, "ca")}
}

// GetAdminPath returns the --config file of administrators' commands.
func (c *Cluster) GetAdminPath() string { return filepath.Join(c.Directory, "admin.toml") }

// GetMapPath returns the cluster map that has the servers' own addresses.
func (c *Cluster) GetMapPath() string { return filepath.Join(c.Directory, "map.toml") }

// ListServers returns the server nodes in index order. Two mirrored servers get a
// third without a volume, so that etcd survives the loss of either. The cache servers are last.
func (c *Cluster) ListServers() []Node {
	count := c.Settings.Servers
	if c.Settings.Replicas > 1 {
		count = max(count, config.CoordinatorCount)
	}
	return c.listRole(pki.RoleServer, count+c.Settings.CacheServers)
}

// ListFirstPrimaries returns one server for each volume, which has its index.
func (c *Cluster) ListFirstPrimaries() []Node { return c.listRole(pki.RoleServer, c.Settings.Servers) }

// ListReplicas returns the servers of a volume, starting with its first primary.
func (c *Cluster) ListReplicas(volume int) (servers []Node) {
	for offset := range c.Settings.Replicas {
		servers = append(servers, Node{c.Directory, pki.RoleServer, (volume + offset) % c.Settings.Servers})
	}
	return servers
}

// ListClients returns the client nodes in index order.
func (c *Cluster) ListClients() []Node { return c.listRole(pki.RoleClient, c.Settings.Clients) }

// ListNodes returns the servers and then the clients.
func (c *Cluster) ListNodes() []Node { return slices.Concat(c.ListServers(), c.ListClients()) }

func (c *Cluster) listRole(role pki.Role, count int) (nodes []Node) {
	for index := range count {
		nodes = append(nodes, Node{c.Directory, role, index})
	}
	return nodes
}

// FindNode returns the node with the given name.
func (c *Cluster) FindNode(name string) (Node, error) {
	var names []string
	for _, node := range c.ListNodes() {
		if node.GetName() == name {
			return node, nil
		}
		names = append(names, node.GetName())
	}
	return Node{}, fmt.Errorf("unknown node %q: expected one of %v", name, names)
}

// Up creates a cluster in directory or reopens the one there, starts its dead
// nodes, and returns when every mount works. If it fails on a cluster that was
// down, it leaves the cluster down.
func Up(ctx context.Context, directory string, settings Settings, warnings io.Writer) (*Cluster, error) {
	if err := settings.validate(); err != nil {
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, errors.New("a local cluster needs root, to mount file systems and execute calls as other users")
	}
	unix.Umask(0o022) // All users must be able to reach the mounts.
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := config.LockDirectory(directory, unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	if _, err := os.Stat(GetSettingsPath(directory)); errors.Is(err, os.ErrNotExist) {
		if err := config.Write(GetSettingsPath(directory), settings); err != nil {
			return nil, err
		}
	}
	cluster, err := Open(directory)
	if err != nil {
		return nil, err
	}
	runningError := forEachNode(cluster.ListNodes(), func(node Node) error { return node.WaitForExit(0) })
	if !reflect.DeepEqual(settings, cluster.Settings) {
		if runningError != nil {
			return nil, fmt.Errorf("run `nelfs cluster down` before changing the options of a cluster:\n%w", runningError)
		}
		if err := cluster.changeSettings(settings); err != nil {
			return nil, err
		}
	}
	err = cluster.startAll(ctx, warnings)
	if err != nil && runningError == nil {
		err = errors.Join(err, cluster.stopAll())
	}
	return cluster, err
}

// changeSettings applies settings to a cluster whose nodes are dead.
func (c *Cluster) changeSettings(settings Settings) error {
	hasData := c.ListServers()[0].isProvisioned()
	if hasData && (settings.Disk != c.Settings.Disk || settings.FileSystem != c.Settings.FileSystem) {
		return fmt.Errorf("%s was created with --disk %s --file-system %s, which cannot change; use another --dir", c.Directory, c.Settings.Disk, c.Settings.FileSystem)
	}
	// A volume's latest data may be on its second server.
	if hasData && c.Settings.Replicas > 1 && (settings.Replicas != c.Settings.Replicas || settings.Servers != c.Settings.Servers) {
		return fmt.Errorf("%s has mirrored volumes with --servers %d --replicas %d, which cannot change; use another --dir", c.Directory, c.Settings.Servers, c.Settings.Replicas)
	}
	if err := c.stopAll(); err != nil { // Killed nodes leave mounts.
		return err
	}
	c.Settings = settings
	return config.Write(GetSettingsPath(c.Directory), settings)
}

func (c *Cluster) startAll(ctx context.Context, warnings io.Writer) error {
	if err := errors.Join(c.grantSearchPermission(warnings), c.provisionAdmin()); err != nil {
		return err
	}
	startDeadNode := func(node Node) error {
		if err := node.WaitForExit(0); err != nil {
			return ignoreError(err, errRunning)
		}
		if err := c.provisionNode(node, warnings); err != nil {
			return err
		}
		return node.startProcess(ctx)
	}
	// Servers come first, so that no client begins with a reconnection backoff.
	if err := forEachNode(c.ListServers(), startDeadNode); err != nil {
		return err
	}
	if c.Settings.Replicas > 1 {
		if err := c.waitForSync(ctx, ListNames(c.ListServers()), warnings); err != nil {
			return err
		}
	}
	return forEachNode(c.ListClients(), func(client Node) error {
		if err := startDeadNode(client); err != nil {
			return err
		}
		return forEachNode(c.ListFirstPrimaries(), func(server Node) error { return probeVolume(ctx, client, server) })
	})
}

// probeVolume makes one call to server through client's mount.
func probeVolume(ctx context.Context, client, server Node) error {
	result := make(chan error, 1)
	go func() {
		_, err := os.Stat(filepath.Join(client.GetMountpoint(), server.GetVolumeName()))
		result <- ignoreError(err, os.ErrPermission) // The passwd file may omit root.
	}()
	if err := waitForResult(ctx, result); err != nil {
		return fmt.Errorf("%s cannot reach %s (see %s): %w", client.GetName(), server.GetName(), client.GetLogPath(), err)
	}
	return nil
}

// StartNode starts a dead node, and returns when it serves.
func (c *Cluster) StartNode(ctx context.Context, name string) error {
	return c.changeNode(name, func(node Node) error {
		if err := errors.Join(node.abortKilledMount(), node.WaitForExit(stopTimeout)); err != nil { // It may have just received SIGTERM.
			return err
		}
		if err := c.mountDisk(node); err != nil {
			return err
		}
		if c.Settings.Replicas > 1 {
			if _, err := c.createExports(node); err != nil {
				return err
			}
		}
		return node.startProcess(ctx)
	})
}

// CutPower kills a server, discards the writes that it has not synced, and
// mounts its disk again.
func (c *Cluster) CutPower(name string) error {
	return c.changeNode(name, func(node Node) error {
		if node.Role != pki.RoleServer {
			return fmt.Errorf("power-loss applies to servers, and %s is a client", name)
		}
		if c.Settings.Disk != DiskImage {
			return errors.New("power-loss needs --disk image: with --disk directory a server has no file system of its own to shut down")
		}
		// The signal comes first, so that the server cannot react to I/O errors.
		// The shutdown does not wait for its exit, so that flushes in progress are cut off.
		if err := ignoreError(node.SendSignal(syscall.SIGKILL), os.ErrProcessDone); err != nil {
			return err
		}
		if err := errors.Join(c.GetImage(node).ShutDown(), node.WaitForExit(KillTimeout)); err != nil {
			return err
		}
		if err := c.GetImage(node).Unmount(); err != nil {
			return err
		}
		return c.mountDisk(node)
	})
}

// Down unmounts and stops everything, and keeps the data.
func (c *Cluster) Down() error {
	lock, err := config.LockDirectory(c.Directory, unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	return c.stopAll()
}

// stopAll carries on after an error, in order to leave as little as possible.
func (c *Cluster) stopAll() error {
	return errors.Join(
		forEachNode(c.ListNodes(), func(node Node) error { return ignoreError(node.SendSignal(syscall.SIGCONT), os.ErrProcessDone) }),
		forEachNode(c.ListClients(), func(client Node) error {
			return errors.Join(client.stopProcess(), loopimage.DetachMounts(client.GetMountpoint()), removePIDFile(client))
		}),
		forEachNode(c.ListServers(), func(server Node) error {
			err := errors.Join(server.stopProcess(), removePIDFile(server))
			if c.Settings.Disk == DiskImage {
				err = errors.Join(err, c.GetImage(server).Unmount())
			}
			return err
		}),
	)
}

func removePIDFile(node Node) error { return os.RemoveAll(node.getPath("pid")) }

func (c *Cluster) mountDisk(node Node) error {
	if node.Role != pki.RoleServer || c.Settings.Disk != DiskImage {
		return nil
	}
	image := c.GetImage(node)
	if _, err := os.Stat(image.Path); errors.Is(err, os.ErrNotExist) {
		if err := image.Format(c.Settings.ImageSize); err != nil {
			return err
		}
	}
	return image.Mount()
}

// SetDiskLatency slows the disk of the named server down, until the next call, power loss or Down.
func (c *Cluster) SetDiskLatency(name string, latency loopimage.Latency) error {
	return c.changeNode(name, func(node Node) error {
		switch {
		case node.Role != pki.RoleServer:
			return fmt.Errorf("%s is not a server", name)
		case c.Settings.Disk != DiskImage || !c.Settings.WriteCache:
			return errors.New("a slow disk needs `cluster up --disk image --write-cache`; run `cluster down` first")
		case latency.Read < 0 || latency.Flush < 0:
			return fmt.Errorf("--read and --flush: expected non-negative durations, got %v and %v", latency.Read, latency.Flush)
		}
		return c.GetImage(node).SetLatency(latency)
	})
}

// GetImage returns the disk that a server has with DiskImage.
func (c *Cluster) GetImage(server Node) loopimage.Image {
	return loopimage.Image{Path: server.getPath("disk.img"), Mountpoint: server.getPath("disk"), FileSystem: c.Settings.FileSystem, HasWriteCache: c.Settings.WriteCache}
}

// changeNode calls change under the locks for the named node.
func (c *Cluster) changeNode(name string, change func(Node) error) error {
	node, err := c.FindNode(name)
	if err != nil {
		return err
	}
	clusterLock, err := config.LockDirectory(c.Directory, unix.LOCK_SH)
	if err != nil {
		return err
	}
	defer clusterLock.Close()
	nodeLock, err := config.LockDirectory(node.getPath(), unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer nodeLock.Close()
	return change(node)
}

// forEachNode runs action on all nodes concurrently, and joins the errors.
func forEachNode(nodes []Node, action func(Node) error) error {
	errs := make([]error, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { errs[index] = action(node) })
	}
	group.Wait()
	return errors.Join(errs...)
}
