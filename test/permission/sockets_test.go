package permission

import (
	"context"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/sys/localsocket"
	"nelmark.example/nelfs/test/testcluster"
)

var (
	withoutCapabilities = []string{"setpriv", "--bounding-set=-all", "--inh-caps=-all"}
	inUserNamespace     = []string{"unshare", "--map-root-user"}
)

// remountScript asks the control socket in its argument for a read-only mount, and prints the reply.
const remountScript = `
import socket, sys
connection = socket.socket(socket.AF_UNIX)
connection.connect("\0" + sys.argv[1])
connection.sendall(b'{"operation": "remount", "flags": 1}\n')
print(connection.recv(4096).decode())
`

// runWithPrefix runs a command as root without supplementary groups.
func runWithPrefix(t *testing.T, prefix []string, command ...string) (string, error) {
	return runWithGroups(t, nil, slices.Concat(prefix, command)...)
}

// runWithGroups always sets the groups: the thread that forks has those of its last identity.RunAs.
func runWithGroups(t *testing.T, groups []uint32, command ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	process := exec.CommandContext(ctx, command[0], command[1:]...)
	process.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Groups: groups}}
	output, err := process.CombinedOutput()
	return string(output), err
}

// It is not parallel, since a new mount namespace keeps other tests' mounts in use.
func TestLocalSocketsRefuseConfinedRoot(t *testing.T) {
	f := startFixture(t, testcluster.Options{})
	mountpoint := filepath.Dir(f.GetMountPath(0, 0))
	remount := []string{"python3", "-c", remountScript, localsocket.GetPrefix("nelfs/mount/", mountpoint) + "0"}
	for _, prefix := range [][]string{withoutCapabilities, inUserNamespace, {"unshare", "--mount"}} {
		output, err := runWithPrefix(t, prefix, remount...)
		require.NoError(t, err, output)
		require.Contains(t, output, "permission denied", prefix)
		output, err = runWithPrefix(t, prefix, testcluster.GetBinaryPath(t), "trace", mountpoint)
		require.Error(t, err)
		require.Contains(t, output, "permission denied by the mount process", prefix)
	}
	f.createFile(t, "writable", 0o600, 0, 0)
	require.NoError(t, getError(runWithPrefix(t, nil, remount...)))
	require.Error(t, getError(runWithPrefix(t, nil, "touch", f.getPath(0, "read-only"))))
}
