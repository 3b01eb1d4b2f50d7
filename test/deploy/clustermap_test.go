package deploy

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

func TestHostAcceptsOnlyLaterSignedMap(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	one := store1.enroll(pki.RoleClient, "one")
	earlier := one.readFile("client/map.toml")
	store1.addVolume("projects", store1)
	later := store1.readFile("server/map.toml")
	follower, err := control.NewFollower(one.getPath("client/map.toml"), one.loadCredentials(pki.RoleClient), discardLogger)
	require.NoError(t, err)

	_, unsigned, _ := strings.Cut(later, "\n")
	for _, text := range []string{"", unsigned, strings.Replace(later, "/projects'", "/other'", 1), later + "\n", startAuthority(t).readFile("server/map.toml")} {
		require.ErrorContains(t, follower.Install([]byte(text)), "is not signed by")
	}
	require.Equal(t, earlier, one.readFile("client/map.toml"))
	for _, text := range []string{later, earlier} {
		require.NoError(t, follower.Install([]byte(text)))
		require.Equal(t, later, one.readFile("client/map.toml"))
	}
}

func TestMapSpreadsWithoutAuthority(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2, one := store1.enroll(pki.RoleServer, "store2"), store1.enroll(pki.RoleClient, "one")
	store1.addVolume("projects", store2)
	store1.killServer()
	// An edit, even to the version, does not stop the copy from being replaced.
	edited := strings.Replace(one.readFile("client/map.toml"), "version = ", "version = 99", 1)
	require.NoError(t, os.WriteFile(one.getPath("client/map.toml"), []byte(edited), 0o644))
	follower, _, _ := one.follow()
	waitUntil(t, func() error {
		if len(follower.GetMap().Volumes) == 0 {
			return errors.New("the map has no volume")
		}
		return nil
	})
	require.Equal(t, store2.readFile("server/map.toml"), one.readFile("client/map.toml"))
	require.Contains(t, store1.run("volume", "list"), "projects")
	store1.requireFailure("check that nelfs-server runs there", "volume", "add", "other", store2.createTree("other"))
	require.NoDirExists(t, store2.getPath("disk/other.nelfs"))
}

func TestConcurrentChangesAreAllKept(t *testing.T) {
	t.Parallel()
	const volumeCount = 6
	store1 := startAuthority(t)
	var group sync.WaitGroup
	for index := range volumeCount {
		name := fmt.Sprint("volume", index)
		location := store1.createTree(name)
		group.Go(func() {
			_, err := store1.try("volume", "add", "--allow-unsafe-file-system", name, location)
			assert.NoError(t, err)
		})
	}
	group.Wait()
	require.Equal(t, volumeCount, strings.Count(store1.run("volume", "list"), "store1:"))
}

func TestVolumeErrorsNameRemedyAndChangeNothing(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2 := store1.enroll(pki.RoleServer, "store2")
	store1.addVolume("projects", store1)
	store1.createTree("projects/inner")
	require.NoError(t, os.Symlink("projects/inner", store1.getPath("disk/link")))
	free, clusterMap := store1.createTree("free"), store1.readFile("server/map.toml")
	for expected, arguments := range map[string][]string{
		"already exists":                {"projects", free},
		"letters, digits":               {"a b", free},
		"expected SERVER:/DIRECTORY":    {"new", "/srv/disk1"},
		"shows the names":               {"new", "store9:/srv/disk1"},
		"mount its disk":                {"new", free + "-absent"},
		"mount that disk":               {"new", free + "/absent/absent"},
		`must be outside "/projects"`:   {"new", free, "--path", "/projects/new"},
		"expected an absolute path":     {"new", free, "--path", "new"},
		"inner\" must be outside":       {"new", "store1:" + store1.getPath("disk/link")},
		"export a subdirectory":         {"new", free, "--state-directory", "/dev/shm/" + t.Name()},
		"already has a replica":         {"new", free, free + "2"},
		"join another, which needs no ": {"new", free, store2.createTree("new")},
	} {
		store1.requireFailure(expected, append([]string{"volume", "add", "--allow-unsafe-file-system"}, arguments...)...)
	}
	require.Equal(t, clusterMap, store1.readFile("server/map.toml"))
	require.NoDirExists(t, store1.getPath("disk/free.nelfs"))

	store1.enroll(pki.RoleServer, "store3")
	store2.createTree("new/data")
	store1.requireFailure("a standby would overwrite it", "volume", "add-replica", "projects", store2.createTree("new"))

	store1.run("volume", "remove", "projects")
	arguments := []string{"volume", "add", "--allow-unsafe-file-system", "projects", store1.createTree("projects")}
	store1.requireFailure("pass --keep-state", arguments...)
	store1.run(append(arguments, "--keep-state")...)
}

