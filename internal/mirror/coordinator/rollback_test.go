package coordinator

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// rollBackUnseen restarts a and b, of which a has lost epoch 2. b is down from before the snapshot, so no running member knows of that.
func rollBackUnseen(a, b, c *testServer) {
	a.setEpoch(1)
	b.stop()
	a.stop()
	restore := a.takeSnapshot()
	a.start()
	a.setEpoch(2)
	a.stop()
	c.stop()
	restore()
	b.start()
	a.start()
}

func TestThreeOldMembersNameTheirRemedy(t *testing.T) {
	_, servers := newCluster(t)
	members, restores := servers[:3], []func(){}
	for _, s := range members {
		s.stop()
		s.witnessPath, restores = filepath.Join(t.TempDir(), "witness"), append(restores, s.takeSnapshot())
	}
	startAll := func() {
		for _, s := range members {
			s.start()
		}
	}
	startAll()
	waitForVoters(t, members...)
	for index, s := range members {
		s.stop()
		restores[index]()
	}
	startAll()
	require.Eventually(t, func() bool { return strings.Contains(members[0].getStatus().Error, "nelfs coordinator recover") }, testTimeout, retryDelay)
	require.NoError(t, members[0].coordinator.Load().ForceMembership())
	waitForVoters(t, members...)
}

func TestWitnessRevealsARollbackThatNoMemberHasSeen(t *testing.T) {
	_, servers := newCluster(t)
	a, b, c := servers[0], servers[1], servers[2]
	a.witnessPath = filepath.Join(t.TempDir(), "witnesses", "a")
	rollBackUnseen(a, b, c)
	a.requireNoMajority()
	c.start()
	require.EqualValues(t, 2, a.getEpoch())
	waitForVoters(t, a, b, c)
}

// a has no witness, as if that had gone back in time too.
func TestRollbackIsUndetectedWithoutAMemberThatSawMore(t *testing.T) {
	_, servers := newCluster(t)
	a := servers[0]
	rollBackUnseen(a, servers[1], servers[2])
	require.EqualValues(t, 1, a.getEpoch())
	t.Log("expected failure (journal/bugs/journal-11.md): etcd has forgotten a committed write")
}
