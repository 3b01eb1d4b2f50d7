package permission

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/test/testcluster"
)

// sssdScript runs SSSD with its default caches. The PID namespace ends its child processes.
const sssdScript = isolationScript + `
for directory in /var/lib/sss /etc/sssd /var/log/sssd; do mount -nt tmpfs none $directory; done
(cd /var/lib/sss && mkdir -p db mc pubconf pipes/private)
printf 'passwd: files sss\ngroup: files sss\n' >/run/nsswitch.conf
mount -n --bind /run/nsswitch.conf /etc/nsswitch.conf
umask 077
cat >/etc/sssd/sssd.conf <<END
[sssd]
services = nss
domains = test
[domain/test]
id_provider = ldap
ldap_uri = $1
ldap_search_base = dc=test
ldap_id_use_start_tls = false
END
exec unshare --pid --kill-child sssd --interactive
`

// It is not parallel, since the servers find this SSSD's commands through PATH.
func TestRevocationBypassesSSSDCache(t *testing.T) {
	f := &ldapFixture{}
	directoryServer := f.startDirectory(t)
	f.daemons = []*os.Process{startDaemon(t, unix.CLONE_NEWNS, "sh", "-c", sssdScript, "sh", f.uri)}
	waitForSuccess(t, f.buildPrefix(0, "getent", "passwd", "ann")...)
	f.redirectCommands(t, "getent", "sss_cache", "sssctl")
	f.Cluster = testcluster.Start(t, testcluster.Options{RootHosts: []string{"client0"}, Caches: config.CachesNone}) // A further server would lack the directory.
	f.useDirectory(t, 0, nil)
	f.expectAccess(t, ann, nil)

	require.NoError(t, getError(f.runCommand(t, leaveRender, "revoke", "ann", "render")))
	f.expectAccess(t, ann, unix.EACCES)
	require.NoError(t, getError(f.runCommand(t, joinRender, "apply")))
	f.expectAccess(t, ann, nil)
	require.NoError(t, getError(f.runCommand(t, deleteAnn, "revoke", "ann")))
	f.expectAccess(t, ann, unix.EACCES)
	f.expectAccess(t, bob, nil)

	require.NoError(t, directoryServer.Kill())
	require.NoError(t, getError(f.runCommand(t, "", "apply")))
	f.expectAccess(t, bob, unix.EACCES)
	waitForSuccess(t, "getent", "passwd", "bob") // SSSD itself still answers.
}
