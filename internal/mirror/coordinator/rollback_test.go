package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// b is down from before the snapshot, so no running member knows of what a loses.
func TestRollbackIsUndetectedWithoutAMemberThatSawMore(t *testing.T) {
	_, servers := newCluster(t)
	a, b, c := servers[0], servers[1], servers[2]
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
	require.EqualValues(t, 1, a.getEpoch())
	t.Log("expected failure (journal/bugs/journal-11.md): etcd has forgotten a committed write")
}
