package repair

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/failover"
)

// scenario starts with volume v on its primary a and on b, which does not answer. c and d have volume w in sync.
type scenario struct {
	clusterMap config.ClusterMap
	survey     failover.Survey
	planner    planner
}

func newScenario() *scenario {
	s := &scenario{clusterMap: config.ClusterMap{
		Servers: map[string]config.MapServer{"a": {}, "b": {}, "c": {}, "d": {}, "e": {}},
		Volumes: map[string]config.Route{"v": {ID: 1, Servers: []string{"b", "a"}}, "w": {ID: 2, Servers: []string{"c", "d"}}},
	}}
	s.survey = failover.NewSurvey(s.clusterMap)
	s.setStatus("a", "v", failover.Status{Role: failover.RolePrimary, Epoch: 2, Peer: "b", HasLease: true})
	s.setStatus("c", "w", failover.Status{Role: failover.RolePrimary, Epoch: 1, Peer: "d", HasLease: true, IsInSync: true})
	s.setStatus("d", "w", failover.Status{Role: failover.RoleStandby, Epoch: 1, Peer: "c", IsInSync: true})
	s.stopServer("b")
	return s
}

func (s *scenario) setStatus(server, volume string, status failover.Status) {
	s.survey.Servers[server], s.survey.Errors[server] = failover.ServerStatus{Volumes: map[string]failover.Status{volume: status}}, nil
}

func (s *scenario) stopServer(server string) {
	s.survey.Servers[server], s.survey.Errors[server] = failover.ServerStatus{}, errors.New("no answer")
}

// advance surveys now and after duration, and returns the details of the findings too.
func (s *scenario) advance(duration time.Duration) (due []replacement, details string) {
	s.planner.update(s.clusterMap, s.survey, 0)
	s.planner.update(s.clusterMap, s.survey, duration)
	due, findings := s.planner.listReplacements()
	for _, finding := range findings {
		details += finding.Detail + "\n"
	}
	return due, details
}

var replacementOfB = []replacement{{duty{"b", "v", 1}, "a"}}

func TestAbsenceMustBeContinuous(t *testing.T) {
	s := newScenario()
	due, details := s.advance(29 * time.Minute)
	require.Empty(t, due)
	require.Equal(t, "the replica of v on b is replaced in 1m0s\n", details)

	s.setStatus("b", "v", failover.Status{Role: failover.RoleCatchingUp, Epoch: 2})
	due, details = s.advance(time.Hour)
	require.Empty(t, due)
	require.Empty(t, details)
	require.Equal(t, map[string]bool{"a": true, "b": true}, s.planner.listCopyingServers())

	s.stopServer("b")
	due, _ = s.advance(29 * time.Minute)
	require.Empty(t, due)
	due, _ = s.advance(time.Minute)
	require.Equal(t, replacementOfB, due)
	require.Empty(t, s.planner.listCopyingServers())
}

func TestNothingIsReplaced(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(*scenario)
		expected string
	}{
		"only the authority is cut off from it": {func(s *scenario) {
			s.setStatus("a", "v", failover.Status{Role: failover.RolePrimary, Epoch: 2, Peer: "b", HasLease: true, IsInSync: true})
		}, "^$"},
		"the other replica is stale": {func(s *scenario) {
			s.setStatus("a", "v", failover.Status{Role: failover.RoleWaiting, Epoch: 2})
		}, "no other is known to have every call"},
		"the primary may be deposed": {func(s *scenario) {
			s.setStatus("a", "v", failover.Status{Role: failover.RolePrimary, Epoch: 2, Peer: "b"})
		}, "no other is known to have every call"},
		"both replicas are away": {func(s *scenario) { s.stopServer("a") }, "several servers are missing or have failed: a, b"},
		"another volume's replica is away": {func(s *scenario) {
			s.setStatus("c", "w", failover.Status{Role: failover.RolePrimary, Epoch: 1, Peer: "d", HasLease: true})
			s.stopServer("d")
		}, "several servers are missing or have failed: b, d"},
		"a coordinator is away": {func(s *scenario) {
			s.clusterMap.Coordinators = []string{"a", "c", "e"}
			s.stopServer("e")
		}, "several servers are missing or have failed: b, e"},
		"it is not mirrored": {func(s *scenario) { s.clusterMap.Volumes["v"] = config.Route{Servers: []string{"b"}} }, "^$"},
		"repair is off": {func(s *scenario) {
			route := s.clusterMap.Volumes["v"]
			route.RepairDelay = new(config.RepairNever)
			s.clusterMap.Volumes["v"] = route
		}, "^$"},
	} {
		s := newScenario()
		testCase.change(s)
		due, details := s.advance(1000 * time.Hour)
		require.Empty(t, due, name)
		require.Regexp(t, testCase.expected, details, name)
	}
}

func TestServerWithoutDutiesDoesNotStopRepair(t *testing.T) {
	s := newScenario()
	s.stopServer("e")
	due, _ := s.advance(time.Hour)
	require.Equal(t, replacementOfB, due)
}

func TestFailedDiskIsReplacedButNotItsCoordinator(t *testing.T) {
	s := newScenario()
	s.clusterMap.Coordinators = []string{"a", "b", "c"}
	due, _ := s.advance(time.Hour)
	require.Equal(t, append([]replacement{{duty: duty{server: "b"}}}, replacementOfB...), due)
	s.setStatus("b", "v", failover.Status{Role: failover.RoleFailed, Error: "input/output error"})
	due, _ = s.advance(0)
	require.Equal(t, replacementOfB, due)
}

func TestReplicaOnAHungDiskIsReplaced(t *testing.T) {
	for _, status := range []failover.Status{{Role: failover.RoleWaiting, IsOpening: true}, {Role: failover.RoleCatchingUp, IsHung: true}} {
		s := newScenario()
		s.setStatus("b", "v", status)
		due, _ := s.advance(30 * time.Minute)
		require.Equal(t, replacementOfB, due)
		require.Empty(t, s.planner.listCopyingServers())
	}
}

func TestInterruptedCopyKeepsItsServersBusy(t *testing.T) {
	s, expected := newScenario(), map[string]bool{"a": true, "b": true}
	s.setStatus("b", "v", failover.Status{Role: failover.RoleCatchingUp, Error: "the primary has restarted"})
	s.advance(time.Hour)
	require.Equal(t, expected, s.planner.listCopyingServers())
	s.setStatus("b", "v", failover.Status{Role: failover.RoleWaiting, Error: "the copy has failed"})
	s.advance(maxRetryGap / 2)
	require.Equal(t, expected, s.planner.listCopyingServers())
	s.advance(maxRetryGap / 2)
	require.Empty(t, s.planner.listCopyingServers())
}
