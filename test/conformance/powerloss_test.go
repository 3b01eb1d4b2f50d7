package conformance

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

// startOnXFS returns a pair, and a function that restarts its server after a power loss.
func startOnXFS(t *testing.T) (p pair, cyclePower func()) {
	cluster := dirpair.StartCluster(t, testcluster.Options{FileSystem: "xfs"})
	return dirpair.NewMounted(t, cluster), func() {
		cluster.CutPower("server0")
		cluster.StartNode("server0")
	}
}

// XFS sets the mtime of a directory that an exchange gives another parent.
func TestExchangedDirectoriesKeepMtimeThroughPowerLoss(t *testing.T) {
	p, cyclePower := startOnXFS(t)
	for _, name := range []string{"left", "parent", "parent/right"} {
		makeDirectory(t, p.A+"/"+name, 0o755)
	}
	require.NoError(t, rename(p.A+"/left", p.A+"/parent/right", unix.RENAME_EXCHANGE))
	getTimes := func() []unix.Timespec {
		return []unix.Timespec{lstat(t, p.B+"/left").Mtim, lstat(t, p.B+"/parent/right").Mtim}
	}
	expected := getTimes()
	cyclePower()
	require.Equal(t, expected, getTimes())
}

// After a power loss, XFS issues the inode number and generation of a lost
// create again. A descriptor of the first file must not reach the second.
func TestFileIDsAreNotReissuedAfterPowerLoss(t *testing.T) {
	const directoryCount = 16
	p, cyclePower := startOnXFS(t)
	makeAll := func() {
		for index := range directoryCount {
			require.NoError(t, unix.Mkdir(fmt.Sprint(p.A, "/", index), 0o755))
		}
	}
	removeAll := func() {
		for index := range directoryCount {
			require.NoError(t, unix.Rmdir(fmt.Sprint(p.A, "/", index)))
		}
	}
	for range 3 {
		makeAll()
		cyclePower()
		removeAll()
		makeAll()
		var descriptors []int
		for index := range directoryCount {
			descriptors = append(descriptors, open(t, fmt.Sprint(p.B, "/", index), unix.O_DIRECTORY))
		}
		cyclePower()
		removeAll()
		makeAll()
		for _, fd := range descriptors {
			require.ErrorIs(t, errors.Join(unix.Mkdirat(fd, "child", 0o755), unix.Close(fd)), unix.ENOENT)
		}
		removeAll()
	}
}
