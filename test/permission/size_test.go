package permission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

// The mount asks for a lower size as one of the file's openers.
func TestRemovedOpenerDoesNotBlockSizeRefresh(t *testing.T) {
	const truncationCount = 12
	removed, remaining := newUser(61001), newUser(61002)
	f := startFixture(t, testcluster.Options{}, removed, remaining)
	path := f.createFile(t, "file", 0o644, 0, 0)
	writer := openAs(t, user{}, f.getPath(0, "file"), unix.O_WRONLY)
	require.NoError(t, unix.Ftruncate(writer, truncationCount))
	idle, descriptor := openAs(t, removed, path, unix.O_RDONLY), openAs(t, remaining, path, unix.O_RDONLY)
	require.NoError(t, f.removeUser(removed.UID))
	require.ErrorIs(t, readByte(idle), unix.EACCES)
	for size := truncationCount - 1; size >= 0; size-- {
		require.NoError(t, unix.Ftruncate(writer, int64(size)))
		require.Eventually(t, func() bool { // the server waits only 3 s for a refresh
			cachedSize, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ) // FIONREAD
			return err == nil && cachedSize == size
		}, 30*time.Second, time.Millisecond, "size %d", size)
	}
}
