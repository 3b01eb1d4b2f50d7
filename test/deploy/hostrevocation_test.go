package deploy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

func TestRestoredAuthorityRevokesAReinstalledHost(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.enroll(pki.RoleClient, "ws1")
	store2 := store1.enroll(pki.RoleServer, "store2")
	backup := t.TempDir()
	runCommand(t, "cp", "-a", store1.directory+"/.", backup)
	store1.run("host", "revoke", "ws1")
	reinstalled := store1.enroll(pki.RoleClient, "ws1").loadCredentials(pki.RoleClient)
	store1.killServer()
	runCommand(t, "bash", "-c", `rm -r "$2"/* && cp -a "$1"/. "$2"`, "bash", backup, store1.directory)
	store1.startServer()
	waitUntil(t, func() error {
		if store1.readFile("server/map.toml") != store2.readFile("server/map.toml") {
			return control.ErrConflict
		}
		return nil
	})
	require.NoError(t, checkAdmitted(t, reinstalled, store2))

	store1.run("host", "revoke", "ws1")
	require.ErrorContains(t, checkAdmitted(t, reinstalled, store2), "refuses this host's certificate")
	require.NoError(t, checkAdmitted(t, store1.enroll(pki.RoleClient, "ws1").loadCredentials(pki.RoleClient), store2))
}

func TestRootIsNotGrantedToAHostThatWasRevokedMeanwhile(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store1.enroll(pki.RoleClient, "ws1")
	admin, err := control.LoadAdmin(store1.getPath("admin.toml"), discardLogger)
	require.NoError(t, err)
	store1.run("host", "revoke", "ws1") // grant-root has seen the host in the list by now
	require.ErrorContains(t, admin.ChangeMap(t.Context(), func(clusterMap *config.ClusterMap) error {
		clusterMap.RootHosts = []string{"ws1"}
		return nil
	}), `no client named "ws1" is enrolled`)
}
