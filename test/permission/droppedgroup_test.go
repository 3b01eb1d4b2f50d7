package permission

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/test/testcluster"
)

func TestDroppedGroupDeniesDuringRenames(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, ann)
	caller := newUser(ann.UID, otherGID)
	path := f.createFile(t, "file", 0o604, 0, otherGID)
	f.createFile(t, "other", 0o644, 0, 0)
	require.NoError(t, os.Truncate(f.getPath(0, "other"), 0))
	var isDone atomic.Bool
	var group sync.WaitGroup
	for range 4 {
		group.Go(func() {
			assert.NoError(t, identity.RunAs(caller, func() error {
				for !isDone.Load() {
					if content, err := os.ReadFile(path); err == nil && !assert.Empty(t, content, "read the file that the group denies") {
						break
					}
				}
				return nil
			}))
		})
	}
	for count := 0; count < 300 && !t.Failed(); count++ {
		assert.NoError(t, unix.Renameat2(unix.AT_FDCWD, f.getPath(0, "file"), unix.AT_FDCWD, f.getPath(0, "other"), unix.RENAME_EXCHANGE))
	}
	isDone.Store(true)
	group.Wait()
}

func TestDroppedGroupDeniesHardLink(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, ann)
	compareWithLocalDisk(t, f, func(directory string) (results [2]error) {
		require.NoError(t, os.Chmod(directory, 0o777))
		for index, mode := range []uint32{0o606, 0o666} {
			path := directory + "/" + string(rune('a'+index))
			createFile(t, path, false, mode, 0, otherGID)
			results[index] = identity.RunAs(newUser(ann.UID, otherGID), func() error { return unix.Link(path, path+"-link") })
		}
		return results
	})
}
