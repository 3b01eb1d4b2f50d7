package replica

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

// newWitnessedPair returns a pair whose servers store witnesses.
func newWitnessedPair(t *testing.T) *pair {
	p := newPair(t, "ext4")
	p.stopPrimary()
	for _, disk := range p.disks {
		disk.Options.WitnessPath = filepath.Join(t.TempDir(), "witness")
	}
	p.openPrimary()
	return p
}

func (p *pair) openPrimary() {
	opened, err := volume.Open(p.disks[0].Options)
	require.NoError(p.t, err)
	p.serve(opened)
}

func (p *pair) mustCreate(name string) {
	_, isCreated := newCaller(p.t, p.volume, name).create(name)
	require.True(p.t, isCreated)
}

func (p *pair) catchUpAndSwitch() {
	p.startStandby(1 << 30)
	p.waitUntilInSync()
	p.promoteStandby()
}

// saveImage returns a function that restores disk. Its replica must be closed at both times.
func saveImage(t *testing.T, disk *machine.Machine) (restore func()) {
	image := disk.Image
	require.NoError(t, image.Unmount())
	output, err := exec.Command("cp", "--sparse=always", image.Path, image.Path+".old").CombinedOutput()
	require.NoError(t, errors.Join(err, image.Mount()), "%s", output)
	return func() {
		require.NoError(t, errors.Join(image.Unmount(), os.Rename(image.Path+".old", image.Path), image.Mount()))
	}
}

func canServeAfterRestart(t *testing.T, disk *machine.Machine) bool {
	standby, err := volume.OpenStandby(disk.Options)
	require.NoError(t, err)
	defer func() { require.NoError(t, standby.Close()) }()
	return standby.CanServe(protocol.Witness{})
}

func TestDiskFromBeforeAMoveIsRefused(t *testing.T) {
	t.Parallel()
	p := newWitnessedPair(t)
	first := p.disks[0]
	p.stopPrimary()
	restore := saveImage(t, first)
	p.openPrimary()
	p.catchUpAndSwitch()
	require.NoError(t, os.RemoveAll(first.Options.StateDirectory)) // so it returns with another replica ID
	p.catchUpAndSwitch()
	p.mustCreate("lost")
	p.stopPrimary()
	require.True(t, canServeAfterRestart(t, first))

	restore()
	opened, err := volume.Open(first.Options)
	if err == nil {
		require.NoError(t, opened.Close())
	}
	require.ErrorContains(t, err, "the disk was rolled back")
}

func TestStandbyFromBeforeItsPromotionCannotServe(t *testing.T) {
	t.Parallel()
	p := newWitnessedPair(t)
	second := p.disks[1]
	p.catchUp()
	restore := saveImage(t, second)
	require.True(t, canServeAfterRestart(t, second))
	p.catchUpAndSwitch()
	p.mustCreate("lost")
	p.stopPrimary()

	restore()
	require.False(t, canServeAfterRestart(t, second))
}

func TestWitnessOfCallsThatAForceDiscardedRefusesNoReplica(t *testing.T) {
	t.Parallel()
	p := newWitnessedPair(t)
	first := p.disks[0]
	p.catchUp()
	p.mustCreate("discarded")
	p.stopPrimary()
	stale, err := volume.OpenStandby(p.disks[1].Options)
	require.NoError(t, err)
	require.NoError(t, stale.MarkForced())
	forced, err := stale.Promote()
	require.NoError(t, err)
	p.disks[0], p.disks[1] = p.disks[1], p.disks[0]
	p.serve(forced)

	require.NoError(t, os.Remove(first.GetPath("discarded")))
	p.catchUp()
	require.True(t, canServeAfterRestart(t, first), "as the standby")
	durableWitness, err := os.ReadFile(first.Options.WitnessPath)
	require.NoError(t, err)
	p.catchUpAndSwitch()
	p.stopPrimary()
	require.NoError(t, os.WriteFile(first.Options.WitnessPath, durableWitness, 0o600)) // as after a power loss
	require.True(t, canServeAfterRestart(t, first), "as the primary")
}
