package fusefs

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"nelmark.example/nelfs/internal/mount/asyncio"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Another process takes a Namespace over with ListFiles and Suspend here, and
// Adopt there. Until the successor has called its start function, this process
// may resume instead.

// State is what a suspended Namespace passes to its successor.
type State struct {
	Description
	Mountpoint string
	HasRoot    bool
	Volumes    []VolumeState
}

// VolumeState is one volume of a State.
type VolumeState struct {
	Path         string
	IsRemoved    bool
	DeviceNumber uint64
	Root         *protocol.Node // the subdirectory, once it is known
	Device       fusedev.State
	Client       client.SessionState
	Tables       TableState
}

// ListFiles returns the files that a successor must inherit, in order. Some are nil.
func (n *Namespace) ListFiles() []*os.File {
	files := []*os.File{nil}
	if n.root != nil {
		files[0] = n.root.file
	}
	for _, volume := range n.volumes {
		deviceFiles := volume.fs.device.GetFiles()
		files = append(files, deviceFiles[:]...)
	}
	return files
}

// Suspend lets the running calls finish, delays all others, and disconnects from the servers.
func (n *Namespace) Suspend(ctx context.Context) (state *State, resume func(), err error) {
	var devices []*fusedev.Connection
	for _, volume := range n.volumes {
		devices = append(devices, volume.fs.device.Connection)
	}
	if err = fusedev.Pause(ctx, devices); err != nil {
		return nil, nil, err
	}
	if err = asyncio.WaitForPositionUpdates(); err != nil {
		for _, device := range devices {
			device.Resume()
		}
		return nil, nil, err
	}
	state = &State{Description: n.options.Description, Mountpoint: n.options.Mountpoint, HasRoot: n.root != nil, Volumes: make([]VolumeState, len(n.volumes))}
	var group sync.WaitGroup
	for index, volume := range n.volumes {
		group.Go(func() { state.Volumes[index] = volume.suspend() })
	}
	group.Wait()
	return state, func() {
		for _, volume := range n.volumes {
			volume.Client.Resume()
			volume.fs.locks.Resume()
			volume.fs.device.Resume()
		}
	}, nil
}

func (v *mountedVolume) suspend() VolumeState {
	fs := v.fs
	fs.locks.Suspend()
	v.Client.Suspend()
	tables, writers := fs.exportTables()
	return VolumeState{
		Path: v.Path, IsRemoved: v.IsRemoved, DeviceNumber: fs.device.GetNumber(), Root: fs.server.GetRoot(),
		Device: fs.device.Export(), Client: v.Client.Export(writers), Tables: tables,
	}
}

// checkVersion refuses a state from commit 1c02a8f, and one with writes that such a process began before an earlier handoff.
func (s *State) checkVersion() error {
	isUnnumbered := func(call client.CallState) bool {
		return !call.Request.IsNumbered && (call.Request.Op == protocol.OpReplay || call.WriterIndex >= 0 && call.Request.Flags&protocol.FlagDeferrable != 0)
	}
	for _, volume := range s.Volumes {
		if !volume.Tables.HasSplitReads {
			return errors.New("the running process is version 1c02a8f, which this version cannot take over; upgrade to 06d6d31 first, or unmount and mount again")
		}
		if slices.ContainsFunc(slices.Concat(volume.Client.RetainedWrites, volume.Client.AbandonedCalls), isUnnumbered) ||
			slices.ContainsFunc(volume.Tables.Threads, func(thread ThreadState) bool { return thread.SplitWrite.Remaining > kernel.MaxSystemCallSize }) {
			return fmt.Errorf("volume %s has unfinished writes from version 1c02a8f; upgrade again when the programs that write have closed their files", volume.Client.Volume)
		}
	}
	return nil
}

// Adopt returns the namespace of a suspended process, whose ListFiles are open
// from firstDescriptor on. It changes nothing outside this process, and start
// cannot fail. state replaces the options that describe the mount.
func Adopt(options Options, state *State, firstDescriptor int, getClientOptions func(volume, path string) client.Options) (n *Namespace, start func(), err error) {
	if err := state.checkVersion(); err != nil {
		return nil, nil, err
	}
	options.Description, options.Mountpoint = state.Description, state.Mountpoint
	n = newNamespace(options)
	if state.HasRoot {
		if n.root, err = newRoot(firstDescriptor); err != nil {
			return nil, nil, err
		}
	}
	starts := make([]func(), len(state.Volumes))
	for index := range state.Volumes {
		volume := &state.Volumes[index]
		if starts[index], err = n.adoptVolume(volume, firstDescriptor+1+index*fusedev.FileCount, getClientOptions(volume.Client.Volume, volume.Path)); err != nil {
			return nil, nil, err
		}
	}
	return n, func() {
		for _, start := range starts {
			start()
		}
	}, nil
}

func (n *Namespace) adoptVolume(state *VolumeState, firstDescriptor int, clientOptions client.Options) (start func(), err error) {
	session, writers := client.Import(clientOptions, &state.Client)
	fs, deviceOptions := newFileSystem(session, state.Path, n.options)
	fs.device.SetNumber(state.DeviceNumber)
	fs.server.SetRoot(state.Root)
	cachedFiles := fs.importTables(&state.Tables, writers)
	if len(state.Tables.Nodes) > 1 { // the root cannot be renamed
		fs.dentries.AdoptDentries()
	}
	var startDevice func()
	if fs.device.Connection, startDevice, err = fusedev.Adopt(recallBarrier{fs}, deviceOptions, &state.Device, firstDescriptor); err != nil {
		return nil, err
	}
	for _, paged := range fs.nodes.ListNodes(pagecache.HasPagesLocked) { // for this process's watchdog
		if err := fs.device.AddPagedNode(paged.ID); err != nil {
			return nil, err
		}
	}
	n.register(&mountedVolume{Volume{state.Path, session, state.IsRemoved}, fs})
	return func() {
		// An inherited writeback must find the page drops, and a recall the inherited releases.
		session.DropInheritedPages(cachedFiles, state.Client.HasStalePages)
		startDevice()
		session.Resume()
		fs.startPeriodicTasks()
	}, nil
}
