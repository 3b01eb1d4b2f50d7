package daemon

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"path"
	"slices"
	"strings"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// parseSource returns the path in a source such as "nelfs:/projects".
func parseSource(source string) (string, error) {
	namespacePath, hasPrefix := strings.CutPrefix(source, fusefs.SourcePrefix)
	if !hasPrefix || !path.IsAbs(namespacePath) {
		return "", fmt.Errorf(`source %q: expected "nelfs:/" for every volume, or "nelfs:/PATH" for a part of the namespace`, source)
	}
	return path.Clean(namespacePath), nil
}

// findRelativePath returns inner as an absolute path within outer, if it is there.
func findRelativePath(outer, inner string) (string, bool) {
	rest, isWithin := strings.CutPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
	return path.Join("/", rest), isWithin
}

// selectVolumes returns, by name, where each volume belongs in a mount of
// namespacePath. If that lies in a volume, the result is its subdirectory.
func selectVolumes(clusterMap config.ClusterMap, namespacePath string) (paths map[string]string, subdirectory string, err error) {
	paths = map[string]string{}
	if name, subdirectory, isSnapshot := findSnapshotAt(clusterMap, namespacePath); isSnapshot {
		return map[string]string{name: "/"}, subdirectory, nil
	}
	var known []string
	for name, route := range clusterMap.Volumes {
		if relative, isWithin := findRelativePath(route.Path, namespacePath); isWithin {
			return map[string]string{name: "/"}, relative[1:], nil
		} else if relative, isWithin := findRelativePath(namespacePath, route.Path); isWithin {
			paths[name] = relative
		}
		known = append(known, route.Path)
	}
	if _, isSnapshotPath := findRelativePath(config.SnapshotRoot, namespacePath); len(paths) == 0 && isSnapshotPath {
		err = fmt.Errorf("no snapshot is at %q; correct the source to nelfs:%s/VOLUME/NAME with a name from `nelfs snapshot list VOLUME`, or mount nelfs:/, which has them all", namespacePath, config.SnapshotRoot)
	} else if len(paths) == 0 && namespacePath != "/" {
		slices.Sort(known)
		err = fmt.Errorf("no volume is at %q; correct the source to one within %q, add the volume with `nelfs volume add`, or allow this host with `nelfs export set`", namespacePath, known)
	}
	return paths, "", err
}

// Dialer is the type of client.Options.Dial.
type Dialer = func(context.Context) (net.Conn, error)

// route is how a volume's client reaches its servers.
type route struct {
	endpoints []config.Endpoint
	dial      Dialer
	isChanged bool // the client may be connected by an earlier route
}

// SetClusterMap makes Run mount the map's volumes, and connect to its servers.
func (p *Process) SetClusterMap(clusterMap config.ClusterMap) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.clusterMap = clusterMap
	for name := range clusterMap.Volumes {
		p.updateRouteLocked(name)
	}
	for name := range p.routes { // it has the snapshots that have been mounted
		p.updateRouteLocked(name)
	}
	p.requestUpdate()
}

// requestUpdate makes Run compare the mounts with the map.
func (p *Process) requestUpdate() {
	select {
	case p.mapChanged <- struct{}{}:
	default:
	}
}

func (p *Process) updateRouteLocked(name string) {
	if previous, endpoints := p.routes[name].endpoints, p.clusterMap.ListEndpoints(name); endpoints != nil && !slices.Equal(previous, endpoints) {
		p.routes[name] = route{endpoints, p.options.NewDialer(p.clusterMap, name), previous != nil}
	}
}

// reconnectChanged ends the connections, and the attempts to connect, of volumes whose servers have changed.
func (p *Process) reconnectChanged() {
	p.mu.Lock()
	routes := maps.Clone(p.routes)
	for name, current := range routes {
		p.routes[name] = route{current.endpoints, current.dial, false}
	}
	p.mu.Unlock()
	for _, volume := range p.namespace.ListVolumes() {
		name := volume.Client.GetVolume()
		if current := routes[name]; current.isChanged {
			p.options.Logger.Info("the volume's servers have changed", "volume", name, "servers", current.endpoints)
			volume.Client.Suspend()
			volume.Client.Resume()
		}
	}
}

// getClientOptions returns those for the volume at mountedPath within the mountpoint.
func (p *Process) getClientOptions(volume, mountedPath string) client.Options {
	p.mu.Lock()
	p.updateRouteLocked(volume)
	p.mu.Unlock()
	return client.Options{
		NamespacePath: p.getNamespacePath(mountedPath),
		Volume:        volume, MountName: p.control.getMountName(p.mountpoint), Logger: p.options.Logger, Monitor: p.options.Monitor, Caches: p.caches,
		MaxSecondaryCount: protocol.MaxSecondaryCount, IsHard: p.isHard(), UntilNextTick: monotime.UntilNextTick,
		Dial: func(ctx context.Context) (net.Conn, error) {
			p.mu.Lock()
			dial := p.routes[volume].dial
			p.mu.Unlock()
			if dial == nil {
				return nil, fmt.Errorf("this host's cluster map has no volume %q", volume)
			}
			return dial(ctx)
		},
	}
}

