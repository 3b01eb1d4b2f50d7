package volume

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// pairWith returns peer's Identity after a Pairing at which the time of day was aheadBy later than it is now.
func (v *testVolume) pairWith(peer *testVolume, aheadBy time.Duration) *Identity {
	floor := ClockFloor{Era: history.MakeRandomID(), Seconds: time.Now().Add(aheadBy - defaultPairingMargin).Unix()}
	stored := &storedPairing{pairingVersion, v.replicaID, floor, Pairing{peer.replicaID, peer.GetClockFloor(), floor}}
	require.NoError(v.t, os.WriteFile(v.pairing.getPath(), codec.Append(nil, stored), 0o600))
	v.pairing.stored.Store(stored)
	v.pairing.guardSeconds.Store(floor.Seconds)
	return new(peer.GetIdentity())
}

func (v *testVolume) skipsOldFiles(primary *Identity) bool {
	peerTime, ownTime := v.getPairedTimes(primary)
	return peerTime.Seconds != 0 && ownTime.Seconds != 0
}

func TestClockThatIsSetBackVoidsThePairing(t *testing.T) {
	for aheadBy, staysValid := range map[time.Duration]bool{0: true, time.Hour: false} {
		primary, standby := openTestVolume(t), openTestVolume(t)
		primary.pairWith(standby, aheadBy)
		require.True(t, standby.skipsOldFiles(standby.pairWith(primary, 0)))
		require.Zero(t, primary.connect()(protocol.Request{Op: protocol.OpMakeNode, Target: protocol.Location{Path: "new"}, Mode: unix.S_IFDIR}).Errno)
		require.Equal(t, staysValid, standby.skipsOldFiles(new(primary.GetIdentity())), "the primary's clock")

		identity := primary.pairWith(standby, aheadBy)
		require.True(t, primary.skipsOldFiles(identity))
		require.NoError(t, primary.pairing.load(primary.stateLock, defaultPairingMargin))
		require.Equal(t, staysValid, primary.skipsOldFiles(identity), "its own clock, at a start")
	}
}

func TestPairingBelongsToOneReplica(t *testing.T) {
	primary, hidden, mounted := openTestVolume(t), openTestVolume(t), openTestVolume(t)
	primary.pairWith(hidden, 0)
	identity := hidden.pairWith(primary, 0)

	// Another state directory appears at the path, as when its disk is mounted late.
	path := hidden.options.StateDirectory
	require.NoError(t, os.Rename(path, path+".hidden"))
	require.NoError(t, os.Mkdir(path, 0o700))
	require.NoError(t, hidden.pairing.saveLocked(hidden.replicaID, Pairing{}))
	require.NoFileExists(t, filepath.Join(path, backing.PairingName))
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Rename(path+".hidden", path))
	require.True(t, hidden.skipsOldFiles(identity))

	require.NoError(t, os.Link(hidden.pairing.getPath(), mounted.pairing.getPath()))
	require.NoError(t, mounted.pairing.load(mounted.stateLock, defaultPairingMargin))
	require.False(t, mounted.skipsOldFiles(identity))
}
