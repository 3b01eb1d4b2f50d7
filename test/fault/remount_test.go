package fault_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

func TestReplacedMountNeverShowsAnEmptyDirectory(t *testing.T) {
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 1, Clients: 1})
	path := filepath.Join(cluster.GetMountPath(0, 0), "file")
	require.NoError(t, os.WriteFile(path, nil, 0o644))
	var isDone atomic.Bool
	var refusedCount, absentCount int
	var group sync.WaitGroup
	group.Go(func() {
		for !isDone.Load() {
			if err := unix.Stat(path, new(unix.Stat_t)); errors.Is(err, unix.ENOENT) {
				absentCount++
			} else if err != nil {
				refusedCount++
			}
		}
	})
	for range 10 {
		cluster.KillNode("client0")
		cluster.StartNode("client0")
	}
	isDone.Store(true)
	group.Wait()
	require.Zero(t, absentCount)
	require.Positive(t, refusedCount, "no call met a dead mount")
	require.FileExists(t, path)
}
