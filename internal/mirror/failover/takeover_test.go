package failover

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mirror/coordinator"
)

func TestFailedPromotionReturnsTheVolume(t *testing.T) {
	for name, fault := range map[string]func(*model){
		"switch":  func(m *model) { require.NoError(m.t, m.servers["a"].process.manager.Switch(m.t.Context(), "volume")) },
		"restart": func(m *model) { m.stop("a", false); time.Sleep(settleTime); m.start("a") },
		"crash":   func(m *model) { m.stop("a", true); time.Sleep(settleTime); m.start("a") },
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, 0, func(t *testing.T, m *model) {
				m.change(func() { m.servers["b"].failsPromotion = true })
				fault(m)
				time.Sleep(settleTime)
				require.Equal(t, RolePrimary, m.getStatus("a").Role)
			})
		})
	}
}

func TestReplicaTakesOverOnceItsPromotionSucceeds(t *testing.T) {
	runModel(t, 0, func(_ *testing.T, m *model) {
		m.change(func() { m.servers["b"].failsPromotion = true })
		m.stop("a", true)
		time.Sleep(settleTime)
		m.change(func() { m.servers["b"].failsPromotion = false })
		time.Sleep(maxReopenDelay)
		m.requireRoles("", RolePrimary)
	})
}

// The model fails the test if a replica answers without every acknowledged write.
func TestRandomFaultsWithFailedPromotions(t *testing.T) {
	for seed := range *seedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed, func(_ *testing.T, m *model) {
				random := rand.New(rand.NewPCG(seed, 2))
				for range 100 {
					m.change(func() {
						m.servers["a"].failsPromotion, m.servers["b"].failsPromotion = random.IntN(3) == 0, random.IntN(3) == 0
					})
					s := m.servers[[]string{"a", "b"}[random.IntN(2)]]
					switch choice := random.IntN(4); {
					case s.process == nil:
						m.start(s.name)
					case choice == 0:
						m.stop(s.name, true)
					case choice == 1:
						m.change(func() {
							m.isLinkCut, m.isStoreFlaky, s.isStoreCut = random.IntN(3) == 0, random.IntN(3) == 0, random.IntN(3) == 0
						})
					}
					time.Sleep(time.Duration(random.Int64N(int64(6 * time.Second))))
				}
			})
		})
	}
}

func TestEpochsGrowAcrossATimeWithoutAStandby(t *testing.T) {
	for name, fault := range map[string]func(*model){
		"restart":      func(m *model) { m.stop("a", false); m.start("a"); m.requireRoles(RoleUnmirrored, "") },
		"loss of etcd": func(m *model) { m.change(func() { m.record = coordinator.Record{} }) },
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, 0, func(t *testing.T, m *model) {
				m.stop("b", false)
				m.stop("a", false)
				m.start("a")
				m.requireRoles(RolePrimary, "")
				earlierEpoch := m.getStatus("a").Epoch
				m.setServers("a")
				m.servers["a"].process.configure()
				m.requireRoles(RoleUnmirrored, "")
				fault(m)
				m.setServers("a", "b")
				m.servers["a"].process.configure()
				m.start("b")
				m.requireRoles(RolePrimary, RoleStandby)
				require.Greater(t, m.getStatus("a").Epoch, earlierEpoch)
			})
		})
	}
}

func TestForceWithoutARecordMarksTheHistory(t *testing.T) {
	runModel(t, 0, func(t *testing.T, m *model) {
		m.stop("a", true)
		m.stop("b", true)
		m.change(func() { m.record = coordinator.Record{} })
		m.start("b")
		m.requireRoles("", RoleWaiting)
		require.NoError(t, m.servers["b"].process.manager.Force(t.Context(), "volume"))
		m.requireRoles("", RolePrimary)
		m.change(func() { require.True(t, m.servers["b"].disk.isForced) })
	})
}
