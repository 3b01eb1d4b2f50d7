package failover

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
)

var seedCount = flag.Uint64("seeds", 40, "number of random fault sequences")

// settleTime is enough for a takeover and a catch-up.
const settleTime = 10 * time.Second

// runModel starts with a as the primary and b in sync.
func runModel(t *testing.T, seed uint64, test func(*testing.T, *model)) {
	synctest.Test(t, func(t *testing.T) {
		m := &model{t: t, random: rand.New(rand.NewPCG(seed, 0)), servers: map[string]*modelServer{
			"a": {name: "a", disk: modelDisk{id: 1, isComplete: true}},
			"b": {name: "b", disk: modelDisk{id: 2}},
		}}
		m.setServers("a", "b")
		ctx, cancel := context.WithCancel(t.Context())
		go m.issueCalls(ctx)
		defer func() {
			cancel()
			m.stop("a", true)
			m.stop("b", true)
			time.Sleep(settleTime)
		}()
		m.start("a")
		m.start("b")
		m.requireRoles(RolePrimary, RoleStandby)
		test(t, m)
	})
}

func (m *model) setServers(servers ...string) {
	m.clusterMap = config.ClusterMap{Coordinators: []string{"etcd"}, Volumes: map[string]config.Route{"volume": {Servers: servers}}}
}

func (m *model) getStatus(name string) Status {
	if p := m.servers[name].process; p != nil {
		return p.manager.GetStatus()["volume"]
	}
	return Status{}
}

func (m *model) requireRoles(a, b string) {
	m.t.Helper()
	time.Sleep(settleTime)
	require.Equal(m.t, [2]string{a, b}, [2]string{m.getStatus("a").Role, m.getStatus("b").Role})
}

// measurePause returns the longest time without a write that fault causes.
func (m *model) measurePause(fault func()) (pause time.Duration) {
	go fault()
	for range settleTime / tickInterval {
		time.Sleep(tickInterval)
		m.change(func() { pause = max(pause, time.Since(m.lastWrite)) })
	}
	return pause
}

func TestPauses(t *testing.T) {
	const takeover, handover = replica.LeaseDuration + 3*tickInterval, 3 * tickInterval
	for name, testCase := range map[string]struct {
		fault func(*model)
		limit time.Duration
		a, b  string
	}{
		"crash":                    {func(m *model) { m.stop("a", true) }, takeover, "", RolePrimary},
		"crash and restart":        {func(m *model) { m.stop("a", true); m.start("a") }, handover, RoleStandby, RolePrimary},
		"SIGTERM":                  {func(m *model) { m.stop("a", false) }, handover, "", RolePrimary},
		"standby SIGTERM":          {func(m *model) { m.stop("b", false) }, handover, RolePrimary, ""},
		"switch":                   {func(m *model) { _ = m.servers["a"].process.manager.Switch(m.t.Context(), "volume") }, handover, RoleStandby, RolePrimary},
		"isolation":                {func(m *model) { m.change(func() { m.isLinkCut, m.servers["a"].isStoreCut = true, true }) }, takeover, RolePrimary, RolePrimary},
		"no etcd":                  {func(m *model) { m.change(func() { m.servers["a"].isStoreCut, m.servers["b"].isStoreCut = true, true }) }, tickInterval, RolePrimary, RoleStandby},
		"only the primary returns": {func(m *model) { m.stop("a", true); m.stop("b", true); m.start("a") }, handoverTimeout + handover, RolePrimary, ""},
		"only the standby returns": {func(m *model) { m.stop("a", true); m.stop("b", true); m.start("b") }, takeover, "", RolePrimary},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, 0, func(t *testing.T, m *model) {
				require.LessOrEqual(t, m.measurePause(func() { testCase.fault(m) }), testCase.limit)
				m.requireRoles(testCase.a, testCase.b)
			})
		})
	}
}

func TestPlannedHandoverFlushesDeferredWrites(t *testing.T) {
	runModel(t, 0, func(t *testing.T, m *model) {
		require.NoError(t, m.servers["a"].process.manager.Switch(t.Context(), "volume"))
		m.requireRoles(RoleStandby, RolePrimary)
		m.stop("b", false)
		m.requireRoles(RolePrimary, "")
		require.Zero(t, m.unflushedStopCount.Load())
	})
}

func TestStaleReplicaServesOnlyWhenForced(t *testing.T) {
	for name, makeStale := range map[string]func(*model){
		"dropped": func(m *model) {
			m.stop("a", true)
			time.Sleep(settleTime)
			m.stop("b", true)
		},
		"rolled back": func(m *model) {
			m.stop("a", true)
			m.stop("b", true)
			m.change(func() { m.servers["a"].disk.writeCount /= 2 })
		},
		"erased": func(m *model) {
			m.stop("a", true)
			m.stop("b", true)
			m.change(func() { m.servers["a"].disk = modelDisk{id: 3} })
		},
		"record lost": func(m *model) {
			m.stop("a", true)
			time.Sleep(settleTime)
			m.stop("b", true)
			m.change(func() { m.record = coordinator.Record{} })
		},
		"only server in the map": func(m *model) {
			m.stop("a", true)
			time.Sleep(settleTime)
			m.stop("b", true)
			m.setServers("a")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, 0, func(t *testing.T, m *model) {
				makeStale(m)
				m.start("a")
				m.requireRoles(RoleWaiting, "")
				manager := m.servers["a"].process.manager
				require.ErrorIs(t, manager.Switch(t.Context(), "volume"), errNotPrimary)
				m.setServers("a", "b")
				m.servers["a"].process.configure()
				m.change(func() { m.writeCount = m.servers["a"].disk.writeCount }) // The loss is accepted.
				require.NoError(t, manager.Force(t.Context(), "volume"))
				m.start("b")
				m.requireRoles(RolePrimary, RoleStandby)
			})
		})
	}
}

