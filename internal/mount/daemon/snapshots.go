package daemon

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/internal/mount/snapshotindex"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

// A mount of the whole namespace has package snapshotindex at config.SnapshotRoot while any of its volumes
// has a snapshot. A snapshot that is in use is a volume of this process, mounted on the index.
//
// The index has a process of its own, which ends when it is unmounted. So it outlasts a handoff, as the
// mounts on it must, and this process never waits for itself when it walks to one of them.

const (
	// SnapshotIndexCommand is the subcommand that must call RunSnapshotIndex with its arguments.
	SnapshotIndexCommand       = "mount-snapshot-index"
	defaultSnapshotIdleTimeout = 5 * time.Minute
	snapshotListTimeout        = 5 * time.Second
)

// snapshotState is used by the goroutine of Run.
type snapshotState struct {
	hasSeenIndex bool // if the index is then absent, somebody else has unmounted it
	// isSourceDeleted: the mount was of one snapshot. It stays and gives ENOTCONN, since programs would take an empty directory for its content.
	isSourceDeleted bool
	expiry          <-chan time.Time // nil while no snapshot is mounted
}

// findSnapshotAt returns the snapshot that namespacePath is in, and the rest of that path.
func findSnapshotAt(clusterMap config.ClusterMap, namespacePath string) (name, subdirectory string, exists bool) {
	rest, isBelowRoot := strings.CutPrefix(namespacePath, config.SnapshotRoot+"/")
	volume, rest, _ := strings.Cut(rest, "/")
	snapshot, subdirectory, _ := strings.Cut(rest, "/")
	name = config.JoinSnapshotName(volume, snapshot)
	_, exists = clusterMap.FindRoute(name)
	return name, subdirectory, exists && isBelowRoot
}

func (p *Process) getClusterMap() config.ClusterMap {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.clusterMap
}

func (p *Process) getVisibleMap() config.ClusterMap {
	return p.getClusterMap().SelectVisible(p.options.GetHost())
}

// listSnapshots is snapshotindex.Source.List.
func listSnapshots(clusterMap config.ClusterMap, volume string) (entries []snapshotindex.Entry) {
	for _, snapshot := range clusterMap.Volumes[volume].Snapshots {
		entries = append(entries, snapshotindex.Entry{Name: snapshot.Name, Time: time.UnixMilli(snapshot.Time), Mode: snapshot.Mode, UID: snapshot.UID, GID: snapshot.GID})
	}
	if volume != "" {
		return entries
	}
	for _, name := range slices.Sorted(maps.Keys(clusterMap.Volumes)) {
		if snapshots := clusterMap.Volumes[name].Snapshots; len(snapshots) > 0 {
			entries = append(entries, snapshotindex.Entry{Name: name, Time: time.UnixMilli(snapshots[len(snapshots)-1].Time), Mode: 0o555})
		}
	}
	return entries
}

// answerAtOnce answers a listing, for which the goroutine of Run may be waiting.
func (p *Process) answerAtOnce(request controlRequest) bool {
	if request.Operation != listSnapshotsOperation {
		return false
	}
	defer request.connection.Close()
	_ = json.NewEncoder(request.connection).Encode(controlReply{Entries: listSnapshots(p.getVisibleMap(), request.Volume)}) // the index may have timed out
	return true
}

// listSnapshotMounts returns the mounts of this process's snapshots that nothing covers, by name.
func (p *Process) listSnapshotMounts() map[string]mounttable.Mount {
	mounts := map[string]mounttable.Mount{}
	volumes := slices.DeleteFunc(p.namespace.ListVolumes(), func(volume fusefs.Volume) bool { return !config.IsSnapshotName(volume.Client.GetVolume()) })
	if len(volumes) == 0 || !p.namespace.HasRoot() {
		return mounts
	}
	table, _ := mounttable.Read() // Start has read it, so /proc is there
	devices := p.namespace.ListPageFiles()
	for _, volume := range volumes {
		top, _ := table.FindTop(filepath.Join(p.mountpoint, volume.Path))
		if _, isOwn := devices[top.Device]; isOwn {
			mounts[volume.Client.GetVolume()] = top
		}
	}
	return mounts
}

