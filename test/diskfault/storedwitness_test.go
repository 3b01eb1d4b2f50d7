package diskfault

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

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
	requireSupersededDiskIsRefused(t, func(m *machine.Machine) {
		restartServer(t, m)
		restartServer(t, m)
		m.Stop()
	})
}

func TestAcceptedRollbackSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	requireSupersededDiskIsRefused(t, func(m *machine.Machine) {
		m.CutPower()
		restartServer(t, m)
		m.Stop()
	})
}

// A forced replica of a mirrored volume starts by a promotion.
func TestDiskFromBeforeAForcedPromotionIsRefused(t *testing.T) {
	t.Parallel()
	requireSupersededDiskIsRefused(t, func(m *machine.Machine) {
		standby, err := volume.OpenStandby(m.Options)
		require.NoError(t, err)
		promoted, err := standby.Promote()
		require.NoError(t, err)
		require.NoError(t, promoted.Close())
	})
}

// requireSupersededDiskIsRefused calls startAndStop after each AcceptRollback.
func requireSupersededDiskIsRefused(t *testing.T, startAndStop func(*machine.Machine)) {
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
		startAndStop(m)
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

func TestStoredWitnessBecomesDurable(t *testing.T) {
	t.Parallel()
	m, systemDisk := machine.New(t, "ext4"), machine.New(t, "ext4")
	m.Options.WitnessPath = filepath.Join(systemDisk.Image.Mountpoint, "witness")
	m.Initialize()
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	client.MustCall(client.Open("file", 0).NewAppend([]byte("data")))
	m.Stop()
	witness, err := os.ReadFile(m.Options.WitnessPath)
	require.NoError(t, err)
	require.NotEmpty(t, witness)
	require.Eventually(t, func() bool { return !isFileOpen(m.Options.WitnessPath) }, 2*time.Minute, 10*time.Millisecond)
	systemDisk.CutPower()
	durableWitness, err := os.ReadFile(m.Options.WitnessPath)
	require.NoError(t, err)
	require.Equal(t, string(witness), string(durableWitness))
}

// isFileOpen reports whether this process has a descriptor of path.
func isFileOpen(path string) bool {
	links, _ := filepath.Glob("/proc/self/fd/*")
	return slices.ContainsFunc(links, func(link string) bool {
		target, _ := os.Readlink(link)
		return target == path
	})
}
