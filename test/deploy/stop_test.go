package deploy

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// blockVolume restarts h's server, and blocks the named volume in the read of its marker
// until unblock is called. The server cannot finish a stop before that.
func (h *host) blockVolume(name string) (unblock func()) {
	clusterMap, err := config.LoadClusterMap(h.getPath("server/map.toml"))
	require.NoError(h.t, err)
	marker := filepath.Join(clusterMap.Servers[h.Name].Volumes[name].StateDirectory, "mirrored")
	h.killServer()
	require.NoError(h.t, os.Symlink(marker, marker)) // The first read fails, so the server gets ready.
	h.startServer()
	require.NoError(h.t, errors.Join(unix.Mkfifo(marker+".fifo", 0o600), os.Rename(marker+".fifo", marker)))
	var writer *os.File
	waitUntil(h.t, func() error {
		writer, err = os.OpenFile(marker, os.O_WRONLY|unix.O_NONBLOCK, 0) // ENXIO without a reader
		return err
	})
	return func() { require.NoError(h.t, errors.Join(os.Remove(marker), writer.Close())) }
}

func TestStoppingServerAppliesRevocations(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	store2 := store1.enroll(pki.RoleServer, "store2")
	revoked := store1.enroll(pki.RoleClient, "ws1").loadCredentials(pki.RoleClient)
	store1.enroll(pki.RoleClient, "ws2")
	store1.run("host", "grant-root", "ws2")
	store1.addVolume("projects", store2)
	unblock := store2.blockVolume("projects")
	require.NoError(t, store2.server.Process.Signal(unix.SIGTERM))
	store2.waitForLog("msg=stopping")
	require.NoError(t, checkAdmitted(t, revoked, store2))

	// Each command fails unless every server has acted on its change.
	store1.run("host", "deny-root", "ws2")
	store1.run("host", "revoke", "ws1")
	require.ErrorContains(t, checkAdmitted(t, revoked, store2), "refuses this host's certificate")
	unblock()
	require.NoError(t, store2.server.Wait())
}
