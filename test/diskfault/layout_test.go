package diskfault

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/test/crash/machine"
)

func TestUnsafeFileSystemIsRefused(t *testing.T) {
	tuneFeatures := func(features string) func(*testing.T, *machine.Machine) {
		return func(t *testing.T, m *machine.Machine) {
			require.NoError(t, m.Image.Unmount())
			output, err := exec.Command("tune2fs", "-O", features, m.Image.Path).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.NoError(t, m.Image.Mount())
		}
	}
	for cause, makeUnsafe := range map[string]func(*testing.T, *machine.Machine){
		"no journal":  tuneFeatures("^has_journal"),
		"fast_commit": tuneFeatures("fast_commit"),
		"inline_data": func(t *testing.T, m *machine.Machine) { // tune2fs cannot set it
			require.NoError(t, m.Image.Unmount())
			output, err := exec.Command("debugfs", "-w", "-R", "feature inline_data", m.Image.Path).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.NoError(t, m.Image.Mount())
		},
		"nobarrier": func(t *testing.T, m *machine.Machine) {
			require.NoError(t, errors.Join(m.Image.Unmount(), m.Image.Mount("nobarrier")))
		},
		"data=writeback": func(t *testing.T, m *machine.Machine) {
			require.NoError(t, errors.Join(m.Image.Unmount(), m.Image.Mount("data=writeback")))
		},
		"tmpfs": func(_ *testing.T, m *machine.Machine) {
			m.Options.ExportDirectory, m.Options.StateDirectory = m.Image.Path+".export", m.Image.Path+".state"
			m.Options.AllowUnsafeFileSystem = true
			m.Initialize()
			m.Options.AllowUnsafeFileSystem = false
		},
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			m := startMachine(t, "ext4")
			m.Stop()
			makeUnsafe(t, m)
			newVolume := m.Options
			newVolume.StateDirectory += ".new"
			for _, err := range []error{m.Start(), volume.Initialize(newVolume)} {
				require.ErrorIs(t, err, volume.ErrUnsafeFileSystem)
				require.ErrorContains(t, err, cause)
			}

			m.Options.AllowUnsafeFileSystem = true
			require.NoError(t, m.Start())
			client := m.NewClient("client")
			client.MustCall(client.Open("file", 0).NewAppend([]byte("data")))
			requireContent(t, m, "file", []byte("data"))
		})
	}
}

func TestMisplacedStateDirectoryIsRefused(t *testing.T) {
	m := machine.New(t, "ext4")
	export, symlink, bindMount := m.Options.ExportDirectory, m.Image.Path+".symlink", m.Image.Path+".bind"
	require.NoError(t, errors.Join(os.Mkdir(export, 0o755), os.Symlink(export, symlink), os.Mkdir(bindMount, 0o755),
		unix.Mount(m.Image.Mountpoint, bindMount, "", unix.MS_BIND, "")))
	defer func() { require.NoError(t, loopimage.DetachMounts(bindMount)) }()

	const nested, separate = "one is inside the other", "is not on the same mount"
	for _, layout := range []struct{ export, state, cause string }{
		{export, filepath.Join(export, "state"), nested},
		{export, filepath.Join(symlink, "state"), nested},
		{export, export, nested},
		{export, m.Image.Mountpoint, nested},
		{m.Image.Mountpoint, m.Options.StateDirectory, nested},
		{export, m.Image.Path + ".state", separate},
		{export, filepath.Join(bindMount, "state"), separate},
	} {
		err := volume.Initialize(volume.Options{ExportDirectory: layout.export, StateDirectory: layout.state, AllowUnsafeFileSystem: true})
		require.ErrorContains(t, err, layout.cause, layout.state)
		require.ErrorContains(t, err, "put the state directory beside it")
		entries, err := os.ReadDir(export)
		require.NoError(t, err)
		require.Empty(t, entries, "the refusal of %s changed the export", layout.state)
	}
}
