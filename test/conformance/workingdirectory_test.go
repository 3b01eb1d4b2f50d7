package conformance

import (
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestWorkingDirectoryBesidePollers(t *testing.T) {
	dirpair.Run(t, checkRenameBesideStatOfOldName, checkMoveOfAncestorBesideStatOfOldName)
}

// startPollers calls stat on path from several threads until the test ends.
func startPollers(t *testing.T, path string) {
	var isStopped atomic.Bool
	var pollers sync.WaitGroup
	for range 3 {
		pollers.Go(func() {
			for !isStopped.Load() {
				if err := unix.Stat(path, new(unix.Stat_t)); err != nil && !assert.ErrorIs(t, err, unix.ENOENT) {
					return
				}
			}
		})
	}
	t.Cleanup(func() {
		isStopped.Store(true)
		pollers.Wait()
	})
}

// renameBesidePollers moves a directory between two paths, with a working directory at suffix below it.
func renameBesidePollers(t *testing.T, first, second, suffix string) {
	require.NoError(t, os.MkdirAll(first+suffix, 0o755))
	process := dirpair.StartProcess(t, dirpair.User{})
	process.Run(func() { require.NoError(t, unix.Chdir(first+suffix)) })
	startPollers(t, first)
	for range 300 {
		require.NoError(t, unix.Rename(first, second))
		requireGetcwd(t, process, second+suffix)
		first, second = second, first
	}
}

func checkRenameBesideStatOfOldName(t *testing.T, p pair) {
	renameBesidePollers(t, p.A+"/running", p.A+"/done", "")
}

func checkMoveOfAncestorBesideStatOfOldName(t *testing.T, p pair) {
	require.NoError(t, os.Mkdir(p.A+"/second", 0o755))
	renameBesidePollers(t, p.A+"/first/job", p.A+"/second/job", "/work")
}
