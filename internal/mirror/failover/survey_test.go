package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

func TestSwitchToANewerFormatIsRefused(t *testing.T) {
	makeSurvey := func(primaryVersion, standbyVersion int) Survey {
		s := NewSurvey(config.ClusterMap{Volumes: map[string]config.Route{"volume": {Servers: []string{"a", "b"}}}})
		s.Servers["a"] = ServerStatus{FormatVersion: primaryVersion, Volumes: map[string]Status{"volume": {Role: RolePrimary, Epoch: 1, Peer: "b"}}}
		s.Servers["b"] = ServerStatus{FormatVersion: standbyVersion, Volumes: map[string]Status{"volume": {Role: RoleStandby, Epoch: 1, Peer: "a"}}}
		return s
	}
	require.ErrorContains(t, makeSurvey(0, 4).CheckSwitch("volume", ""), "upgrade and restart a")
	require.ErrorContains(t, makeSurvey(0, 4).CheckSwitch("volume", "b"), "upgrade and restart a")
	require.NoError(t, makeSurvey(0, 4).CheckSwitch("volume", "a"))
	require.NoError(t, makeSurvey(4, 4).CheckSwitch("volume", "b"))
}
