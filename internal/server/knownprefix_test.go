package server

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// The server takes the changes of its own process for its mutations, so its cache of directories misses these.
func TestMutationFollowsNoSymlinkThatTheCacheHasMissed(t *testing.T) {
	f := startFixture(t, "ext4")
	client, unlink := f.connectPipe(), asRoot(makePathRequest(protocol.OpUnlink, filePath))
	client.requireSuccess(makeChmod(filePath, 0o644)) // caches its directories
	inside, outside := filepath.Join(f.export, "show"), filepath.Join(filepath.Dir(f.export), "outside")
	require.NoError(t, os.Rename(inside, outside))
	require.NoError(t, os.Symlink("../outside", inside))
	require.Equal(t, unix.ELOOP, client.makeCall(unlink).Errno)
	require.FileExists(t, filepath.Join(f.export, filePath))
}
