package loopimage

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func mountImage(t *testing.T, fileSystem string) Image {
	directory := t.TempDir()
	image := Image{Path: filepath.Join(directory, "image"), Mountpoint: filepath.Join(directory, "mount"), FileSystem: fileSystem}
	require.NoError(t, image.Format(128<<30))
	require.NoError(t, image.Mount(), "loop mounts need root")
	t.Cleanup(func() { require.NoError(t, image.Unmount()) })
	return image
}

func TestShutDownDiscardsOnlyUnsyncedWrites(t *testing.T) {
	for fileSystem := range fileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			image := mountImage(t, fileSystem)
			synced, err := os.OpenFile(filepath.Join(image.Mountpoint, "synced"), os.O_WRONLY|os.O_CREATE|os.O_SYNC, 0o600)
			require.NoError(t, err)
			_, err = synced.WriteString("durable")
			require.NoError(t, err)
			require.NoError(t, synced.Close())
			unsyncedPath := filepath.Join(image.Mountpoint, "unsynced")
			require.NoError(t, os.WriteFile(unsyncedPath, []byte("volatile"), 0o600))

			require.NoError(t, image.ShutDown())
			require.NoError(t, image.Unmount())
			require.NoError(t, image.Mount())

			data, err := os.ReadFile(synced.Name())
			require.NoError(t, err)
			require.Equal(t, "durable", string(data))
			data, _ = os.ReadFile(unsyncedPath) // A periodic commit may have kept the name.
			require.Empty(t, data)
		})
	}
}

func TestImageIsSparseAndHoldsMillionsOfInodes(t *testing.T) {
	for fileSystem := range fileSystems {
		image := mountImage(t, fileSystem)
		var usage unix.Statfs_t
		require.NoError(t, unix.Statfs(image.Mountpoint, &usage))
		require.Greater(t, usage.Ffree, uint64(8_000_000), fileSystem)
		var stat unix.Stat_t
		require.NoError(t, unix.Stat(image.Path, &stat))
		require.Less(t, stat.Blocks*512, int64(128<<20), fileSystem)
	}
}

func TestShutDownRefusesAnotherImagesMount(t *testing.T) {
	image := mountImage(t, "ext4")
	other := Image{Path: image.Path + "-other", Mountpoint: image.Mountpoint, FileSystem: image.FileSystem}
	require.ErrorContains(t, other.ShutDown(), "is not a mount of")
	require.NoError(t, os.WriteFile(filepath.Join(image.Mountpoint, "file"), nil, 0o600))
}

// Direct writes have reached the device when they return, so only its cache can lose them.
func TestWriteCacheDropsAndReordersOnlyUnflushedWrites(t *testing.T) {
	const blockCount, maxTrialCount = 256, 20
	block, err := unix.Mmap(-1, 0, atomicBlockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	for fileSystem := range fileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			image := mountImage(t, fileSystem)
			require.NoError(t, image.Unmount())
			image.HasWriteCache = true
			require.NoError(t, image.Mount())
			t.Cleanup(func() { require.NoError(t, image.Unmount()) })
			for range maxTrialCount {
				file, err := os.OpenFile(filepath.Join(image.Mountpoint, "file"), os.O_WRONLY|os.O_CREATE|unix.O_DIRECT, 0o600)
				require.NoError(t, err)
				for _, version := range []byte("abc") {
					require.NoError(t, file.Sync())
					copy(block, bytes.Repeat([]byte{version}, atomicBlockSize))
					for index := range int64(blockCount) {
						_, err := file.WriteAt(block, index*atomicBlockSize)
						require.NoError(t, err)
					}
				}
				require.NoError(t, errors.Join(file.Close(), image.ShutDown(), image.Unmount(), image.Mount()))
				data, err := os.ReadFile(file.Name())
				require.NoError(t, err)
				require.Len(t, data, blockCount*atomicBlockSize)
				require.Empty(t, bytes.Trim(data, "bc"), "a flushed write was lost")
				if bytes.Contains(data, []byte("bc")) {
					return
				}
			}
			t.Fatalf("in %d power losses, no write survived while an earlier one was dropped", maxTrialCount)
		})
	}
}
