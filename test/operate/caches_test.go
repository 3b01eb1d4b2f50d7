package operate_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/test/testcluster"
)

func TestStatusAndTopIncludeCaches(t *testing.T) {
	c := startCluster(t, testcluster.Options{UsesCaches: true})
	hotFile := filepath.Join(c.GetMountPath(1, 0), "show", hostileName)
	runShell(t, `mkdir -p "$(dirname "$1")"; head -c 1000 /dev/zero >"$1"`, hotFile)
	startProcess(t, asNobody(newShell(t, `echo ready; while :; do read -r _ <"$1" || :; done`, hotFile)), "ready")
	waitUntil(t, func(t *assert.CollectT) {
		volume := queryAdmin[admin.Status](c, 0, "status").Volumes[0]
		require.True(t, volume.IsHot)
		require.Len(t, volume.Caches, 1)
		require.Positive(t, min(volume.ExecutedCount, volume.CachedCount, volume.Caches[0].HitCount))
	})
	require.Regexp(t, `vol0 +[\d.]+% +server1 +in use +[12] +[\d.]+% `, c.runAdmin(0, "status").output)

	top := queryAdmin[admin.Top](c, 0, "top", "--volume", "vol0", "--depth", "1")
	require.Equal(t, "server1", top.Caches[0].Server)
	require.Positive(t, top.Caches[0].HitCount)
	require.InDelta(t, 0.5, top.PrimaryShares["vol0"], 0.45)
	// Each table has every call, whichever server has answered it.
	for expected, rows := range map[string][]admin.Row{"client1": top.Hosts, "65534": top.Users, "/vol0/show": top.Paths} {
		require.Equal(t, []admin.Row{{Name: expected, Load: top.Volumes[0].Load}}, rows)
	}
	require.Regexp(t, `(?s)/vol0/show/a\\x1b.*server1 +vol0 +[\d.]+%`, c.runAdmin(0, "top").output)
}
