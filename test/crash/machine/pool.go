package machine

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RemoveWriteCache stops the server, and mounts the image again on a device that supports discard.
func (m *Machine) RemoveWriteCache() {
	m.Stop()
	require.NoError(m.t, m.Image.Unmount())
	m.Image.HasWriteCache = false
	require.NoError(m.t, m.Image.Mount())
}

// FailWritesToFreeBlocks makes the device act like a thin volume whose pool is
// exhausted, until endErrors is called. It requires RemoveWriteCache.
func (m *Machine) FailWritesToFreeBlocks() (endErrors func()) {
	image, err := os.OpenFile(m.Image.Path, os.O_RDWR, 0)
	require.NoError(m.t, err)
	require.NoError(m.t, errors.Join(unix.Fallocate(int(image.Fd()), 0, 0, ImageSize), image.Close()))
	output, err := exec.Command("fstrim", m.Image.Mountpoint).CombinedOutput()
	require.NoError(m.t, err, "%s", output)
	pool := filepath.Dir(m.Image.Path)
	resizePool := func(blockCount uint64) {
		require.NoError(m.t, unix.Mount("", pool, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", blockCount)))
	}
	var usage unix.Statfs_t
	require.Eventually(m.t, func() bool { // XFS discards in the background
		return unix.Statfs(pool, &usage) == nil && (usage.Blocks-usage.Bfree)*uint64(usage.Bsize) < ImageSize/3
	}, time.Minute, 100*time.Millisecond)
	resizePool(usage.Blocks - usage.Bfree)
	return func() { resizePool(usage.Blocks) }
}
