package conformance

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

func getUsage(t *testing.T, path string) (usage unix.Statfs_t) {
	t.Helper()
	require.NoError(t, unix.Statfs(path, &usage))
	return usage
}

func TestVolumesAreSeparateDisks(t *testing.T) {
	cluster := dirpair.StartCluster(t, testcluster.Options{Servers: 2})
	first, second := cluster.GetMountPath(0, 0), cluster.GetMountPath(0, 1)
	writeFile(t, first+"/file", "data", 0o644)

	require.Equal(t, lstat(t, first).Dev, lstat(t, first+"/file").Dev)
	require.NotEqual(t, lstat(t, first).Dev, lstat(t, second).Dev)
	require.Equal(t, lstat(t, first+"/..").Ino, lstat(t, second+"/..").Ino)
	require.Equal(t, unix.EXDEV, unix.Rename(first+"/file", second+"/file"))
	require.Equal(t, unix.EXDEV, unix.Link(first+"/file", second+"/file"))
	require.NoError(t, exec.Command("mv", first+"/file", second+"/file").Run())
	requireFile(t, cluster.GetMountPath(1, 1)+"/file", "data")
	require.Empty(t, listNames(t, first))

	expected, before, otherBefore := getUsage(t, cluster.GetExportPath(0)), getUsage(t, first), getUsage(t, second)
	require.Equal(t, expected.Blocks*uint64(expected.Frsize), before.Blocks*uint64(before.Frsize))
	require.Equal(t, expected.Files, before.Files)
	require.EqualValues(t, 255, before.Namelen)
	const size = 256 * mebibyte
	fd := open(t, cluster.GetMountPath(1, 0)+"/large", unix.O_WRONLY|unix.O_CREAT)
	defer closeFile(t, fd)
	require.NoError(t, unix.Fallocate(fd, 0, 0, size))
	require.InDelta(t, size, (int64(before.Bavail)-int64(getUsage(t, first).Bavail))*before.Frsize, size/8)
	require.InDelta(t, 0, (int64(otherBefore.Bavail)-int64(getUsage(t, second).Bavail))*before.Frsize, size/8)
}

// go-fuse reserves this name in the root of a mount unless it is told not to.
func TestVolumeRootReservesNoName(t *testing.T) {
	cluster := dirpair.StartCluster(t, testcluster.Options{})
	checkNamesAreBytes(t, pair{A: cluster.GetMountPath(0, 0), B: cluster.GetMountPath(1, 0)})
}
