package permission

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/test/artifact"
	"nelmark.example/nelfs/test/testcluster"
)

const slapdConfig = `include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/nis.schema
moduleload back_mdb
database mdb
dbnosync
suffix dc=test
rootdn cn=admin,dc=test
rootpw test
directory %s
`

// isolationScript runs in a private mount namespace, so that this machine's
// own NSS configuration stays as it is. It first drops its copies of the mounts
// that other tests need to unmount, in one call, since each unmount can wait.
const isolationScript = `
set -e
for directory in / /dev /proc /tmp $` + artifact.MemoryDirectoryVariable + `; do mount -n --bind $directory /mnt$directory; done
cd /mnt
pivot_root . mnt
umount -lcin /mnt
mount -nt tmpfs none /run
`

const nameServiceScript = isolationScript + `
mkdir /run/nslcd
printf 'passwd: files ldap\ngroup: files ldap\n' >/run/nsswitch.conf
printf 'uri %s\nbase dc=test\n' "$1" >/run/nslcd.conf
chmod 600 /run/nslcd.conf
mount -n --bind /run/nsswitch.conf /etc/nsswitch.conf
mount -n --bind /run/nslcd.conf /etc/nslcd.conf
exec nslcd --nofork
`

const (
	leaveRender = "dn: cn=render,dc=test\nchangetype: modify\ndelete: memberUid\nmemberUid: ann\n"
	joinRender  = "dn: cn=render,dc=test\nchangetype: modify\nadd: memberUid\nmemberUid: ann\n"
	deleteAnn   = "dn: uid=ann,dc=test\nchangetype: delete\n"
)

var ann, bob = newUser(61001, renderGID), newUser(61002, renderGID)

// ldapFixture is a cluster whose servers each reach one OpenLDAP server through
// an NSS of their own. The operator works on client 0, and users on client 1.
type ldapFixture struct {
	*testcluster.Cluster
	uri     string
	daemons []*os.Process // nslcd, by server index
	paths   []string      // a file that only the group render can open, by server index
}

func startDaemon(t *testing.T, unshareFlags uintptr, name string, arguments ...string) *os.Process {
	command := exec.Command(name, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unshareFlags}
	var output strings.Builder
	command.Stdout, command.Stderr = &output, &output
	require.NoError(t, testcluster.StartChild(t, command), "this test needs the packages slapd, ldap-utils, nslcd and libnss-ldapd")
	t.Cleanup(func() {
		_ = command.Process.Kill() // It may have exited.
		if err := command.Wait(); t.Failed() {
			t.Logf("%s: %v\n%s", name, err, &output)
		}
	})
	return command.Process
}

func waitForSuccess(t *testing.T, command ...string) {
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
		assert.NoError(t, err, "%s", output)
	}, time.Minute, 20*time.Millisecond, "%q", command)
}

// buildEditCommand returns a command that applies an LDIF text.
func (f *ldapFixture) buildEditCommand(t *testing.T, ldif string) []string {
	path := filepath.Join(t.TempDir(), "change.ldif")
	require.NoError(t, os.WriteFile(path, []byte(ldif), 0o600))
	return []string{"ldapmodify", "-a", "-x", "-H", f.uri, "-D", "cn=admin,dc=test", "-w", "test", "-f", path}
}

// buildPrefix returns the prefix that runs a command with a server's NSS.
func (f *ldapFixture) buildPrefix(server int, command ...string) []string {
	return append([]string{"nsenter", "--mount", "--target", fmt.Sprint(f.daemons[server].Pid)}, command...)
}

// redirectCommands makes PATH lead to scripts that run each command with server 0's NSS.
func (f *ldapFixture) redirectCommands(t *testing.T, names ...string) {
	commandDirectory := t.TempDir()
	for _, name := range names {
		path, err := exec.LookPath(name)
		require.NoError(t, err)
		script := fmt.Sprintf("#!/bin/sh\nexec %s \"$@\"\n", strings.Join(f.buildPrefix(0, path), " "))
		require.NoError(t, os.WriteFile(commandDirectory+"/"+name, []byte(script), 0o755))
	}
	t.Setenv("PATH", commandDirectory+":"+os.Getenv("PATH"))
}

func (f *ldapFixture) startDirectory(t *testing.T) *os.Process {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	f.uri = "ldap://" + listener.Addr().String()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/slapd.conf", fmt.Appendf(nil, slapdConfig, directory), 0o600))
	require.NoError(t, listener.Close())
	server := startDaemon(t, 0, "slapd", "-d", "0", "-f", directory+"/slapd.conf", "-h", f.uri)

	ldif := "dn: dc=test\nobjectClass: domain\ndc: test\n\n"
	for name, account := range map[string]user{"ann": ann, "bob": bob} {
		ldif += fmt.Sprintf("dn: uid=%s,dc=test\nobjectClass: account\nobjectClass: posixAccount\ncn: %[1]s\nuid: %[1]s\nuidNumber: %d\ngidNumber: %d\nhomeDirectory: /\n\n",
			name, account.UID, account.GID)
	}
	ldif += fmt.Sprintf("dn: cn=render,dc=test\nobjectClass: posixGroup\ncn: render\ngidNumber: %d\nmemberUid: ann\nmemberUid: bob\n", renderGID)
	waitForSuccess(t, f.buildEditCommand(t, ldif)...)
	return server
}

