package fault_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// repeatedOutages has one volume whose round trip is long enough that an
// interval between two outages ends a known number of requests.
type repeatedOutages struct {
	t         *testing.T
	cluster   *testcluster.Cluster
	directory string
	calls     sync.WaitGroup

	mu      sync.Mutex
	longest time.Duration
}

const slowRoundTrip = 200 * time.Millisecond

func startRepeatedOutages(t *testing.T) *repeatedOutages {
	t.Parallel()
	cluster := workload.StartCluster(t, testcluster.Options{Servers: 2, Clients: 1, Disk: "image", Proxy: true, Delay: slowRoundTrip})
	return &repeatedOutages{t: t, cluster: cluster, directory: cluster.GetMountPath(0, 0)}
}

func (r *repeatedOutages) setPartitioned(isPartitioned bool, duration time.Duration) {
	r.cluster.GetProxy(0, 0).SetBlocked(isPartitioned, isPartitioned)
	time.Sleep(duration)
}

// startCall requires that call ends in time, with success or an explicit error.
func (r *repeatedOutages) startCall(name string, call func() error) {
	r.calls.Go(func() {
		start := time.Now()
		assert.Contains(r.t, []error{nil, unix.ETIMEDOUT, unix.EIO}, call(), name)
		duration := time.Since(start)
		assert.LessOrEqual(r.t, duration, workload.CallTimeLimit, name)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.longest = max(r.longest, duration)
	})
}

func (r *repeatedOutages) finishInPartition() {
	r.setPartitioned(true, 0)
	r.calls.Wait()
	r.t.Logf("the longest call took %v", r.longest)
	r.setPartitioned(false, 0)
	waitForMount(r.t, r.directory)
}

func (r *repeatedOutages) openFile(name string, flags int) int {
	descriptor := workload.MustGet(unix.Open(r.directory+"/"+name, flags|unix.O_CREAT|unix.O_CLOEXEC, 0o644))
	r.t.Cleanup(func() { unix.Close(descriptor) })
	return descriptor
}

func TestSecondOutageMeetsLaterRequestOfCall(t *testing.T) {
	r := startRepeatedOutages(t)
	// Each symlink takes a round trip.
	require.NoError(t, os.MkdirAll(r.directory+"/a/b/c/d", 0o755))
	for _, link := range [][2]string{{"a/link", "link"}, {"b/link", "a/link"}, {"c/link", "a/b/link"}, {"d", "a/b/c/link"}} {
		require.NoError(t, os.Symlink(link[0], r.directory+"/"+link[1]))
	}
	large := r.openFile("large", unix.O_RDWR)
	require.NoError(t, unix.Ftruncate(large, 32<<20))

	r.setPartitioned(true, 0)
	r.startCall("stat", func() error { return unix.Stat(r.directory+"/link/..", new(unix.Stat_t)) })
	r.startCall("mkdir", func() error { return unix.Mkdir(r.directory+"/link/new", 0o755) })
	r.startCall("read", func() error { _, err := unix.Read(large, make([]byte, 32<<20)); return err })
	time.Sleep(8 * time.Second)
	r.setPartitioned(false, 2*slowRoundTrip)
	r.finishInPartition()
}

// These calls make their first request only after the first outage.
func TestSecondOutageMeetsCallsQueuedInKernel(t *testing.T) {
	r := startRepeatedOutages(t)
	log := r.openFile("log", unix.O_WRONLY|unix.O_APPEND)
	r.setPartitioned(true, 0)
	for index := range 30 {
		r.startCall("append", func() error { _, err := unix.Write(log, []byte("line\n")); return err })
		r.startCall("mkdir", func() error { return unix.Mkdir(fmt.Sprint(r.directory, "/", index), 0o755) })
	}
	time.Sleep(8 * time.Second)
	r.setPartitioned(false, 2*time.Second)
	r.finishInPartition()
}

func TestCallsQueuedThroughManyShortOutages(t *testing.T) {
	r := startRepeatedOutages(t)
	file := r.openFile("file", unix.O_WRONLY)
	r.setPartitioned(true, 0)
	for range 40 {
		r.startCall("fchmod", func() error { return unix.Fchmod(file, 0o600) })
	}
	for range 7 {
		r.setPartitioned(true, 4*time.Second)
		r.setPartitioned(false, slowRoundTrip)
	}
	r.finishInPartition()
}

// The lookups of one call repeat on one directory, as those of a loop of calls do.
func TestSymlinkChainThroughManyShortOutages(t *testing.T) {
	r := startRepeatedOutages(t)
	const linkCount = 35
	r.openFile("0", unix.O_RDONLY)
	for index := range linkCount { // on the server, which saves as many round trips
		require.NoError(t, os.Symlink(fmt.Sprint(index), fmt.Sprint(r.cluster.GetExportPath(0), "/", index+1)))
	}
	r.startCall("stat", func() error { return unix.Stat(fmt.Sprint(r.directory, "/", linkCount), new(unix.Stat_t)) })
	for range 4 {
		r.setPartitioned(true, 4*time.Second)
		r.setPartitioned(false, 4*slowRoundTrip)
	}
	r.finishInPartition()
}

// The old call cannot end before the new one, which holds the directory's lock.
func TestOldCallQueuedBehindNewCall(t *testing.T) {
	r := startRepeatedOutages(t)
	require.NoError(t, os.MkdirAll(r.directory+"/a/b", 0o755))
	require.NoError(t, os.Symlink("a/b", r.directory+"/link"))
	directory := workload.MustGet(unix.Open(r.directory+"/a/b", unix.O_DIRECTORY|unix.O_CLOEXEC, 0))
	defer unix.Close(directory)

	r.setPartitioned(true, 0)
	r.startCall("old mkdir", func() error { return unix.Mkdir(r.directory+"/link/old", 0o755) })
	time.Sleep(8 * time.Second)
	r.setPartitioned(false, slowRoundTrip/2)
	for index := range 10 {
		r.startCall("new mkdir", func() error { return unix.Mkdirat(directory, fmt.Sprint(index), 0o755) })
	}
	time.Sleep(3 * slowRoundTrip)
	r.finishInPartition()
}

// Each thread repeats one call with the same registers, so it looks alike in every outage.
func TestRepeatedShortOutagesFailNoCall(t *testing.T) {
	r := startRepeatedOutages(t)
	log := r.openFile("log", unix.O_RDWR|unix.O_APPEND)
	mode := r.openFile("mode", unix.O_RDONLY)
	line, status := []byte("line\n"), new(unix.Stat_t)
	var isDone atomic.Bool
	for _, call := range []func() error{
		func() error { _, err := unix.Write(log, line); return err },
		func() error { _, err := unix.Pread(log, make([]byte, 1), 0); return err },
		func() error { return unix.Fchmod(mode, 0o644) },
		func() error { return unix.Fstat(mode, status) },
	} {
		r.calls.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			for !isDone.Load() && assert.NoError(t, call()) {
				continue
			}
		})
	}
	// This thread looks like a queued call, but waits for another file system.
	thaw := r.cluster.FreezeDisk(1)
	r.calls.Go(func() { assert.NoError(t, os.Mkdir(filepath.Dir(r.cluster.GetExportPath(1))+"/local", 0o755)) })
	for _, seconds := range []int{10, 5, 5, 10, 5} {
		r.cluster.PauseNode(server)
		time.Sleep(time.Duration(seconds) * time.Second)
		r.cluster.ResumeNode(server)
		time.Sleep(1500 * time.Millisecond)
	}
	isDone.Store(true)
	thaw()
	r.calls.Wait()
}
