package fault_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/test/testcluster"
)

// The reader never gets its recall, so the append can return only once that has timed out.
func TestRetransmittedAppendWaitsForRefresh(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Proxy: true})
	writer := openLogWithFlags(t, cluster, 0, unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	openLogWithFlags(t, cluster, 1, unix.O_RDONLY)
	writerProxy, readerProxy := cluster.GetProxy(0, 0), cluster.GetProxy(1, 0)
	writerProxy.SetBlocked(false, true)
	readerProxy.SetBlocked(false, true)
	defer readerProxy.SetBlocked(false, false)
	start, result := time.Now(), make(chan error)
	go func() {
		_, err := unix.Write(writer, []byte("x"))
		result <- err
	}()
	assert.Eventually(t, func() bool {
		status, err := os.Stat(cluster.GetExportPath(0) + "/log")
		return err == nil && status.Size() == 1
	}, time.Minute, time.Millisecond)
	writerProxy.ResetConnections()
	writerProxy.SetBlocked(false, false)
	require.NoError(t, <-result)
	require.GreaterOrEqual(t, time.Since(start), recall.AnswerTimeout)
}
