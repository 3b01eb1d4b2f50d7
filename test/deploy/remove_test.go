package deploy

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loopimage"
)

// The manual deletes the state directory after a removal that has succeeded.
func TestRemovalFailsUnlessTheTreeIsComplete(t *testing.T) {
	t.Parallel()
	store1 := startAuthority(t)
	image := loopimage.Image{Path: store1.getPath("disk.img"), Mountpoint: store1.getPath("disk"), FileSystem: "ext4"}
	require.NoError(t, errors.Join(image.Format(1<<30), image.Mount()))
	defer func() {
		store1.killServer()
		require.NoError(t, image.Unmount())
	}()
	repairDisk := func() {
		store1.killServer()
		require.NoError(t, errors.Join(image.Unmount(), image.Mount()))
		store1.startServer()
	}
	location := store1.createTree("projects")
	store1.run("volume", "add", "projects", location)

	require.NoError(t, image.ShutDown()) // The idle volume notices only when it closes.
	store1.requireFailure("its tree may lack acknowledged calls", "volume", "remove", "projects")
	repairDisk()
	store1.run("volume", "add", "projects", location, "--keep-state")

	store1.killServer()
	require.NoError(t, image.ShutDown())
	store1.startServer()
	store1.requireFailure("was not removed", "volume", "remove", "projects")
	require.Contains(t, store1.run("volume", "remove", "projects", "--accept-data-loss"), "may lack acknowledged calls")

	repairDisk()
	store1.run("volume", "add", "projects", location, "--keep-state")
	require.Contains(t, store1.run("volume", "remove", "projects"), "has every acknowledged call")
}