func (p *Process) mountSnapshot(name string) error {
	route, exists := p.getVisibleMap().FindRoute(name)
	if _, isMounted := p.listSnapshotMounts()[name]; isMounted {
		return nil
	} else if !exists || p.path != "/" || !p.namespace.HasRoot() {
		return fmt.Errorf("this mount has no snapshot %q", name)
	}
	defer p.namespace.RemoveDirectory(route.Path) // The index covers the one that adding a volume makes in the tmpfs.
	if err := p.addVolume(name, route.Path); err != nil {
		return err
	}
	return p.restartWatchdog()
}

// expireSnapshots unmounts those that no program has used since its previous call.
func (p *Process) expireSnapshots() {
	p.snapshots.expiry = nil
	for name, mount := range p.listSnapshotMounts() {
		// EAGAIN: it is now marked, until its next use. EBUSY: it is in use.
		if unix.Unmount(mount.Path, unix.MNT_EXPIRE) == nil {
			p.options.Logger.Info("unmounted an idle snapshot", "volume", name)
			_ = mounttable.SetUserOptions(mount.Source, mount.Path, "") // a leftover line has no effect
		}
	}
}

// abortDeletedSnapshots ends those that have left the map, whose calls would wait for a server that never answers.
func (p *Process) abortDeletedSnapshots() {
	for _, volume := range p.namespace.ListVolumes() {
		name := volume.Client.GetVolume()
		if _, exists := p.getClusterMap().FindRoute(name); exists || !config.IsSnapshotName(name) {
			continue
		}
		p.snapshots.isSourceDeleted = volume.Path == "/"
		if err := p.namespace.Abort(volume.Client); err != nil {
			p.options.Logger.Warn("cannot end the mount of a deleted snapshot", "volume", name, "error", err, "remedy", "unmount it with `umount --force`")
		}
	}
}

// updateSnapshots schedules the expiry of the mounted ones, and mounts or unmounts the index.
func (p *Process) updateSnapshots() error {
	if p.path != "/" {
		return nil
	}
	isSnapshot := func(volume fusefs.Volume) bool { return config.IsSnapshotName(volume.Client.GetVolume()) }
	if p.snapshots.expiry == nil && slices.ContainsFunc(p.namespace.ListVolumes(), isSnapshot) {
		p.snapshots.expiry = time.After(cmp.Or(p.options.Settings.SnapshotIdleTimeout.Duration, defaultSnapshotIdleTimeout))
	}
	visible := p.getVisibleMap()
	return p.updateSnapshotIndex(len(listSnapshots(visible, "")) > 0 && visible.CheckSnapshotRoot() == nil)
}

func (p *Process) updateSnapshotIndex(isExpected bool) error {
	path := filepath.Join(p.mountpoint, config.SnapshotRoot)
	table, err := mounttable.Read()
	if err != nil {
		return err
	}
	if top, _ := table.FindTop(path); top.Type == snapshotindex.FileSystemType {
		if isDead := errors.Is(unix.Statfs(path, new(unix.Statfs_t)), unix.ENOTCONN); isExpected && !isDead {
			p.snapshots.hasSeenIndex = true
			return nil
		}
		if err := unix.Unmount(path, unix.MNT_DETACH); err != nil {
			return &os.PathError{Op: "unmount", Path: path, Err: err}
		}
		p.snapshots.hasSeenIndex = false
		p.namespace.RemoveDirectory(config.SnapshotRoot)
	}
	if !isExpected || p.snapshots.hasSeenIndex {
		return nil
	}
	if err := p.startSnapshotIndex(table); err != nil {
		return fmt.Errorf("mount the index of snapshots at %s: %w", path, err)
	}
	p.snapshots.hasSeenIndex = true
	return nil
}

