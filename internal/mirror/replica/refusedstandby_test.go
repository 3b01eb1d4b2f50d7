package replica

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// refusingMembership is that of a volume whose standby has just left the cluster map.
type refusingMembership struct{ hasRefused atomic.Bool }

func (m *refusingMembership) SetStandby(ctx context.Context, server string, _ uint64) error {
	switch {
	case server != "":
		m.hasRefused.Store(true)
		return ErrStandbyRefused
	case m.hasRefused.Load(): // Close comes before the standby is dropped
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestVolumeOutlivesThePrimaryAfterARefusedStandby(t *testing.T) {
	t.Parallel()
	p, membership := newPair(t, "ext4"), new(refusingMembership)
	p.primary.Close()
	p.primary = NewPrimary(p.volume, membership, p.disks[0].Options.Logger)
	p.startStandby(0)
	p.waitUntil("the standby is refused", membership.hasRefused.Load)
	p.primary.Close()
	require.NoError(t, p.volume.Err())
}
