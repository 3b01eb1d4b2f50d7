package diskfault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/test/crash/machine"
)

// exhaustDisk takes every block, the reserved ones too, and the room for names in directory.
func exhaustDisk(t *testing.T, m *machine.Machine, directory string) {
	ballast, err := os.Create(filepath.Join(m.Image.Mountpoint, "ballast"))
	require.NoError(t, err)
	defer ballast.Close()
	for offset, size := int64(0), int64(16<<20); size >= 1024; {
		if unix.Fallocate(int(ballast.Fd()), 0, offset, size) == nil {
			offset += size
		} else {
			size /= 2
		}
	}
	for index := 0; err == nil; index++ {
		err = os.Link(ballast.Name(), filepath.Join(directory, fmt.Sprint(index)))
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	require.NoError(t, m.Sync())
}

func TestRollbackIsAcceptedOnAFullDisk(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", 0)
		client.MustCall(file.NewAppend([]byte("first")))
		m.Stop()
		exhaustDisk(t, m, m.Options.StateDirectory)
		requireRemedyWorks(t, m, client, file)
	})
}

func TestRollbackIsAcceptedOnAFullDiskWithoutALog(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", 0)
		client.MustCall(file.NewAppend([]byte("first")))
		m.Stop()
		require.NoError(t, os.Truncate(filepath.Join(m.Options.StateDirectory, "log"), 0))
		require.NoError(t, m.Sync())
		exhaustDisk(t, m, m.Options.StateDirectory)
		requireRemedyWorks(t, m, client, file)
	})
}

// Another process could take the blocks of a log that is freed and allocated again.
func TestAcceptedRollbackKeepsTheBlocksOfTheLog(t *testing.T) {
	t.Parallel()
	m := startMachine(t, "ext4")
	m.Stop()
	checkpoint, err := os.OpenFile(filepath.Join(m.Options.StateDirectory, "checkpoint.1"), os.O_RDWR, 0)
	require.NoError(t, err)
	defer checkpoint.Close()
	const unusedOffset = logSize / 4
	_, err = checkpoint.WriteAt([]byte("kept"), unusedOffset)
	require.NoError(t, err)

	require.NoError(t, volume.AcceptRollback(m.Options))
	content := make([]byte, 4)
	_, err = checkpoint.ReadAt(content, unusedOffset)
	require.NoError(t, err)
	require.Equal(t, "kept", string(content), "the block was freed")
	require.NoError(t, m.Start())
}

func TestRefusalOfAFullDiskOutlastsTheStoredWitness(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		m.Options.WitnessPath = filepath.Join(t.TempDir(), "witness")
		m.Stop()
		exhaustDisk(t, m, m.Options.StateDirectory)
		output, err := exec.Command("cp", "--sparse=always", m.Image.Path, m.Image.Path+".old").CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.NoError(t, m.Start())
		m.NewClient("client")
		m.Stop()
		require.NoError(t, errors.Join(m.Image.Unmount(), os.Rename(m.Image.Path+".old", m.Image.Path), m.Image.Mount()))

		require.ErrorContains(t, m.Start(), "the disk was rolled back")
		require.NoError(t, os.Remove(m.Options.WitnessPath))
		require.ErrorContains(t, m.Start(), "the disk was rolled back")
	})
}
