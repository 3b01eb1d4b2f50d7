package permission

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/test/testcluster"
)

// inspectAs returns the results of fstat, a seek to the end and fstatfs.
func inspectAs(t *testing.T, caller user, descriptor int) (results [3]error) {
	require.NoError(t, identity.RunAs(caller, func() error {
		results = [3]error{unix.Fstat(descriptor, new(unix.Stat_t)), getError(unix.Seek(descriptor, 0, unix.SEEK_END)), unix.Fstatfs(descriptor, new(unix.Statfs_t))}
		return nil
	}))
	return results
}

func TestInheritedDescriptorHasItsOpenersRights(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, ann, bob)
	unlisted, denied := newUser(777), [3]error{unix.EACCES, unix.EACCES, unix.EACCES}
	ofRoot := openAs(t, user{}, f.createFile(t, "of-root", 0o644, 0, 0), unix.O_RDONLY)
	require.Equal(t, [3]error{}, inspectAs(t, unlisted, ofRoot), "the opener is a squashed root")
	path := f.createFile(t, "file", 0o644, 0, 0)
	ofAnn := openAs(t, ann, path, unix.O_RDONLY)
	require.Equal(t, [3]error{}, inspectAs(t, unlisted, ofAnn))

	require.NoError(t, f.removeUser(ann.UID))
	require.Equal(t, denied, inspectAs(t, unlisted, ofAnn))
	ofBob := openAs(t, bob, path, unix.O_RDONLY)
	require.Equal(t, denied, inspectAs(t, ann, ofAnn))
	require.Equal(t, [3]error{}, inspectAs(t, unlisted, ofBob))
}

func TestSizeOfSquashedRootsFileIsRefreshed(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}) // Its passwd file lacks the user nobody.
	descriptor := openAs(t, user{}, f.createFile(t, "file", 0o644, 0, 0), unix.O_RDONLY)
	require.NoError(t, unix.Truncate(f.getPath(0, "file"), 2))
	size, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ) // FIONREAD makes no request.
	require.NoError(t, err)
	require.Equal(t, 2, size)
}

func TestSquashedRootsOpenDirectoryFollowsRename(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}) // Its passwd file lacks the user nobody.
	descriptor := openAs(t, user{}, f.createFile(t, "old/", 0o755, 0, 0), unix.O_DIRECTORY)
	require.NoError(t, unix.Rename(f.getPath(0, "old"), f.getPath(0, "new")))
	require.Eventually(t, func() bool {
		path, _ := os.Readlink(fmt.Sprint("/proc/self/fd/", descriptor))
		return path == f.getPath(1, "new")
	}, time.Minute, 10*time.Millisecond)
}
