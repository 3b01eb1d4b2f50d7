package scale_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

// readLiveHeap returns the bytes and objects on the heap of the process whose profiles are at address.
func readLiveHeap(t *testing.T, address string) (size, objectCount int) {
	var profile []byte
	for range 3 { // a sync.Pool outlasts two collections
		response, err := http.Get("http://" + address + "/debug/pprof/heap?gc=1&debug=1")
		require.NoError(t, err)
		profile, err = io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
	}
	parseField := func(name string) int {
		value, err := strconv.Atoi(string(regexp.MustCompile("# " + name + ` = (\d+)`).FindSubmatch(profile)[1]))
		require.NoError(t, err)
		return value
	}
	return parseField("HeapAlloc"), parseField("HeapObjects")
}

// The kernel forgets the files of a walk in one burst of requests, which no thread waits for.
func TestMountFreesMemoryAfterWalk(t *testing.T) {
	t.Parallel()
	const walkerCount, filesPerDirectory, maxGrowth = 8, 100, 100 << 20
	fileCount := selectSize(4000, *fullSizeFileCount)
	cluster := startCluster(t, testcluster.Options{Clients: 1})
	cluster.StopNode(mountNode)
	cluster.StopNode(serverNode)
	for index := range fileCount {
		directory := fmt.Sprint(cluster.GetExportPath(0), "/", index/filesPerDirectory%walkerCount, "/", index/filesPerDirectory)
		require.NoError(t, errors.Join(os.MkdirAll(directory, 0o755), unix.Mknod(fmt.Sprint(directory, "/", index), 0o644, 0)))
	}
	host, _, _ := net.SplitHostPort(cluster.GetAddress(0)) // the cluster's own loopback address
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	enableProfiles(t, cluster, mountNode, address)
	cluster.StartNode(serverNode)
	cluster.StartNode(mountNode)

	initialSize, initialCount := readLiveHeap(t, address)
	var walkers errgroup.Group
	for index := range walkerCount {
		walkers.Go(func() error {
			return filepath.Walk(fmt.Sprint(cluster.GetMountPath(0, 0), "/", index), func(_ string, _ fs.FileInfo, err error) error { return err })
		})
	}
	require.NoError(t, walkers.Wait())
	size, objectCount := readLiveHeap(t, address)
	t.Logf("a walk of %d files added %d MiB and %d objects", fileCount, (size-initialSize)>>20, objectCount-initialCount)
	for start := time.Now(); objectCount-initialCount >= fileCount; size, objectCount = readLiveHeap(t, address) {
		require.Less(t, time.Since(start), 2*time.Minute, "%d objects remain", objectCount-initialCount)
		time.Sleep(time.Second)
	}
	t.Logf("%d MiB remain; the peak was %d MiB resident", (size-initialSize)>>20, readStatusField(cluster.GetPID(mountNode), "VmHWM")>>10)
	assert.Less(t, size-initialSize, maxGrowth)
}