func TestRestoredAuthorityCatchesUpOrReportsDivergence(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	one := store1.enroll(pki.RoleClient, "one")
	store1.enroll(pki.RoleClient, "two")
	backup := t.TempDir()
	runCommand(t, "cp", "-a", store1.directory+"/.", backup)
	store2 := store1.enroll(pki.RoleServer, "store2")
	store1.run("host", "revoke", "one")
	store1.killServer()
	store2.killServer()
	runCommand(t, "bash", "-c", `rm -r "$2"/* && cp -a "$1"/. "$2"`, "bash", backup, store1.directory)

	store1.startServer()
	store1.run("host", "revoke", "two") // The restored map has no other server to ask.
	follower, err := control.NewFollower(store2.getPath("server/map.toml"), store2.loadCredentials(pki.RoleServer), discardLogger)
	require.NoError(t, err)
	require.ErrorContains(t, follower.Install([]byte(store1.readFile("server/map.toml"))), "repeat what is missing")

	store2.startServer()
	require.Equal(t, store2.readFile("server/map.toml"), store1.readFile("server/map.toml"))
	require.Contains(t, store1.readFile("log"), "lacks a revocation")
	require.Error(t, checkAdmitted(t, one.loadCredentials(pki.RoleClient), store1))
}

func TestDeadServerFailsOnlyChangesThatConcernIt(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2 := store1.enroll(pki.RoleServer, "store2")
	store1.enroll(pki.RoleClient, "one")
	store1.addVolume("lost", store2)
	store2.killServer()
	store1.addVolume("projects", store1)
	require.Contains(t, store1.run("host", "grant-root", "one"), "will get it later")
	store1.run("volume", "remove", "projects")
	store1.requireFailure("did not confirm", "host", "deny-root", "one")
	store1.run("host", "revoke", "store2")
	store1.run("volume", "remove", "lost")
	require.NotContains(t, store1.readFile("server/map.toml"), "store2")
}

func TestAuthorityMovesOnlyToAddressThatWorks(t *testing.T) {
	t.Parallel()
	store1, moved := startAuthority(t), newHost(t, "store1")
	store1.requireFailure("check that nelfs-server runs there", "host", "set-address", "store1", moved.Address)
	store1.killServer()
	settings := strings.Replace(store1.readFile("server.toml"), store1.Address, moved.Address, 1)
	require.NoError(t, os.WriteFile(store1.getPath("server.toml"), []byte(settings), 0o644))
	store1.startServer()
	store1.run("host", "set-address", "store1", moved.Address)
	store1.enroll(pki.RoleClient, "one")
}

func TestRevokedServerSendsWaitersElsewhere(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2 := store1.enroll(pki.RoleServer, "store2")
	client := control.NewClient(store1.enroll(pki.RoleClient, "one").loadCredentials(pki.RoleClient), config.ClusterMap{})
	store2.killServer() // Its own waiting request could still get the new map.
	store1.run("host", "revoke", "store2")
	store2.startServer()
	// Without an early reply, the call's 30 s end before the server's minute.
	var reply struct{ Version uint64 }
	require.NoError(t, client.Call(t.Context(), store2.Endpoint, control.RouteGetMap, map[string]any{"Version": 2, "Wait": time.Hour}, &reply))
	require.EqualValues(t, 2, reply.Version)
}
