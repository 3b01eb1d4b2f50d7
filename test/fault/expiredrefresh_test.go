package fault_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// No recall outlives a session. So a new one must not refresh at the pace that follows a mere reconnection.
func TestNewSessionRefreshesOpenFilesWithoutPause(t *testing.T) {
	t.Parallel()
	const fileCount, unpacedCount, pacedInterval = 200, 16, 100 * time.Millisecond
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	getExportPath := func(index int) string { return fmt.Sprint(cluster.GetExportPath(0), "/", index) }
	descriptors := make([]int, fileCount)
	for index := range descriptors {
		require.NoError(t, os.WriteFile(getExportPath(index), nil, 0o644))
		descriptors[index] = workload.MustGet(unix.Open(fmt.Sprint(cluster.GetMountPath(0, 0), "/", index), unix.O_RDONLY|unix.O_CLOEXEC, 0))
		defer unix.Close(descriptors[index])
	}
	for index := range descriptors { // without a recall, as if that had ended with the session
		require.NoError(t, os.Truncate(getExportPath(index), 1))
	}
	// The pace limits every interval, so one that exceeds it is enough, however slow the others are.
	previousCount, previousStart, hasExceededPace := unpacedCount, time.Now(), false
	workload.MustGet(cluster.RunAdmin("evict", "client0", "--force"))
	require.Eventually(t, func() bool {
		start, count := time.Now(), 0
		for _, descriptor := range descriptors {
			if size, _ := unix.IoctlGetInt(descriptor, unix.TIOCINQ); size == 1 { // FIONREAD
				count++
			}
		}
		hasExceededPace = hasExceededPace || count-previousCount > int(time.Since(previousStart)/pacedInterval)+2
		previousCount, previousStart = max(count, unpacedCount), start
		return count == fileCount
	}, 2*time.Minute, 50*time.Millisecond)
	require.True(t, hasExceededPace)
}
