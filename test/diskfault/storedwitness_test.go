package diskfault

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// No client that has seen the lost write connects again.
func TestStoredWitnessRevealsARollback(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		m.Options.WitnessPath = filepath.Join(t.TempDir(), "witnesses", "volume")
		restartServer(t, m)
		client := m.NewClient("client")
		file := client.Open("file", 0)
		client.MustCall(file.NewAppend([]byte("first")))
		m.CutPower() // which is no rollback
		restartServer(t, m, client)
		output, err := exec.Command("cp", "--sparse=always", m.Image.Path, m.Image.Path+".old").CombinedOutput()
		require.NoError(t, err, "%s", output)
		client.MustCall(file.NewAppend([]byte(", lost")))
		m.Stop()
		require.NoError(t, errors.Join(m.Image.Unmount(), os.Rename(m.Image.Path+".old", m.Image.Path), m.Image.Mount()))

		for range 2 {
			err := m.Start()
			require.ErrorContains(t, err, "the disk was rolled back")
			require.ErrorContains(t, err, acceptRollbackCommand)
		}
		replica, err := volume.OpenStandby(m.Options)
		require.NoError(t, err)
		canServe := replica.CanServe(protocol.Witness{})
		require.NoError(t, replica.Close())
		require.False(t, canServe, "the stale replica of a mirrored volume can serve")
		requireRemedyWorks(t, m, client, file)
	})
}

// Each recovery starts an epoch, so after 4,096 refused starts the stored witness says nothing, like a missing one.
func TestRefusalOutlastsTheStoredWitness(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.WitnessPath = filepath.Join(t.TempDir(), "witnesses", "volume")
	m.Initialize()
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	file := client.Open("file", 0)
	client.MustCall(file.NewAppend([]byte("first")))
	output, err := exec.Command("cp", "--sparse=always", m.Image.Path, m.Image.Path+".old").CombinedOutput()
	require.NoError(t, err, "%s", output)
	client.MustCall(file.NewAppend([]byte(", lost")))
	m.Stop()
	require.NoError(t, errors.Join(m.Image.Unmount(), os.Rename(m.Image.Path+".old", m.Image.Path), m.Image.Mount()))

	require.ErrorContains(t, m.Start(), "the disk was rolled back")
	require.NoError(t, os.Remove(m.Options.WitnessPath))
	m.CutPower()
	require.ErrorContains(t, m.Start(), "the disk was rolled back")
	requireRemedyWorks(t, m, client, file)
}

func TestDiskFromBeforeAnAcceptedRollbackIsRefused(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.WitnessPath = filepath.Join(t.TempDir(), "witnesses", "volume")
	m.Initialize()
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	file := client.Open("file", 0)
	client.MustCall(file.NewAppend([]byte("first")))
	m.Stop()
	require.NoError(t, m.Image.Unmount())
	output, err := exec.Command("cp", "--sparse=always", m.Image.Path, m.Image.Path+".old").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, m.Image.Mount())
	for range 2 {
		require.NoError(t, volume.AcceptRollback(m.Options))
		restartServer(t, m)
		restartServer(t, m)
		m.Stop()
	}

	require.NoError(t, errors.Join(m.Image.Unmount(), os.Rename(m.Image.Path+".old", m.Image.Path), m.Image.Mount()))
	for range 2 {
		require.ErrorContains(t, m.Start(), "the disk was rolled back")
	}
	requireRemedyWorks(t, m, client, file)
}

func TestUnwritableWitnessPathStopsNoCall(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4")
	m.Options.WitnessPath = "/dev/null/witness"
	m.Initialize()
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	client.MustCall(client.Open("file", 0).NewAppend([]byte("data")))
}
