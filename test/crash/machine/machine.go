// Package machine runs a server in the test's own process, on a loop image in
// memory, and lets the test stop it at any step and cut its power.
package machine

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
)

const volumeName = "volume"

// FileSystems are those on which recovery must be sound.
var FileSystems = []string{"ext4", "xfs"}

// ImageSize is just above the smallest size that XFS accepts.
const ImageSize = 320 << 20

// Machine is a disk and the server that runs on it. Its methods fail the test
// on any error that they do not return.
type Machine struct {
	Image   loopimage.Image
	Options volume.Options // for the next Initialize or Start

	t       testing.TB
	server  *server.Server // nil while it is stopped
	network network
}

// New formats and mounts an image, which has no volume yet.
func New(t testing.TB, fileSystem string, mkfsArguments ...string) *Machine {
	directory := t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", directory, "tmpfs", 0, ""), "this test needs root, to mount tmpfs and loop devices")
	unmount := startUnmounter(t, directory)
	m := &Machine{t: t, Image: loopimage.Image{
		Path: filepath.Join(directory, "image"), Mountpoint: filepath.Join(directory, "mount"), FileSystem: fileSystem, HasWriteCache: true,
	}}
	m.Options = volume.Options{
		ExportDirectory: filepath.Join(m.Image.Mountpoint, "export"),
		StateDirectory:  filepath.Join(m.Image.Mountpoint, "state"),
		Logger:          slog.New(slog.DiscardHandler),
		Lease:           time.Hour, // a Client sends no pings
		ReplayTimeout:   8 * time.Second,
		// Steps must not depend on timing, and nothing may become durable by luck.
		FlushDelay: time.Hour, SyncInterval: time.Hour, KeepsIdleMarks: true,
	}
	t.Cleanup(func() {
		m.Stop()
		require.NoError(t, errors.Join(m.Image.Unmount(), unmount()))
	})
	require.NoError(t, m.Image.Format(ImageSize, mkfsArguments...))
	require.NoError(t, m.Image.Mount())
	return m
}

// GetPath returns the path of a name in the export.
func (m *Machine) GetPath(name string) string { return filepath.Join(m.Options.ExportDirectory, name) }

// Initialize replaces the volume, if there is one, with an empty one.
func (m *Machine) Initialize() {
	m.Stop()
	require.NoError(m.t, errors.Join(os.RemoveAll(m.Options.ExportDirectory), os.RemoveAll(m.Options.StateDirectory),
		os.Mkdir(m.Options.ExportDirectory, 0), os.Chmod(m.Options.ExportDirectory, 0o777)))
	require.NoError(m.t, volume.Initialize(volume.Options{
		ExportDirectory: m.Options.ExportDirectory, StateDirectory: m.Options.StateDirectory,
		AllowUnsafeFileSystem: m.Options.AllowUnsafeFileSystem, LogSize: m.Options.LogSize, Logger: m.Options.Logger,
	}))
}

// Start recovers the volume.
func (m *Machine) Start() (err error) {
	m.server, err = server.New(server.Options{
		Volumes: map[string]volume.Options{volumeName: m.Options}, Identity: identity.NewClientResolver(),
		RootHosts: []string{"*"}, Logger: m.Options.Logger,
	})
	m.network.setServer(m.server)
	return err
}

// GetVolume returns the volume of a server that Start has started.
func (m *Machine) GetVolume() *volume.Volume { return m.server.ListVolumes()[volumeName] }

// Stop closes the server, if it is running. After an injected failure that
// writes nothing more, like the end of a killed process.
func (m *Machine) Stop() {
	if m.Disconnect(); m.server != nil {
		_ = m.server.Close() // it repeats the injected failure
		m.server = nil
	}
}

// Reboot stops the server and mounts the image again.
func (m *Machine) Reboot() {
	m.Stop()
	require.NoError(m.t, m.Image.Unmount())
	require.NoError(m.t, m.Image.Mount())
}

// CutPower discards everything that is not durable, and reboots.
func (m *Machine) CutPower() {
	require.NoError(m.t, m.Image.ShutDown())
	m.Reboot()
}

// Sync makes everything on the image durable.
func (m *Machine) Sync() error {
	directory, err := os.Open(m.Image.Mountpoint)
	if err != nil {
		return err
	}
	return errors.Join(unix.Syncfs(int(directory.Fd())), directory.Close(), m.CommitJournal())
}

// CommitJournal makes all metadata durable and flushes the device. It writes back no file's data.
func (m *Machine) CommitJournal() error {
	root, err := os.Open(m.Image.Mountpoint) // a new file would take an inode from the test
	if err != nil {
		return err
	}
	return errors.Join(root.Chmod(0o755), root.Sync(), root.Close())
}

// CountOrphans returns the number of hidden links.
func (m *Machine) CountOrphans() int {
	entries, err := os.ReadDir(filepath.Join(m.Options.StateDirectory, "orphans"))
	require.NoError(m.t, err)
	return len(entries)
}