// The primary cannot reach etcd, and renews its lease while the standby's claim is under way.
func TestLateClaimWaitsForTheLease(t *testing.T) {
	for _, isUnknown := range []bool{false, true} {
		runModel(t, 0, func(_ *testing.T, m *model) {
			m.change(func() { m.isLinkCut, m.servers["a"].isStoreCut = true, true })
			time.Sleep(time.Second)
			m.change(func() { m.lateDelay, m.isLateUnknown = time.Second, isUnknown })
			time.Sleep(replica.LeaseDuration - time.Second + tickInterval)
			m.change(func() { m.isLinkCut = false })
			m.requireRoles(RolePrimary, RolePrimary)
		})
	}
}

func TestDeposedPrimaryGetsNoLeaseFromARolledBackSuccessor(t *testing.T) {
	runModel(t, 0, func(_ *testing.T, m *model) {
		m.change(func() { m.isLinkCut, m.servers["a"].isStoreCut = true, true })
		m.requireRoles(RolePrimary, RolePrimary)
		m.stop("b", true)
		m.change(func() { m.servers["b"].disk.writeCount, m.isLinkCut = m.servers["a"].disk.writeCount, false })
		m.start("b")
		m.requireRoles(RolePrimary, RoleWaiting)
	})
}

func TestRemovalOfAStandbyVoidsALateAddition(t *testing.T) {
	runModel(t, 0, func(t *testing.T, m *model) {
		m.stop("b", true)
		m.requireRoles(RolePrimary, "")
		time.Sleep(floorInterval / 2) // A write of the floor would void it too.
		membership := m.servers["a"].process.manager.getRoles()["volume"].getState().term
		m.change(func() { m.lateDelay, m.isLateUnknown = tickInterval, true })
		require.Error(t, membership.SetStandby(t.Context(), "b", 2))
		require.NoError(t, membership.SetStandby(t.Context(), "", 0))
		time.Sleep(settleTime)
		m.change(func() { require.Zero(t, m.record.Standby) })
	})
}

func TestPrimaryOutlastsItsRecord(t *testing.T) {
	runModel(t, 0, func(t *testing.T, m *model) {
		require.LessOrEqual(t, m.measurePause(func() { m.change(func() { m.record = coordinator.Record{} }) }), tickInterval)
		require.Equal(t, errRecordLost.Error(), m.getStatus("a").Error)
		require.NoError(t, m.servers["a"].process.manager.Force(t.Context(), "volume"))
		m.requireRoles(RolePrimary, RoleStandby)
	})
}

func TestMirroringEndsAndBeginsWhileInUse(t *testing.T) {
	runModel(t, 0, func(t *testing.T, m *model) {
		require.LessOrEqual(t, m.measurePause(func() {
			m.setServers("a")
			m.servers["a"].process.configure()
		}), 3*tickInterval)
		m.stop("b", false)
		m.requireRoles(RoleUnmirrored, "")
		m.change(func() { m.servers["a"].isStoreCut = true })
		m.stop("a", true)
		m.start("a")
		m.requireRoles(RoleUnmirrored, "")

		m.start("b") // It still has its old copy.
		m.requireRoles(RoleUnmirrored, RoleFailed)
		require.LessOrEqual(t, m.measurePause(func() {
			m.setServers("a", "b")
			m.servers["a"].process.configure()
			m.servers["b"].process.configure()
			time.Sleep(time.Second)
			m.change(func() { m.servers["a"].isStoreCut = false })
		}), tickInterval)
		m.requireRoles(RolePrimary, RoleStandby)
	})
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed, func(t *testing.T, m *model) {
				random := rand.New(rand.NewPCG(seed, 1))
				for range 150 {
					m.injectFault(random)
					time.Sleep(time.Duration(random.Int64N(int64(4*time.Second))) >> random.IntN(8))
				}
				m.change(func() {
					m.isLinkCut, m.isStoreFlaky, m.servers["a"].isStoreCut, m.servers["b"].isStoreCut = false, false, false, false
				})
				for name, s := range m.servers {
					if s.process == nil {
						m.start(name)
					}
				}
				time.Sleep(settleTime)
				require.ElementsMatch(t, []string{RolePrimary, RoleStandby}, []string{m.getStatus("a").Role, m.getStatus("b").Role})
			})
		})
	}
}

func (m *model) injectFault(random *rand.Rand) {
	s := m.servers[[]string{"a", "b"}[random.IntN(2)]]
	isActive := random.IntN(3) == 0
	switch choice := random.IntN(8); {
	case choice == 0:
		m.change(func() { m.isLinkCut = isActive })
	case choice == 1:
		m.change(func() { s.isStoreCut = isActive })
	case choice == 2:
		m.change(func() { m.isStoreFlaky = isActive })
	case s.process == nil:
		m.start(s.name)
	case choice == 3:
		m.stop(s.name, !isActive)
	case choice == 4:
		ctx, cancel := context.WithTimeout(m.t.Context(), time.Second)
		defer cancel()
		_ = s.process.manager.Switch(ctx, "volume") // It is often refused.
	case choice == 5 && isActive:
		m.stop(s.name, true)
		m.change(func() { // No write that is under way can make this the only in-sync disk.
			if m.record.Primary.Server != s.name && m.record.Standby.Server != s.name {
				s.disk = modelDisk{id: random.Uint64()}
			}
		})
	}
}
