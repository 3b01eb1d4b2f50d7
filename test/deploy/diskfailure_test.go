package deploy

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loopimage"
)

func TestStatusShowsAFailedDiskOfAnIdleVolume(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			store1 := startAuthority(t)
			image := loopimage.Image{Path: store1.getPath("disk.img"), Mountpoint: store1.getPath("disk"), FileSystem: fileSystem}
			require.NoError(t, errors.Join(image.Format(1<<30), image.Mount()))
			defer func() {
				store1.killServer()
				require.NoError(t, image.Unmount())
			}()
			store1.run("volume", "add", "projects", store1.createTree("projects"))
			store1.run("status")

			require.NoError(t, image.ShutDown())
			store1.requireFailure("the file system of projects on store1 has failed", "status")
			store1.requireFailure("the file system of projects has failed", "doctor", "--config", store1.getPath("admin.toml"))
		})
	}
}
