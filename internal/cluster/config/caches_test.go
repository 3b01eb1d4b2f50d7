package config_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
)

func parseMapWithCaches(selection string) (config.ClusterMap, error) {
	return config.ParseClusterMap("map.toml", []byte(`
servers.a.address = "a:1"
servers.b.address = "b:1"
servers.c.address = "c:1"
servers.d = {address = "d:1", revoked = true}
[volumes.v]
path = "/v"
servers = ["a"]
caches = "`+selection+`"
`))
}

func listCacheNames(clusterMap config.ClusterMap, volume string) (names []string) {
	for _, server := range clusterMap.ListCaches(volume) {
		names = append(names, server.Name)
	}
	return names
}

func TestCacheSelectionExcludesRevokedServers(t *testing.T) {
	for selection, expected := range map[string][]string{"": {"a", "b", "c"}, "auto": {"a", "b", "c"}, "none": nil, "c, b,d": {"b", "c"}} {
		clusterMap, err := parseMapWithCaches(selection)
		require.NoError(t, err)
		require.Equal(t, expected, listCacheNames(clusterMap, "v"), selection)
		require.Empty(t, listCacheNames(clusterMap, "other"))
		require.False(t, clusterMap.AllowsCache("v", "unknown"))
	}
}

func TestUnknownCacheIsRefused(t *testing.T) {
	_, err := parseMapWithCaches("b,x")
	require.ErrorContains(t, err, "map.toml:9: volumes.v.caches")
	require.ErrorContains(t, err, `there is no server "x"`)
}

func TestSuccessorOfRemovedServerIsNoCache(t *testing.T) {
	original, err := parseMapWithCaches("b,c")
	require.NoError(t, err)
	clusterMap := original.Clone()
	clusterMap.RemoveServer("b")
	clusterMap.Servers["b"] = config.MapServer{Address: "b:2"}
	require.Equal(t, []string{"c"}, listCacheNames(clusterMap, "v"))
	clusterMap.RemoveServer("c")
	require.Equal(t, config.CachesNone, clusterMap.Volumes["v"].GetCaches())
	require.Equal(t, []string{"b", "c"}, listCacheNames(original, "v"))
}
