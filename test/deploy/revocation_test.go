package deploy

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (h *host) restartWithUsers(passwd, group string) {
	require.NoError(h.t, os.WriteFile(h.getPath("passwd"), []byte(passwd), 0o644))
	require.NoError(h.t, os.WriteFile(h.getPath("group"), []byte(group), 0o644))
	h.restartWith(fmt.Sprintf("passwd_file = %q\ngroup_file = %q", h.getPath("passwd"), h.getPath("group")), "")
}

func TestRevocationReachesServerThatJoinsLater(t *testing.T) {
	t.Parallel()
	const annLine, bobLine = "ann:x:61001:100::/:\n", "bob:x:61002:100::/:\n"
	store1 := startAuthority(t)
	store2 := store1.enroll(pki.RoleServer, "store2")
	store1.restartWithUsers(bobLine, "")
	store2.restartWithUsers(bobLine, "")
	store2.createTree("projects")
	require.NoError(t, os.WriteFile(store2.getPath("disk/projects/shot"), nil, 0o640))
	require.NoError(t, os.Chown(store2.getPath("disk/projects/shot"), 0, 200))
	store1.addVolume("projects", store2)
	store1.run("identity", "revoke", "61001")
	store1.run("identity", "revoke", "61002", "200")

	store3 := store1.enroll(pki.RoleServer, "store3")
	store3.restartWithUsers(annLine+bobLine, "render:x:200:ann,bob\n")
	store1.run("volume", "move", "--allow-unsafe-file-system", "projects", store3.createTree("projects"))
	status := store1.run("status")
	require.Contains(t, status, "lists uid 61001, which is revoked")
	require.Contains(t, status, "`nelfs identity restore 61002 200`")

	workstation := store1.enroll(pki.RoleClient, "ws1")
	mount := workstation.newCommand("mount")
	require.NoError(t, mount.Start())
	t.Cleanup(func() {
		_, _ = mount.Process.Signal(os.Interrupt), mount.Wait()
		require.NoError(t, loopimage.DetachMounts(workstation.getPath("mnt")))
	})
	var root int // Other users cannot search the directories above it.
	waitUntil(t, func() (err error) {
		if err = unix.Stat(workstation.getPath("mnt/projects/shot"), new(unix.Stat_t)); err == nil {
			root, err = unix.Open(workstation.getPath("mnt/projects"), unix.O_PATH|unix.O_CLOEXEC, 0)
		}
		return err
	})
	defer unix.Close(root)
	checkAccess := func(uid uint32, name string) error {
		return identity.RunAs(protocol.Credentials{UID: uid, GID: 100, Groups: []uint32{200}}, func() error {
			return unix.Faccessat2(root, name, unix.R_OK, unix.AT_EACCESS)
		})
	}
	require.ErrorIs(t, checkAccess(61001, "."), unix.EACCES)
	require.ErrorIs(t, checkAccess(61002, "shot"), unix.EACCES)
	require.NoError(t, checkAccess(61002, "."))

	store1.run("identity", "restore", "61001")
	require.NoError(t, checkAccess(61001, "shot"))
	require.ErrorIs(t, checkAccess(61002, "shot"), unix.EACCES)
	store1.run("identity", "restore", "61002", "200")
	require.NoError(t, checkAccess(61002, "shot"))
	store1.requireFailure("no such revocation", "identity", "restore", "61001")
}
