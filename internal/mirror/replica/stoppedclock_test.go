package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
)

// A hypervisor may stop a guest's clock while it pauses that guest.
func TestStoppedClockOutlastsTheLease(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.stopPrimary()
	p.disks[0].Options.Clock = func() time.Duration { return time.Hour }
	opened, err := volume.Open(p.disks[0].Options)
	require.NoError(t, err)
	p.serve(opened)
	p.startStandby(0)
	p.waitUntilInSync()
	p.follower.Close()
	p.follower.WaitForLeaseEnd()
	require.True(t, p.primary.GetStatus().HasLease)
	t.Log("expected failure (journal/bugs/journal-17.md): the primary would answer although the standby may have taken over")
}