// dialCache connects to server at its address in the latest map.
func (p *Process) dialCache(ctx context.Context, server string) (net.Conn, error) {
	p.mu.Lock()
	endpoint := p.clusterMap.GetEndpoint(server)
	p.mu.Unlock()
	if endpoint.Address == "" {
		return nil, fmt.Errorf("this host's cluster map has no server %q", server)
	}
	return p.options.DialCache(ctx, endpoint)
}

// getNamespacePath returns the path in the map of the volume at mountedPath, or "" unless the map is signed.
func (p *Process) getNamespacePath(mountedPath string) string {
	if p.options.Settings.ClusterMap.Authority == "" {
		return ""
	}
	return path.Join(strings.TrimSuffix(p.path, p.subdirectory), mountedPath)
}

func (p *Process) newVolume(name, path string) fusefs.Volume {
	options := p.getClientOptions(name, path)
	isNamed := func(volume fusefs.Volume) bool { return volume.Client.GetVolume() == name }
	if p.namespace != nil {
		mounted := p.namespace.ListVolumes()
		if index := slices.IndexFunc(mounted, isNamed); index >= 0 { // under one name, this session would end that one's
			options.MountName = mounted[index].Client.NewSiblingName()
		}
	}
	return fusefs.Volume{Path: path, Client: client.New(options)}
}

// getExpectedPaths returns where the latest map puts each volume below the tmpfs.
func (p *Process) getExpectedPaths() map[string]string {
	p.mu.Lock()
	defer p.mu.Unlock()
	paths, _, _ := selectVolumes(p.clusterMap.SelectVisible(p.options.GetHost()), p.path) // no volume may be left
	return paths
}

// collectEnded ends the sessions of unmounted volumes, and reports whether nothing is left to serve.
func (p *Process) collectEnded() bool {
	ended, expected, isUnexpected := p.namespace.TakeEnded(), p.getExpectedPaths(), false
	p.closeSessions(ended)
	for _, volume := range ended {
		if name := volume.Client.GetVolume(); expected[name] == volume.Path && !volume.IsRemoved {
			p.unmounted[name], isUnexpected = true, true
		}
	}
	return len(p.namespace.ListVolumes()) == 0 && (isUnexpected || !p.namespace.HasRoot())
}

// updateVolumes mounts and unmounts volumes as the latest map says, and returns false if it must be repeated.
func (p *Process) updateVolumes() (isComplete bool) {
	if !p.namespace.HasRoot() {
		return true
	}
	expected, mounted := p.getExpectedPaths(), p.namespace.ListVolumes()
	problems := p.updateSnapshots()
	for _, volume := range mounted {
		if name := volume.Client.GetVolume(); expected[name] != volume.Path && !volume.IsRemoved && !config.IsSnapshotName(name) {
			if err := p.namespace.Remove(volume.Path); err != nil {
				problems = errors.Join(problems, fmt.Errorf("volume %s has moved or left the map, and stays until no program uses it: %w", name, err))
			}
		}
	}
	mounted = p.namespace.ListVolumes()
	for _, name := range slices.Sorted(maps.Keys(expected)) {
		// Either it is mounted, or a volume that is in use must be removed first.
		isInTheWay := func(volume fusefs.Volume) bool {
			_, isAbove := findRelativePath(volume.Path, expected[name])
			_, isBelow := findRelativePath(expected[name], volume.Path)
			return !volume.IsRemoved && (isAbove || isBelow)
		}
		if !p.unmounted[name] && !slices.ContainsFunc(mounted, isInTheWay) {
			problems = errors.Join(problems, p.addVolume(name, expected[name]))
		}
	}
	if len(p.namespace.ListVolumes()) > len(mounted) {
		problems = errors.Join(problems, p.restartWatchdog())
	}
	if text := fmt.Sprint(problems); text != p.lastProblems {
		if p.lastProblems = text; problems != nil {
			p.options.Logger.Warn("the mount differs from the cluster map; retrying", "error", problems)
		}
	}
	return problems == nil
}

func (p *Process) addVolume(name, path string) error {
	if path == "/" {
		return fmt.Errorf("volume %s now covers the whole mountpoint; unmount %s and mount it again", name, p.mountpoint)
	}
	volume := p.newVolume(name, path)
	if err := p.namespace.Add(volume); err != nil {
		p.closeSessions([]fusefs.Volume{volume})
		return fmt.Errorf("add volume %s: %w", name, err)
	}
	p.options.Logger.Info("mounted a new volume", "volume", name, "path", path)
	return nil
}
