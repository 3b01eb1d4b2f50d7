package config

import (
	"fmt"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

func encodeMapWithSnapshots(t testing.TB, snapshotCount int) []byte {
	clusterMap := ClusterMap{}.Clone()
	for index := range 60 {
		clusterMap.Servers[fmt.Sprint("store", index)] = MapServer{Address: "127.0.0.1:7440"}
		route := Route{Path: fmt.Sprint("/show", index), Servers: []string{fmt.Sprint("store", index)}}
		for number := range snapshotCount {
			servers := []string{route.Servers[0], fmt.Sprint("store", (index+1)%60)}
			route.Snapshots = append(route.Snapshots, Snapshot{fmt.Sprintf("hourly-2027-01-10-%04d", number), 1799588757300, servers, "hourly", 0o2775, 1000, 1000})
		}
		clusterMap.Volumes[route.Path[1:]] = route
	}
	text, err := toml.Marshal(clusterMap)
	require.NoError(t, err)
	return CommentNewKeys(text)
}

func TestMapHoldsTheMaximumOfSnapshots(t *testing.T) {
	clusterMap, err := ParseClusterMap("", encodeMapWithSnapshots(t, MaxSnapshotCount))
	require.NoError(t, err)
	require.Len(t, clusterMap.Volumes["show59"].Snapshots, MaxSnapshotCount)
	_, err = ParseClusterMap("", encodeMapWithSnapshots(t, MaxSnapshotCount+1))
	require.Error(t, err)
}

func TestRemovedServerLeavesWithItsCopies(t *testing.T) {
	clusterMap, err := ParseClusterMap("", encodeMapWithSnapshots(t, 1))
	require.NoError(t, err)
	changed := clusterMap.Clone()
	changed.RemoveServer("store1")
	require.Equal(t, []string{"store0"}, changed.Volumes["show0"].Snapshots[0].Servers)
	changed.RemoveServer("store0")
	require.Empty(t, changed.Volumes["show0"].Snapshots)
	require.Equal(t, []string{"store0", "store1"}, clusterMap.Volumes["show0"].Snapshots[0].Servers)
}

func BenchmarkParseMapWithSnapshots(b *testing.B) {
	text := encodeMapWithSnapshots(b, 38)
	for b.Loop() {
		_, err := ParseClusterMap("", text)
		require.NoError(b, err)
	}
	b.ReportMetric(float64(len(text)), "map-bytes")
}