func (p *Process) startSnapshotIndex(table mounttable.Table) error {
	if err := p.namespace.MakeDirectory(config.SnapshotRoot); err != nil {
		return err
	}
	root, _ := table.FindTop(p.mountpoint) // With the tmpfs's source, a restart keeps both.
	command := exec.Command("/proc/self/exe", SnapshotIndexCommand, p.mountpoint, root.Source)
	command.Stderr, command.SysProcAttr = os.Stderr, &unix.SysProcAttr{Setpgid: true}
	index, err := startChild(command)
	if err != nil {
		return err
	}
	if err := errors.Join(index.file.SetDeadline(time.Now().Add(stepTimeout)), index.receiveReport()); err != nil {
		return index.kill(err)
	}
	index.file.Close()
	go func() {
		_ = command.Wait() // updateSnapshotIndex finds out whether it was unmounted or killed
		p.requestUpdate()
	}()
	return nil
}

// detachDeadSnapshots detaches the index if one of deadDevices is mounted on it. The new process can then cover all other mounts.
func detachDeadSnapshots(mountpoint string, deadDevices []uint64) error {
	table, err := mounttable.Read()
	index, _ := table.FindTop(filepath.Join(mountpoint, config.SnapshotRoot))
	if err != nil || index.Type != snapshotindex.FileSystemType || len(deadDevices) == 0 {
		return err
	}
	isDead := func(mount mounttable.Mount) bool {
		return mount.Type == fusedev.FileSystemType && slices.Contains(deadDevices, mount.Device)
	}
	if slices.ContainsFunc(table.ListDescendants(index), isDead) { // A walk to one would wait for this process to list it.
		return os.NewSyscallError("umount2", unix.Unmount(index.Path, unix.MNT_DETACH))
	}
	return nil
}

// RunSnapshotIndex serves the index below mountpoint, until that is unmounted or ctx ends.
func RunSnapshotIndex(ctx context.Context, mountpoint, source string) error {
	parent, err := OpenParent()
	if err != nil {
		return err
	}
	wait, err := snapshotindex.Mount(filepath.Join(mountpoint, config.SnapshotRoot), source, &snapshotSource{mountpoint: mountpoint})
	if err := parent.Report(err); err != nil {
		return err
	}
	parent.file.Close()
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		wait()
	}()
	<-ctx.Done()
	return nil
}

// snapshotSource is the snapshotindex.Source of a mountpoint.
type snapshotSource struct {
	mountpoint string
	processID  atomic.Uint32 // of the latest mount process to be asked
}

func (s *snapshotSource) GetProcessID() uint32 { return s.processID.Load() }

func (s *snapshotSource) List(volume string) ([]snapshotindex.Entry, error) {
	reply, err := s.call(snapshotListTimeout, controlRequest{Operation: listSnapshotsOperation, Volume: volume})
	return reply.Entries, err
}

func (s *snapshotSource) Mount(volume, snapshot string) error {
	request := controlRequest{Operation: mountSnapshotOperation, Volume: volume, Snapshot: snapshot}
	if _, err := s.call(controlTimeout, request); err == nil {
		return nil
	}
	_, err := s.call(controlTimeout, request) // A process that hands over drops the requests that it has accepted.
	return err
}

// call returns the first successful reply. After `umount --lazy`, several processes have one mountpoint.
func (s *snapshotSource) call(timeout time.Duration, request controlRequest) (reply controlReply, _ error) {
	processes, err := connectToProcesses(getSocketPrefix(s.mountpoint))
	err = cmp.Or(err, errors.New("the mount process does not run"))
	for _, process := range processes {
		if err != nil {
			s.processID.Store(uint32(process.pid))
			reply, err = process.callWithin(timeout, request)
		}
		process.Close()
	}
	return reply, err
}
