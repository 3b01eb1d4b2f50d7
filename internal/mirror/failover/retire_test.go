package failover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRetiredStandbyDoesNotTakeOver(t *testing.T) {
	runModel(t, 0, func(t *testing.T, m *model) {
		require.ErrorIs(t, m.servers["b"].process.manager.RetireStandby(t.Context(), "volume"), errNotPrimary)
		require.NoError(t, m.servers["a"].process.manager.RetireStandby(t.Context(), "volume"))
		for range 2 { // It outlasts a restart of the primary.
			m.stop("a", true)
			m.requireRoles("", RoleWaiting)
			m.start("a")
			m.requireRoles(RolePrimary, RoleWaiting)
		}
		require.Contains(t, m.getStatus("b").Error, "remove-replica")

		m.setServers("a")
		m.servers["a"].process.configure()
		m.stop("b", false)
		m.requireRoles(RoleUnmirrored, "")
		m.setServers("a", "b")
		m.servers["a"].process.configure()
		m.start("b")
		m.requireRoles(RolePrimary, RoleStandby)
	})
}

func TestRestoredVolumeIsMirroredDespiteItsOldRecord(t *testing.T) {
	runModel(t, 0, func(_ *testing.T, m *model) {
		m.stop("b", false)
		time.Sleep(settleTime)
		m.setServers("a")
		m.stop("a", true) // before it has removed its record
		m.change(func() { m.servers["a"].disk.id, m.servers["a"].disk.marker = 3, "" })
		m.start("a")
		m.requireRoles(RoleUnmirrored, "")

		m.setServers("a", "b")
		m.servers["a"].process.configure()
		m.start("b")
		m.requireRoles(RolePrimary, RoleStandby)
	})
}
