package diskfault

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/storage/volume"
)

func TestXFSWithRealtimeDeviceIsRefused(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	backingPath := filepath.Join(directory, "realtime")
	require.NoError(t, errors.Join(os.WriteFile(backingPath, nil, 0o600), os.Truncate(backingPath, 64<<20)))
	output, err := exec.Command("losetup", "--find", "--show", backingPath).Output()
	require.NoError(t, err)
	device := strings.TrimSpace(string(output))
	defer func() { require.NoError(t, exec.Command("losetup", "--detach", device).Run()) }()
	image := loopimage.Image{Path: filepath.Join(directory, "image"), Mountpoint: filepath.Join(directory, "mount"), FileSystem: "xfs"}
	require.NoError(t, image.Format(512<<20, "-m", "reflink=0,rmapbt=0", "-r", "rtdev="+device))
	defer func() { require.NoError(t, image.Unmount()) }()
	err = image.Mount("rtdev=" + device)
	if errors.Is(err, unix.ENOSYS) {
		t.Skip("the kernel lacks CONFIG_XFS_RT; run this test with scripts/with-kernel")
	}
	require.NoError(t, err)
	err = volume.CheckFileSystem(image.Mountpoint)
	require.ErrorIs(t, err, volume.ErrUnsafeFileSystem)
	require.ErrorContains(t, err, "realtime device")
}
