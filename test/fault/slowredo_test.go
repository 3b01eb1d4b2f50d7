package fault_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// The redo needs about 2,000 reads from a disk that makes 50 a second, which outlasts a call's timeout.
func TestCallWaitsForARedoThatMakesProgress(t *testing.T) {
	t.Parallel()
	const fileCount, readTime = 400, 20 * time.Millisecond
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 1, Clients: 1, Disk: "image", WriteCache: true})
	getPath := func(root string, index int) string { return filepath.Join(root, fmt.Sprint(index), "a/b/file") }
	cluster.StopNode("server0")
	for index := range fileCount {
		require.NoError(t, os.MkdirAll(filepath.Dir(getPath(cluster.GetExportPath(0), index)), 0o755))
	}
	cluster.StartNode("server0")
	root := cluster.GetMountPath(0, 0)
	var group errgroup.Group
	group.SetLimit(16)
	for index := range fileCount {
		group.Go(func() error { return os.WriteFile(getPath(root, index), nil, 0o644) })
	}
	require.NoError(t, group.Wait())

	cluster.CutPower("server0")
	image := cluster.GetImage(0) // the replay of the file system's journal has cached the directories
	require.NoError(t, errors.Join(image.Unmount(), image.Mount()))
	cluster.SetDiskLatency("server0", readTime, 0)
	start := time.Now()
	group.Go(func() error { return os.Mkdir(filepath.Join(root, "new"), 0o755) })
	cluster.StartNode("server0")
	t.Logf("the server was ready after %v", time.Since(start))
	cluster.SetDiskLatency("server0", 0, 0)
	require.NoError(t, group.Wait())
	for index := range fileCount {
		require.FileExists(t, getPath(root, index))
	}
}
