package permission

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// withLocalGroup returns listed with a group that the server does not grant.
func withLocalGroup(listed user) user {
	return user{UID: listed.UID, GID: listed.GID, Groups: []uint32{renderGID}}
}

func TestRemovalOfNobodyEndsItsDescriptors(t *testing.T) {
	t.Parallel()
	nobody := user{UID: protocol.AnonymousID, GID: protocol.AnonymousID}
	f := startFixture(t, testcluster.Options{}, nobody)
	descriptor := openAs(t, nobody, f.createFile(t, "file", 0o666, 0, 0), unix.O_WRONLY)
	require.NoError(t, writeByte(descriptor))
	require.NoError(t, f.removeUser(nobody.UID))
	require.Equal(t, unix.EACCES, writeByte(descriptor))
}

func TestDroppedGroupDeniesXattrOfStickyFile(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, outsider)
	require.Equal(t, unix.EACCES, compareWithLocalDisk(t, f, func(directory string) error {
		createFile(t, directory+"/file", false, 0o1606, 0, renderGID)
		return identity.RunAs(withLocalGroup(outsider), func() error { return unix.Setxattr(directory+"/file", "user.note", []byte("x"), 0) })
	}))
}

// The mount forwards the whole path, although the kernel leaves the volume at the covering mount.
func TestDroppedGroupDeniesNoPathThroughCoveringMount(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, outsider)
	require.NoError(t, compareWithLocalDisk(t, f, func(directory string) error {
		require.NoError(t, os.Mkdir(directory+"/cache", 0o700))
		require.NoError(t, unix.Mount("tmpfs", directory+"/cache", "tmpfs", 0, "mode=1777"))
		defer func() { require.NoError(t, unix.Unmount(directory+"/cache", unix.MNT_DETACH)) }()
		return tryOpen(withLocalGroup(outsider), directory+"/cache/new", unix.O_CREAT|unix.O_WRONLY)
	}))
}
