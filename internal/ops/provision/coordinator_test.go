package provision_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/ops/provision"
)

func TestChangeOfCoordinatorsKeepsTheRecords(t *testing.T) {
	clusterMap := config.ClusterMap{
		Servers:      map[string]config.MapServer{"a": {}, "b": {}, "c": {}, "d": {}, "e": {}, "f": {}},
		Coordinators: []string{"a", "b", "c"},
		Volumes:      map[string]config.Route{"assets": {Servers: []string{"a", "b"}}},
	}
	require.ErrorContains(t, provision.SetCoordinators(&clusterMap, []string{"d", "e", "f"}, nil), "one at a time")
	require.ErrorContains(t, provision.SetCoordinators(&clusterMap, nil, []string{"https://etcd:2379"}), "external etcd")
	require.NoError(t, provision.SetCoordinators(&clusterMap, []string{"d", "b", "c"}, nil))
	clear(clusterMap.Volumes)
	require.NoError(t, provision.SetCoordinators(&clusterMap, []string{"a", "e", "f"}, nil))
}
