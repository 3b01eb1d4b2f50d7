// Package permission checks, through real mounts, that the server's kernel
// decides every call and that a revocation applies to the next one.
package permission

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

const (
	primaryGID = 62000
	renderGID  = 62001
	otherGID   = 62002
	nobodyID   = 65534
)

type user = protocol.Credentials

func newUser(uid uint32, groups ...uint32) user {
	return user{UID: uid, GID: primaryGID, Groups: groups}
}

// database is the servers' passwd and group files.
type database struct {
	passwdFile, groupFile string
	mutex                 sync.Mutex
	users                 map[uint32]user
}

// setUser adds or replaces a user.
func (d *database) setUser(added user) error {
	return d.changeUsers(func() { d.users[added.UID] = added })
}

func (d *database) removeUser(uid uint32) error {
	return d.changeUsers(func() { delete(d.users, uid) })
}

func (d *database) changeUsers(change func()) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	change()
	var passwd, group []byte
	members := map[uint32][]string{}
	for uid, user := range d.users {
		passwd = fmt.Appendf(passwd, "user%d:x:%[1]d:%d::/:/bin/sh\n", uid, user.GID)
		name := fmt.Sprint("user", uid)
		for _, gid := range user.Groups {
			members[gid] = append(members[gid], name)
		}
	}
	for gid, names := range members {
		group = fmt.Appendf(group, "group%d:x:%[1]d:%s\n", gid, strings.Join(names, ","))
	}
	if err := replaceFile(d.groupFile, group); err != nil {
		return err
	}
	return replaceFile(d.passwdFile, passwd)
}

func replaceFile(path string, content []byte) error {
	if err := os.WriteFile(path+"+", content, 0o644); err != nil {
		return err
	}
	return os.Rename(path+"+", path)
}

// fixture is a cluster whose client 0 has root and whose client 1 is squashed.
type fixture struct {
	*testcluster.Cluster
	*database
}

func startFixture(t testing.TB, options testcluster.Options, users ...user) fixture {
	directory := filepath.Join(t.TempDir(), "etc") // The parent is a root directory for shadow-utils.
	require.NoError(t, os.Mkdir(directory, 0o755))
	d := &database{passwdFile: filepath.Join(directory, "passwd"), groupFile: filepath.Join(directory, "group"), users: map[uint32]user{}}
	require.NoError(t, d.changeUsers(func() {
		for _, added := range users {
			d.users[added.UID] = added
		}
	}))
	options.PasswdFile, options.GroupFile, options.RootHosts = d.passwdFile, d.groupFile, []string{"client0"}
	return fixture{testcluster.Start(t, options), d}
}

// getPath returns name as a client sees it in volume 0.
func (f fixture) getPath(client int, name string) string {
	return filepath.Join(f.GetMountPath(client, 0), name)
}

// createFile creates a file, or a directory if name ends in a slash, and
// returns its path on client 1.
func (f fixture) createFile(t *testing.T, name string, mode, uid, gid uint32) string {
	createFile(t, f.getPath(0, name), strings.HasSuffix(name, "/"), mode, uid, gid)
	return f.getPath(1, name)
}

func createFile(t *testing.T, path string, isDirectory bool, mode, uid, gid uint32) {
	if isDirectory {
		require.NoError(t, os.Mkdir(path, 0o700))
	} else {
		require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	}
	require.NoError(t, unix.Chown(path, int(uid), int(gid)))
	require.NoError(t, unix.Chmod(path, mode))
}

func openAndClose(path string, flags int) error {
	descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	return unix.Close(descriptor)
}

// tryOpen returns the result of opening path as caller.
func tryOpen(caller user, path string, flags int) error {
	return identity.RunAs(caller, func() error { return openAndClose(path, flags) })
}

// openAs returns a descriptor that is closed when the test ends.
func openAs(t *testing.T, caller user, path string, flags int) (descriptor int) {
	require.NoError(t, identity.RunAs(caller, func() (err error) {
		descriptor, err = unix.Open(path, flags|unix.O_CLOEXEC, 0)
		return err
	}))
	t.Cleanup(func() { unix.Close(descriptor) })
	return descriptor
}

func getError[Result any](_ Result, err error) error { return err }

func readByte(descriptor int) error { return getError(unix.Pread(descriptor, make([]byte, 1), 0)) }

func writeByte(descriptor int) error { return getError(unix.Pwrite(descriptor, []byte{'x'}, 0)) }

func listDirectory(descriptor int) error {
	if _, err := unix.Seek(descriptor, 0, unix.SEEK_SET); err != nil {
		return err
	}
	return getError(unix.Getdents(descriptor, make([]byte, 4096)))
}

func getOwner(t *testing.T, path string) [2]uint32 {
	var stat unix.Stat_t
	require.NoError(t, unix.Stat(path, &stat))
	return [2]uint32{stat.Uid, stat.Gid}
}

func waitForLog(t *testing.T, cluster *testcluster.Cluster, node, message string) {
	require.Eventually(t, func() bool { return strings.Contains(cluster.ReadLog(node), message) }, time.Minute, 10*time.Millisecond)
}
