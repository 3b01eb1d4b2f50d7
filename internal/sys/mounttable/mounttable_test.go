package mounttable

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestEachChangeShowsAtOnce(t *testing.T) {
	path := t.TempDir() + "/a - b\\\n\xff"
	require.NoError(t, os.Mkdir(path, 0o755))
	require.NoError(t, unix.Mount("", path, "tmpfs", 0, ""))
	defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	var root unix.Stat_t
	require.NoError(t, unix.Stat(path, &root))
	mounts, err := Read()
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(mounts, func(m Mount) bool { return m.Path == path && m.Device == root.Dev && m.Type == "tmpfs" }))
	mount, _ := mounts.FindTop(path)
	require.Zero(t, GetOwnRestrictions(1, root.Dev, mount.ID))
	require.Equal(t, Opaque, GetOwnRestrictions(1, root.Dev, -1))

	require.NoError(t, os.Mkdir(path+"/child", 0o755))
	require.NoError(t, unix.Mount("", path+"/child", "tmpfs", 0, ""))
	require.Equal(t, Opaque, GetOwnRestrictions(1, root.Dev, mount.ID))
	require.NoError(t, unix.Unmount(path+"/child", 0))
	require.Zero(t, GetOwnRestrictions(1, root.Dev, mount.ID))
	require.NoError(t, unix.Mount("", path, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_NOEXEC, ""))
	require.Equal(t, NoExecution, GetOwnRestrictions(1, root.Dev, mount.ID))
}
