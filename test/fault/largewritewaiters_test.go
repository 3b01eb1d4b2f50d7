package fault_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

// TestWaitersDoNotBlockLargeWrite lets more calls wait for a file than the server runs at a time.
// If they kept the write's parts from running, it would fall back to a stage, for which there is no space.
func TestWaitersDoNotBlockLargeWrite(t *testing.T) {
	t.Parallel()
	const waitingClientCount, waiterCount = 3, 360
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1 + waitingClientCount, Disk: "image", ImageSize: 1 << 30, Delay: 200 * time.Millisecond})
	limitFreeSpace(t, cluster, 1, largeWriteSize+largeWriteSize/2)
	file, err := os.Create(cluster.GetMountPath(0, 0) + "/file")
	require.NoError(t, err)
	defer file.Close()
	var waiters errgroup.Group
	written := make(chan struct{})
	for client := range waitingClientCount {
		fd, err := unix.Open(cluster.GetMountPath(1+client, 0)+"/file", unix.O_PATH|unix.O_CLOEXEC, 0)
		require.NoError(t, err)
		t.Cleanup(func() { unix.Close(fd) })
		for range waiterCount / waitingClientCount {
			waiters.Go(func() (err error) {
				for err == nil {
					select {
					case <-written:
						return nil
					default:
						err = unix.Fstat(fd, new(unix.Stat_t))
					}
				}
				return err
			})
		}
	}
	_, err = file.Write(makeLargeWriteData())
	close(written)
	require.NoError(t, waiters.Wait())
	require.NoError(t, err)
}