func startLDAPFixture(t *testing.T, serverCount int) *ldapFixture {
	f := &ldapFixture{}
	f.startDirectory(t)
	for server := range serverCount {
		f.daemons = append(f.daemons, startDaemon(t, unix.CLONE_NEWNS, "sh", "-c", nameServiceScript, "sh", f.uri))
		waitForSuccess(t, f.buildPrefix(server, "getent", "passwd", "ann")...)
	}
	f.Cluster = testcluster.Start(t, testcluster.Options{Servers: serverCount, RootHosts: []string{"client0"}})
	for server := range serverCount {
		f.useDirectory(t, server, f.buildPrefix(server, "getent"))
	}
	f.expectAccess(t, ann, nil)
	return f
}

// useDirectory restarts a server with directory users, and adds its file to f.paths.
func (f *ldapFixture) useDirectory(t *testing.T, server int, getentCommand []string) {
	node := fmt.Sprint("server", server)
	var settings config.Server
	_, err := config.Decode(f.GetConfigPath(node), &settings)
	require.NoError(t, err)
	settings.Identity, settings.PasswdFile, settings.GroupFile = config.IdentityDirectory, "", ""
	settings.GetentCommand = getentCommand
	require.NoError(t, config.Write(f.GetConfigPath(node), settings))
	f.StopNode(node)
	f.StartNode(node)
	createFile(t, f.GetMountPath(0, server)+"/file", false, 0o060, 0, renderGID)
	f.paths = append(f.paths, f.GetMountPath(1, server)+"/file")
}

// runCommand runs `nelfs identity`, and has it apply ldif unless that is empty.
func (f *ldapFixture) runCommand(t *testing.T, ldif string, arguments ...string) (string, error) {
	command := slices.Concat(f.buildPrefix(0, testcluster.GetBinaryPath(t), "identity", "--config", f.GetAdminPath()), arguments)
	if ldif != "" {
		command = slices.Concat(command, []string{"--"}, f.buildEditCommand(t, ldif))
	}
	output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, output)
	}
	return string(output), err
}

// cutOffOperator points the administrator's map, for servers, at a port that never answers.
func (f *ldapFixture) cutOffOperator(t *testing.T, servers ...string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	admin, err := config.LoadAdmin(f.GetAdminPath())
	require.NoError(t, err)
	for _, server := range servers { // The control port is the one after the address's.
		admin.ClusterMap.Servers[server] = config.MapServer{Address: fmt.Sprint("127.0.0.1:", listener.Addr().(*net.TCPAddr).Port-1)}
	}
	admin.ClusterMapFile = t.TempDir() + "/map.toml"
	require.NoError(t, config.Write(admin.ClusterMapFile, admin.ClusterMap))
	require.NoError(t, config.Write(f.GetAdminPath(), admin))
}

func (f *ldapFixture) expectAccess(t *testing.T, caller user, expected error) {
	for server, path := range f.paths {
		require.Equal(t, expected, tryOpen(caller, path, unix.O_RDONLY), "uid %d on server %d", caller.UID, server)
	}
}

func TestDirectoryRevocationAppliesToNextCall(t *testing.T) {
	t.Parallel()
	f := startLDAPFixture(t, 2)
	f.expectAccess(t, newUser(61999, renderGID), unix.EACCES)
	for _, path := range f.paths {
		descriptor := openAs(t, ann, path, unix.O_RDWR)
		membership := scenario{ann, func(isGranted bool) error {
			if isGranted {
				return getError(f.runCommand(t, joinRender, "apply"))
			}
			return getError(f.runCommand(t, leaveRender, "revoke", "ann", "render"))
		}, []func() error{
			func() error { return openAndClose(path, unix.O_RDONLY) },
			func() error { return readByte(descriptor) },
			func() error { return writeByte(descriptor) },
		}}
		var result tally
		for range 10 {
			require.NoError(t, membership.runRound(&result))
		}
		t.Logf("%+v", result)
		require.Zero(t, result.LateSuccesses+result.IllegalRounds)
	}

	output, err := f.runCommand(t, deleteAnn, "revoke", "ann")
	require.NoError(t, err)
	require.Equal(t, 2, strings.Count(output, ": enforced\n"))
	f.expectAccess(t, ann, unix.EACCES)
	f.expectAccess(t, bob, nil)
	require.ErrorContains(t, getError(f.runCommand(t, "", "revoke", "ann")), "give its numeric ID")
	require.NoError(t, getError(f.runCommand(t, "", "revoke", fmt.Sprint(ann.UID))))
	require.ErrorContains(t, getError(f.runCommand(t, deleteAnn, "apply")), "no server was contacted")
}

func TestServerThatMissedRevocationDoesNotServeOldCopy(t *testing.T) {
	t.Parallel()
	f := startLDAPFixture(t, 4)
	// Server 1 is cut off from the operator, server 2 from the directory too,
	// and server 3 is paused.
	f.cutOffOperator(t, "server1", "server2")
	require.NoError(t, f.daemons[2].Signal(unix.SIGSTOP))
	f.PauseNode("server3")
	output, err := f.runCommand(t, leaveRender, "revoke", "ann", "render")
	f.ResumeNode("server3")
	require.Error(t, err)
	require.Regexp(t, `server0 \S+ enforced\n.*3 of 4 servers did not confirm.*\nserver1 .*\nserver2 .*\nserver3 `, output)
	f.expectAccess(t, ann, unix.EACCES)
	f.paths = slices.Delete(f.paths, 2, 3)
	f.expectAccess(t, bob, nil)
}

func TestCommandReportsWhatIsNotRevoked(t *testing.T) {
	t.Parallel()
	f := startLDAPFixture(t, 1)
	_, err := f.runCommand(t, "", "revoke", "ann", "render")
	require.ErrorContains(t, err, "still grants what was revoked")
}
