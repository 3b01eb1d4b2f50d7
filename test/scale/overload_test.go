package scale_test

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/test/testcluster"
)

// A mount sends 128 reads in each round trip, so the last threads wait for
// longer than a call's timeout. They also outnumber the mount's descriptors.
func TestThousandsOfBlockedThreadsFailNoCall(t *testing.T) {
	t.Parallel()
	const descriptorLimit, uid = 3000, 1000
	threadCount := selectSize(3600, 10_000)
	defer debug.SetMaxThreads(debug.SetMaxThreads(threadCount + 10_000))
	cluster := startCluster(t, testcluster.Options{Clients: 1, Identity: "client", Delay: time.Second})
	directory, err := unix.Open(cluster.GetMountPath(0, 0), unix.O_PATH|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(directory)
	require.NoError(t, unix.Prlimit(cluster.GetPID("client0"), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))

	results, start := make(chan error, threadCount), time.Now()
	for range threadCount {
		go func() {
			runtime.LockOSThread() // the thread ends with the goroutine
			if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uid, 0, 0); errno != 0 {
				results <- errno
				return
			}
			results <- unix.Faccessat(directory, ".", unix.R_OK, 0)
		}()
	}
	resultCounts := map[error]int{}
	for range threadCount {
		resultCounts[<-results]++
	}
	assert.Equal(t, map[error]int{nil: threadCount}, resultCounts)
	assert.Greater(t, time.Since(start), client.CallTimeout, "the queue is too short to test the timeout")
}
