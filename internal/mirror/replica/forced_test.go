package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// forceStandby serves from the stopped standby's disk, whatever it lacks, and swaps the disks' roles.
func (p *pair) forceStandby() {
	p.stopPrimary()
	p.resetConnections(true)
	p.startStandby(0)
	require.NoError(p.t, p.standby.MarkForced())
	p.promoteStandby()
	p.resetConnections(false)
}

// connectWithWitness connects the same instance of one mount at each call.
func (p *pair) connectWithWitness(attempt uint64, seen protocol.Witness) (*volume.Connection, error) {
	c := &caller{volume: p.volume}
	var err error
	c.connection, err = p.volume.Connect("host", &protocol.Hello{MountName: "late", Instance: 1, Attempt: attempt, AcceptNumber: attempt, Witness: seen}, c)
	return c.connection, err
}

func TestClientThatSawDiscardedCallsLosesOnlyItsSession(t *testing.T) {
	for name, restartCount := range map[string]int{"in the forced epoch": 0, "in a later epoch": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, "ext4")
			original, err := p.connectWithWitness(1, protocol.Witness{})
			require.NoError(t, err)
			p.catchUp()
			for range restartCount {
				p.stopPrimary()
				p.openPrimary()
			}
			p.mustCreate("discarded")
			seen := p.volume.GetWitness()
			p.forceStandby()
			p.stopPrimary()
			p.openPrimary()

			require.ErrorContains(t, p.volume.CheckStandby("standby", seen), "move its export and state directories")
			resumed, err := p.connectWithWitness(2, protocol.Witness{})
			require.NoError(t, err)
			require.Equal(t, original.Session.ID, resumed.Session.ID, "a client that saw no discarded call keeps its session")
			replaced, err := p.connectWithWitness(4, seen)
			require.NoError(t, err)
			require.NotEqual(t, original.Session.ID, replaced.Session.ID)
			_, err = p.connectWithWitness(3, seen)
			require.Error(t, err, "a delayed Hello has ended the new session")
			p.mustCreate("later")
		})
	}
}

func TestRollbackAfterAForceStopsTheVolume(t *testing.T) {
	for name, laterForceCount := range map[string]int{"no later force": 0, "one later force": 1, "two later forces": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, "ext4")
			p.catchUp()
			p.forceStandby()
			p.stopPrimary()
			restore := saveImage(t, p.disks[0])
			for range laterForceCount {
				current, err := volume.OpenStandby(p.disks[0].Options)
				require.NoError(t, err)
				require.NoError(t, current.MarkForced())
				require.NoError(t, current.Close())
			}
			p.openPrimary()
			p.mustCreate("lost")
			seen := p.volume.GetWitness()
			p.stopPrimary()
			restore()
			p.openPrimary()

			_, err := p.connectWithWitness(1, seen)
			require.ErrorContains(t, err, "the disk was rolled back")
		})
	}
}
