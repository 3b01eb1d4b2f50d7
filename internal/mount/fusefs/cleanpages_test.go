package fusefs

import (
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

// Each file's drop stops at the READ of an earlier page, and there are more files than workers for such drops.
func TestPageLeaseEndsBesideUnansweredReads(t *testing.T) {
	const fileCount = 140
	pageSize := os.Getpagesize()
	readOffset, cachedOffset := 2*pageSize, 1024*pageSize
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Identity: "client"})
	output, descriptors, cachedPages := openFile(t, os.DevNull, unix.O_WRONLY), []int{}, [][]byte{}
	for index := range fileCount {
		name := "/file" + strconv.Itoa(index)
		writeFile(t, cluster.GetExportPath(0)+name, "")
		require.NoError(t, os.Truncate(cluster.GetExportPath(0)+name, int64(cachedOffset+pageSize)))
		descriptors = append(descriptors, openFile(t, cluster.GetMountPath(0, 0)+name, unix.O_RDONLY))
		cachedPages = append(cachedPages, mapFile(t, descriptors[index], cachedOffset+pageSize, unix.PROT_READ)[cachedOffset:])
		_, err := unix.Sendfile(output, descriptors[index], new(int64(cachedOffset)), 1)
		require.NoError(t, err)
	}
	cluster.PauseNode("server0")
	var reads sync.WaitGroup
	var endedCount atomic.Int32
	defer reads.Wait()
	defer cluster.ResumeNode("server0")
	for _, descriptor := range descriptors {
		reads.Go(func() {
			_, _ = unix.Sendfile(output, descriptor, new(int64(readOffset)), 1) // it fails only after its timeout
			endedCount.Add(1)
		})
	}
	for _, page := range cachedPages {
		waitUntil(t, "the page is dropped", func() bool { return countResidentPages(t, page) == 0 })
	}
	require.Zero(t, endedCount.Load(), "the drops have waited for the timeout of the READs")
}
