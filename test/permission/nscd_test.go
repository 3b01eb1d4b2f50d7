package permission

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/test/testcluster"
)

const nscdScript = `mkdir /run/nscd && mount -nt tmpfs none /var/cache/nscd && exec nscd --foreground`

// It is not parallel, since the servers find this nscd's commands through PATH.
func TestRevocationBypassesNSCDCache(t *testing.T) {
	f := &ldapFixture{}
	f.startDirectory(t)
	f.daemons = []*os.Process{startDaemon(t, unix.CLONE_NEWNS, "sh", "-c", nameServiceScript, "sh", f.uri)}
	waitForSuccess(t, f.buildPrefix(0, "getent", "passwd", "ann")...)
	nscd := f.buildPrefix(0, "sh", "-c", nscdScript)
	startDaemon(t, 0, nscd[0], nscd[1:]...)
	waitForSuccess(t, f.buildPrefix(0, "nscd", "--statistics")...)
	f.redirectCommands(t, "getent", "nscd")
	f.Cluster = testcluster.Start(t, testcluster.Options{RootHosts: []string{"client0"}, Caches: config.CachesNone}) // A further server would lack the directory.
	f.useDirectory(t, 0, nil)
	f.expectAccess(t, ann, nil)

	require.NoError(t, getError(f.runCommand(t, leaveRender, "apply")))
	f.expectAccess(t, ann, unix.EACCES)
	require.NoError(t, getError(f.runCommand(t, joinRender, "apply")))
	f.expectAccess(t, ann, nil)
	require.NoError(t, getError(f.runCommand(t, deleteAnn, "revoke", "ann")))
	f.expectAccess(t, ann, unix.EACCES)
	f.expectAccess(t, bob, nil)
}
