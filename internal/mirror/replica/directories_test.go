package replica

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
)

func (p *pair) waitForStandbyFailure() error {
	p.t.Helper()
	select {
	case <-p.standby.Done():
	case <-time.After(hangTimeout):
		require.FailNow(p.t, "the standby has not stopped")
	}
	return p.standby.Err()
}

func TestCopyLeavesAMovedTreeAlone(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	require.NoError(t, os.WriteFile(p.disks[1].GetPath("rescued"), nil, 0o600))
	standby, err := volume.OpenStandby(p.disks[1].Options)
	require.NoError(t, err)
	defer standby.Close()
	export := p.disks[1].Options.ExportDirectory
	require.NoError(t, errors.Join(os.Rename(export, export+".moved"), os.Mkdir(export, 0o700)))
	_, err = standby.StartCopy(new(p.volume.GetIdentity()), treecopy.Options{Source: p.volume.GetTree()})
	require.ErrorContains(t, err, "no longer the one that this replica opened")
	require.Error(t, standby.Err(), "its server must open the new directory")
}

func TestStandbyStopsWhenItsStateDirectoryIsReplaced(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.startStandby(0)
	p.waitUntilInSync()
	state := p.disks[1].Options.StateDirectory
	require.NoError(t, errors.Join(os.Rename(state, state+".hidden"), os.Mkdir(state, 0o700)))
	require.ErrorContains(t, p.waitForStandbyFailure(), "no longer the one that this replica opened")
}

func TestIdleStandbyNoticesItsFailedDisk(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		p.disks[1].Options.SyncInterval = time.Hour
		p.startStandby(0)
		p.waitUntilInSync()
		require.NoError(t, p.disks[1].Image.ShutDown())
		require.Error(t, p.waitForStandbyFailure())
		require.Eventually(t, func() bool { return p.membership.standbyID.Load() == 0 }, hangTimeout, 5*time.Millisecond)
	})
}

func TestFormerPrimaryKeepsItsTreeAfterAForcedPromotion(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.catchUp()
	_, ok := newCaller(t, p.volume, "caller").create("newer")
	require.True(t, ok)
	p.resetConnections(true)
	p.startStandby(0)
	require.NoError(t, p.standby.MarkForced())
	p.stopStandby()
	p.startStandby(0)
	p.promoteStandby()

	p.resetConnections(false)
	p.startStandby(0)
	p.waitUntil("the copy ends or is refused", func() bool { return p.follower.GetStatus().Error != "" || p.follower.GetStatus().IsFollowing })
	require.FileExists(t, p.disks[1].GetPath("newer"))
	require.Contains(t, p.follower.GetStatus().Error, "move them elsewhere")

	// The mark does not concern the failovers after it.
	p.stopStandby()
	require.NoError(t, os.Remove(p.disks[1].GetPath("newer")))
	p.startStandby(0)
	p.waitUntilInSync()
	_, ok = newCaller(t, p.volume, "caller").create("later")
	require.True(t, ok)
	p.promoteStandby()
	p.catchUp()
}
