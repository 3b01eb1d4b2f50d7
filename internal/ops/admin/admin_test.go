package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/failover"
)

func TestFullTallyKeepsItsKeysAndItsSum(t *testing.T) {
	const otherKey = -1
	loads := tally[int]{}
	for key := range 10 * maxKeyCount {
		loads.addBounded(key, otherKey, Load{CallCount: 1})
		loads.addBounded(0, otherKey, Load{CallCount: 1})
	}
	require.Len(t, loads, maxKeyCount+1)
	require.EqualValues(t, 10*maxKeyCount+1, loads[0].CallCount)
	require.EqualValues(t, 9*maxKeyCount, loads[otherKey].CallCount)
}

func TestSlowAnswerIsNoClockOffset(t *testing.T) {
	start := time.Now()
	result := answer[struct{}]{sentAt: start, received: start.Add(5 * time.Second)}
	for remote, expected := range map[time.Duration]time.Duration{-2 * time.Second: -2 * time.Second, 0: 0, 4 * time.Second: 0, 8 * time.Second: 3 * time.Second} {
		require.Equal(t, expected, result.getClockOffset(start.Add(remote)))
	}
}

func TestVolumeWithoutAnEtcdMajorityIsDegraded(t *testing.T) {
	for name, test := range map[string]struct {
		coordinators                []string // only a and b answer
		standbyError, expectedState string
	}{
		"two coordinators answer": {[]string{"a", "b", "c"}, "", StateOK},
		"one coordinator answers": {[]string{"a", "c", "d"}, "", StateDegraded},
		"external etcd answers":   {nil, "", StateOK},
		"external etcd is down":   {nil, "no majority of etcd answers", StateDegraded},
	} {
		servers := []string{"a", "b"}
		survey := failover.NewSurvey(config.ClusterMap{Coordinators: test.coordinators, Volumes: map[string]config.Route{"volume": {Servers: servers}}})
		reports := map[string]*serverReport{}
		for server, replica := range map[string]failover.Status{
			"a": {Role: failover.RolePrimary, Epoch: 1, Peer: "b", IsInSync: true},
			"b": {Role: failover.RoleStandby, Epoch: 1, Peer: "a", IsInSync: true, Error: test.standbyError},
		} {
			survey.Servers[server] = failover.ServerStatus{Volumes: map[string]failover.Status{"volume": replica}, Coordinator: &coordinator.MemberStatus{IsVoter: true}}
			reports[server] = &serverReport{Mirrors: survey.Servers[server], Activities: map[string]*Activity{"volume": {}}}
		}
		volume := VolumeStatus{Name: "volume"}
		new(Status).describeVolume(&volume, servers, reports, survey)
		require.Equal(t, test.expectedState, volume.State, name)
	}
}
