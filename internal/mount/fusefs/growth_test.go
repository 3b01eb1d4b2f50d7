package fusefs

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/selfcall"
)

// The kernel clips writeback to its cached size, so a missed append discards the stores to it.

func TestStoreToRemoteAppendSurvivesOwnOverwrites(t *testing.T) {
	first, second := startMounts(t)
	for trial := range 5 {
		name := fmt.Sprint("/file", trial)
		descriptor := openFile(t, first+name, unix.O_RDWR|unix.O_CREAT)
		appender := openFile(t, second+name, unix.O_WRONLY|unix.O_APPEND)
		require.NoError(t, unix.Ftruncate(descriptor, 1))
		mapping := mapFile(t, descriptor, 2, unix.PROT_READ|unix.PROT_WRITE)
		var isStopped atomic.Bool
		var overwriter sync.WaitGroup
		overwriter.Go(func() {
			for isLast := false; !isLast; isLast = isStopped.Load() {
				_, err := unix.Pwrite(descriptor, []byte("h"), 0)
				assert.NoError(t, err)
			}
		})
		_, err := unix.Write(appender, []byte("a"))
		isStopped.Store(true)
		overwriter.Wait()
		require.NoError(t, err)
		waitUntil(t, "the size is refreshed", func() bool { return readCachedSize(t, descriptor) == 2 }) // the server waits only 3 s
		mapping[1] = 'm'
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		require.Equal(t, "hm", readFile(t, second+name))
	}
}

// The kernel discards every lookup reply during a fallocate.
func TestRefreshRaisesSizeDuringOwnAllocation(t *testing.T) {
	m := startObservedMount(t)
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT)
	appender := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND)
	require.NoError(t, unix.Ftruncate(descriptor, 100))
	m.control("hold", "")
	allocated := make(chan error)
	go func() { allocated <- unix.Fallocate(descriptor, 0, 0, 100) }()
	hold := strconv.Itoa(m.control("wait"))
	_, err := unix.Write(appender, make([]byte, 100))
	assert.NoError(t, err)
	assert.Eventually(t, func() bool { return readCachedSize(t, descriptor) == 200 }, waitTimeout, waitInterval)
	m.control("resume", hold)
	require.NoError(t, <-allocated)
}

func TestLinkReplyKeepsStoreToRemoteAppend(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/directory/file", "0")
	descriptor := openFile(t, m.path+"/directory/file", unix.O_RDWR)
	appender := openFile(t, m.remote+"/directory/file", unix.O_WRONLY|unix.O_APPEND)
	mapping := mapFile(t, descriptor, 2, unix.PROT_READ|unix.PROT_WRITE)
	m.runDuringCall("", func() {
		_, err := unix.Write(appender, []byte("a"))
		assert.NoError(t, err)
		assert.Eventually(t, func() bool { return readCachedSize(t, descriptor) == 2 }, waitTimeout, waitInterval)
		mapping[1] = 'm'
	})
	require.NoError(t, unix.Link(m.path+"/directory/file", m.path+"/directory/link"))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(t, "0m", readFile(t, m.remote+"/directory/file"))
}

// No recall reaches a mount that has no handle yet.
func TestModeChangeReplyKeepsSizeOfLaterOpen(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "0")
	descriptor := make(chan int, 1)
	m.runDuringCall("", func() {
		_, err := unix.Write(openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND), []byte("a"))
		assert.NoError(t, err)
		descriptor <- openFile(t, m.path+"/file", unix.O_RDONLY)
	})
	require.NoError(t, unix.Chmod(m.path+"/file", 0o600))
	require.Equal(t, 2, readCachedSize(t, <-descriptor))
}

// The READ waits for this mount's own change, which could itself be waiting for the other client's append.
func TestRefreshDoesNotWaitForLockedLastPage(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "0")
	descriptor, output := openFile(t, m.path+"/file", unix.O_RDWR), openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT)
	appender := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND)
	m.control("hold", "")
	var calls sync.WaitGroup
	calls.Go(func() { assert.NoError(t, unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, 1)) })
	hold := strconv.Itoa(m.control("wait"))
	defer calls.Wait()
	defer m.control("resume", hold)
	threadID := make(chan int)
	calls.Go(func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		threadID <- unix.Gettid()
		_, err := unix.Sendfile(output, descriptor, new(int64), 1)
		assert.NoError(t, err)
	})
	syscallPath := fmt.Sprintf("/proc/self/task/%d/syscall", <-threadID)
	waitUntil(t, "sendfile blocks", func() bool {
		call, _ := os.ReadFile(syscallPath)
		return bytes.HasPrefix(call, fmt.Append(nil, unix.SYS_SENDFILE, " "))
	})
	for attempt := 1; ; attempt++ { // a slow host may delay any one of them
		start := time.Now()
		_, err := unix.Write(appender, []byte("a"))
		require.NoError(t, err)
		if time.Since(start) < selfcall.RefreshTimeout {
			break
		}
		require.Less(t, attempt, 5, "each append waited for a refresh that timed out")
	}
}

// A lookup needs the root's lock, whose holder may be waiting for the refresh.
func TestRefreshAfterOwnAllocationNeedsNoLookup(t *testing.T) {
	m := startObservedMount(t)
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT)
	appender := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND)
	for attempt := 1; ; attempt++ { // a late recall needs one
		require.NoError(t, unix.Fallocate(descriptor, 0, 0, 1))
		require.NoError(t, unix.Fallocate(descriptor, unix.FALLOC_FL_KEEP_SIZE, 0, 1))
		priorCount := m.control("count calls")
		_, err := unix.Write(appender, []byte("a"))
		require.NoError(t, err)
		if m.control("count calls") == priorCount {
			break
		}
		require.Less(t, attempt, 100, "each refresh asked the server")
	}
}
