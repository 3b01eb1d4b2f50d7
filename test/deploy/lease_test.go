package deploy

import (
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// serverLease is in the servers' own files.
const serverLease = 3 * time.Second

// keepsSessionThroughSilence disconnects session for thrice serverLease, after beforeSilence.
func keepsSessionThroughSilence(t *testing.T, session *client.Client, beforeSilence func()) bool {
	getSessionID := func() uint64 {
		_, err := session.Call(&protocol.Request{Op: protocol.OpLookup})
		require.NoError(t, err)
		return session.GetSession()
	}
	sessionID := getSessionID()
	session.Suspend()
	beforeSilence()
	time.Sleep(3 * serverLease)
	session.Resume()
	return getSessionID() == sessionID
}

func TestVolumeLeaseAppliesAtOnceAndAfterFailover(t *testing.T) {
	t.Parallel()
	store1, store2, store3 := startThreeServers(t)
	for _, server := range []*host{store2, store3} {
		server.killServer()
		settings := strings.Replace(server.readFile("server.toml"), "lease = '0s'\n", "", 1)
		require.NoError(t, config.ReplaceFile(server.getPath("server.toml"), []byte("lease = '"+serverLease.String()+"'\n"+settings), 0o644))
		server.startServer()
	}
	store1.run("volume", "add", "--allow-unsafe-file-system", "projects", store2.createTree("projects"), store3.createTree("projects"))
	store1.run("volume", "wait-sync")
	follower, credentials, _ := store1.enroll(pki.RoleClient, "ws1").follow()
	session := client.New(client.Options{
		Volume: "projects", MountName: "test", Logger: discardLogger,
		Dial: credentials.NewDialer(follower.GetMap().Volumes["projects"], 0),
	})
	defer session.Close()

	require.False(t, keepsSessionThroughSilence(t, session, func() {}))
	store1.run("volume", "set", "projects", "--lease", "15m")
	require.True(t, keepsSessionThroughSilence(t, session, func() {}))
	store2.killServer()
	require.True(t, keepsSessionThroughSilence(t, session, func() {}), "after the failover")
	store2.startServer()
	require.Regexp(t, `projects +/projects .* 15m0s`, store1.run("volume", "list"))
	require.False(t, keepsSessionThroughSilence(t, session, func() {
		time.Sleep(2 * serverLease) // so that the silence is already longer than the new lease
		store1.run("volume", "set", "projects", "--lease", "default")
	}))
}

func TestVolumeOptionsWithEarlierRelease(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.addVolume("projects", store1)
	store1.run("volume", "set", "projects", "--lease", "15m", "--caches", "store1")

	var uncommented struct{ Volumes map[string]map[string]any }
	require.NoError(t, toml.Unmarshal([]byte(store1.readFile("server/map.toml")), &uncommented))
	require.Contains(t, uncommented.Volumes["projects"], "path")
	require.NotContains(t, uncommented.Volumes["projects"], "lease", "earlier mounts refuse a map with an unknown key")
	require.NotContains(t, uncommented.Volumes["projects"], "caches")

	admin, err := control.LoadAdmin(store1.getPath("admin.toml"), discardLogger)
	require.NoError(t, err)
	require.NoError(t, admin.ChangeMap(t.Context(), func(clusterMap *config.ClusterMap) error {
		route := clusterMap.Volumes["projects"]
		route.VolumeOptions = config.VolumeOptions{} // as an earlier command sends it
		clusterMap.Volumes["projects"] = route
		return nil
	}))
	require.Equal(t, 15*time.Minute, admin.GetMap().Volumes["projects"].GetLease())
	require.EqualValues(t, "store1", admin.GetMap().Volumes["projects"].GetCaches())
}

func TestVolumeSetRefusesBadInput(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.addVolume("projects", store1)
	clusterMap := store1.readFile("server/map.toml")
	for arguments, expected := range map[string]string{
		"projects":                              "[lease caches repair-after] is required",
		"other --lease 15m":                     `there is no volume "other"`,
		"projects --lease 900":                  "expected a duration with a unit",
		"projects --lease 0":                    "expected a lease from 30s to 24h, got 0s",
		"projects --lease -1m":                  "got -1m0s",
		"projects --lease 29s":                  "got 29s",
		"projects --lease 25h":                  "got 25h0m0s",
		"projects --repair-after 30":            `expected "never" or a duration of at least 5s`,
		"projects --repair-after 1s":            `got "1s"`,
		"projects --caches=":                    `expected "auto", "none", names of servers`,
		"projects --caches store1,store9":       `there is no server "store9"`,
		"projects --caches auto,store1":         `there is no server "auto"`,
		"projects --caches store1, --lease 15m": `there is no server ""`,
	} {
		store1.requireFailure(expected, append([]string{"volume", "set"}, strings.Fields(arguments)...)...)
	}
	require.Equal(t, clusterMap, store1.readFile("server/map.toml"))
}
