package fusefs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/kernel"
)

func TestRemovalOfFormerWorkingDirectoryNeedsNoWalk(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/a/used/file", "")
	require.NoError(t, os.Mkdir(m.remote+"/a/left", 0o755))
	t.Chdir(m.path + "/a/left")
	require.NoError(t, unix.Chdir("../used"))

	features, err := kernel.Probe()
	require.NoError(t, err)
	before := m.control("count calls")
	require.NoError(t, unix.Rmdir(m.remote+"/a/left"))
	callCount := m.control("count calls") - before // one asks for the directory's location
	require.Equal(t, features.HasPrune, callCount == 1, "%d calls", callCount)

	require.NoError(t, os.RemoveAll(m.remote+"/a/used"))
	_, err = unix.Getwd()
	require.ErrorIs(t, err, unix.ENOENT)
}
