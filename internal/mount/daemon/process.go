// Package daemon is the process that serves one mountpoint, and the commands
// that start, unmount and replace it. docs/guide/workstations.md is its manual.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusefs"
)

const (
	retryInterval = time.Second
	// unmountTimeout is how long whoever has unmounted the last volume gets for the tmpfs.
	unmountTimeout = 2 * time.Second
)

// Options configure a Process.
type Options struct {
	Settings   *config.Mount
	ConfigFile string     // of Settings, and absolute
	OutageMode OutageMode // overrides Settings.IsHard
	Logger     *slog.Logger
	Monitor    *client.Monitor
	NewDialer  func(clusterMap config.ClusterMap, volume string) Dialer
	// GetHost returns whom the export rules apply to. They hide volumes, but one that is in use still follows its servers.
	GetHost func() config.Client
	// DialCache connects to a cache server. If it is nil, the primaries get all calls.
	DialCache func(context.Context, config.Endpoint) (net.Conn, error)
}

// Process serves one mountpoint. Only SetClusterMap is safe for concurrent use.
type Process struct {
	options      Options
	mountpoint   string
	path         string // what the mountpoint shows of the cluster's namespace
	subdirectory string // the end of path that is within a volume
	control      *controlSocket
	requests     <-chan controlRequest
	namespace    *fusefs.Namespace
	stopWatchdog func()
	closing      sync.WaitGroup  // sessions that are ending
	unmounted    map[string]bool // volumes that somebody else has unmounted, and that stay so
	lastProblems string          // of updateVolumes
	mapChanged   chan struct{}
	caches       *cacheroute.Pool // may be nil
	snapshots    snapshotState

	mu         sync.Mutex
	clusterMap config.ClusterMap
	routes     map[string]route // by volume; one that has left the map keeps its last
}

func newProcess(options Options) *Process {
	p := &Process{
		options: options, stopWatchdog: func() {}, unmounted: map[string]bool{},
		mapChanged: make(chan struct{}, 1), routes: map[string]route{},
	}
	p.SetClusterMap(options.Settings.ClusterMap)
	if options.DialCache != nil {
		p.caches = cacheroute.NewPool(cacheroute.Options{Dial: p.dialCache, Logger: options.Logger, IsRandom: os.Getenv("NELFS_CACHE_ROUTING") == "random"})
	}
	return p
}

func (p *Process) getNamespaceOptions() fusefs.Options {
	return fusefs.Options{Logger: p.options.Logger}
}

func (p *Process) isHard() bool {
	return p.options.OutageMode == hardMode || p.options.OutageMode == "" && p.options.Settings.IsHard
}

// setOutageMode applies to the calls that are waiting too.
func (p *Process) setOutageMode(mode OutageMode) {
	p.options.OutageMode = mode
	for _, volume := range p.namespace.ListVolumes() {
		volume.Client.SetHard(p.isHard())
	}
	p.options.Logger.Info("remounted", "mountpoint", p.mountpoint, "hard", p.isHard())
}

// Start mounts description.Source, such as "nelfs:/projects", at the canonical
// mountpoint. It does not wait for servers. AbortKilledProcess must precede it.
func Start(options Options, description fusefs.Description, mountpoint string) (_ *Process, err error) {
	p := newProcess(options)
	p.mountpoint = mountpoint
	if p.path, err = parseSource(description.Source); err != nil {
		return nil, err
	}
	paths, subdirectory, err := selectVolumes(options.Settings.ClusterMap.SelectVisible(options.GetHost()), p.path)
	if err != nil {
		return nil, err
	}
	deadDevices, err := fusefs.ListDeadDevices(p.mountpoint)
	if err != nil {
		return nil, err
	}
	if p.control, err = listenForControl(p.mountpoint); err != nil {
		return nil, err
	}
	if err := dropDeadPages(deadDevices); err != nil {
		options.Logger.Warn("programs may read old data from the previous mount", "error", err, "remedy", "restart the programs that used it")
	}
	if err := detachDeadSnapshots(p.mountpoint, deadDevices); err != nil {
		return nil, err
	}
	mount := p.getNamespaceOptions()
	mount.Description, mount.Mountpoint = description, p.mountpoint
	mount.Subdirectory, p.subdirectory = subdirectory, subdirectory
	for name, path := range paths {
		mount.Volumes = append(mount.Volumes, p.newVolume(name, path))
	}
	if p.namespace, err = fusefs.Mount(mount); err != nil {
		p.closeSessions(mount.Volumes)
		p.closing.Wait()
		return nil, err
	}
	if err := p.restartWatchdog(); err != nil {
		return nil, errors.Join(err, p.stop())
	}
	p.requests = p.control.serve(p.answerAtOnce)
	return p, nil
}

func (p *Process) restartWatchdog() error {
	stop, err := startWatchdog(p.namespace.ListPageFiles())
	if err != nil {
		return fmt.Errorf("start the watchdog, without which a crash can leave programs blocked: %w", err)
	}
	p.stopWatchdog()
	p.stopWatchdog = stop
	return nil
}

// Run returns when ctx ends, the mountpoint has been unmounted, or a successor
// serves it. The process must then exit.
func (p *Process) Run(ctx context.Context) error {
	var retry <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return p.stop()
		case request := <-p.requests:
			if isReplaced, err := p.handleRequest(ctx, request); isReplaced {
				return err
			}
		case <-p.namespace.Ended():
		case <-p.mapChanged:
			p.reconnectChanged()
			p.abortDeletedSnapshots()
		case <-p.snapshots.expiry:
			p.expireSnapshots()
		case <-retry:
		}
		if p.collectEnded() {
			p.closing.Wait()
			p.control.close()
			for start := time.Now(); p.namespace.HasRoot() && time.Since(start) < unmountTimeout && ctx.Err() == nil; {
				time.Sleep(20 * time.Millisecond)
			}
			return p.stop()
		}
		// No connection reports the unmounting of a tmpfs without volumes.
		if retry = nil; !p.updateVolumes() || len(p.namespace.ListVolumes()) == 0 {
			retry = time.After(retryInterval)
		}
	}
}

func (p *Process) stop() (err error) {
	p.options.Logger.Info("stopping", "mountpoint", p.mountpoint)
	defer p.stopWatchdog()
	if !p.snapshots.isSourceDeleted {
		err = p.namespace.Unmount()
	}
	p.closeSessions(p.namespace.ListVolumes())
	p.closing.Wait()
	return err
}

// closeSessions runs in the background, since each unreachable server costs a timeout.
func (p *Process) closeSessions(volumes []fusefs.Volume) {
	for _, volume := range volumes {
		p.closing.Go(volume.Client.Close)
	}
}
