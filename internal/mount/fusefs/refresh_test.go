package fusefs

import (
	"errors"
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/isize"
)

func TestRefreshAfterAppendNeedsNoLookup(t *testing.T) {
	const appendCount = 20
	m := startObservedMount(t)
	writer := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	reader := openFile(t, m.path+"/file", unix.O_RDONLY)
	priorCount := m.control("count calls")
	for range 2 {
		for index := range appendCount {
			_, err := unix.Write(writer, []byte("x"))
			require.NoError(t, err)
			require.Equal(t, index+1, readCachedSize(t, reader))
		}
		require.NoError(t, unix.Ftruncate(writer, 0))
		require.Zero(t, readCachedSize(t, reader))
	}
	require.Less(t, m.control("count calls")-priorCount, appendCount)
}

func TestUnconditionalSizeInReplyKeepsRemoteAppend(t *testing.T) {
	m := startObservedMount(t)
	appendRemotely := func() {
		_, err := unix.Write(openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND), []byte("x"))
		assert.NoError(t, err)
	}
	m.runDuringCalls("file", func() {}, appendRemotely) // the lookup, and the create
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT|unix.O_EXCL)
	require.Equal(t, 1, readCachedSize(t, descriptor), "after the create")
	appended := make(chan struct{})
	m.runDuringCall("", func() {
		defer close(appended)
		appendRemotely()
	})
	require.NoError(t, unix.Fchmod(descriptor, 0o600))
	<-appended // already closed, unless the held call was the refresh that follows the create
	require.Equal(t, 2, readCachedSize(t, descriptor), "after fchmod")
}

// The kernel ignores the error of its readahead, and reads the page again.
func TestPageReadWaitsForAnotherClientOnce(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "data")
	reader, output := openFile(t, m.path+"/file", unix.O_RDONLY), openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT)
	m.control("fail reads late")
	priorCount := m.control("count calls")
	_, err := unix.Sendfile(output, reader, nil, 4)
	require.ErrorIs(t, err, unix.ETIMEDOUT)
	require.Equal(t, 1, m.control("count calls")-priorCount)
}

// A fault reads the page again after each of its retries. The next system call must ask the server.
func TestPageFaultWaitsForAnotherClientOnce(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "data")
	mapping := mapFile(t, openFile(t, m.path+"/file", unix.O_RDONLY), 4, unix.PROT_READ)
	output := openFile(t, t.TempDir()+"/copy", unix.O_WRONLY|unix.O_CREAT)
	m.control("fail reads late")
	priorCount := m.control("count calls")
	for callCount := 1; callCount <= 2; callCount++ {
		_, _, errno := unix.Syscall(unix.SYS_WRITE, uintptr(output), uintptr(unsafe.Pointer(&mapping[0])), 4) // unix.Write would load it with -race
		require.Equal(t, unix.EFAULT, errno)
		require.Equal(t, callCount, m.control("count calls")-priorCount)
	}
}

func readCachedSize(t *testing.T, descriptor int) int {
	size, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ) // FIONREAD
	require.NoError(t, err)
	return size
}

// The mount has not handled its refresh yet.
func TestStatDuringOwnAllocationSeesRemoteWrite(t *testing.T) {
	m := startObservedMount(t)
	m.control("ignore refreshes")
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, os.Truncate(m.remote+"/file", 5000))

	m.control("hold", "")
	allocated := make(chan error)
	go func() { allocated <- unix.Fallocate(descriptor, 0, 0, 100) }()
	hold := strconv.Itoa(m.control("wait"))
	time.AfterFunc(100*time.Millisecond, func() { m.control("resume", hold) })
	var status unix.Stat_t
	assert.NoError(t, unix.Fstat(descriptor, &status))
	assert.EqualValues(t, 5000, status.Size)
	require.NoError(t, <-allocated)
}

// The allocation raises the kernel's size after the truncation has been applied. An overloaded host may need several attempts.
func TestTruncationWaitsForOverlappingExtension(t *testing.T) {
	const attemptCount, truncatedSize = 10, 10
	m := startObservedMount(t)
	cachedSize := 0
	for attempt := 0; attempt < attemptCount && cachedSize != truncatedSize; attempt++ {
		name, allocated, truncated := "/file"+strconv.Itoa(attempt), make(chan error, 1), make(chan error, 1)
		descriptor := openFile(t, m.path+name, unix.O_RDWR|unix.O_CREAT)
		m.control("hold", "")
		go func() { allocated <- unix.Fallocate(descriptor, 0, 0, 100) }()
		hold := strconv.Itoa(m.control("wait"))
		go func() { truncated <- unix.Truncate(m.remote+name, truncatedSize) }()
		waitUntil(t, "the truncation is applied", func() bool { return statFile(t, m.export+name).Size == truncatedSize })
		time.Sleep(isize.ReplyApplyTime / 4) // in which a refresh that does not wait ends
		m.control("resume", hold)
		require.NoError(t, errors.Join(<-allocated, <-truncated))
		cachedSize = readCachedSize(t, descriptor)
	}
	require.Equal(t, truncatedSize, cachedSize)
}

// In the second round the opener's thread has ended, so the mount must search for the descriptor.
func TestSizeIsLoweredOnDetachedMount(t *testing.T) {
	first, second := startMounts(t)
	writeFile(t, second+"/file0", "content")
	writeFile(t, second+"/file1", "content")
	opened := make(chan int)
	go func() {
		runtime.LockOSThread() // which ends the thread with this goroutine
		defer close(opened)
		opened <- openFile(t, first+"/file1", unix.O_RDONLY)
	}()
	readers := []int{openFile(t, first+"/file0", unix.O_RDONLY), <-opened}
	require.NoError(t, unix.Unmount(first, unix.MNT_DETACH))
	for index, reader := range readers {
		require.NoError(t, unix.Truncate(second+"/file"+strconv.Itoa(index), 1))
		waitUntil(t, "the size is lowered", func() bool { return readCachedSize(t, reader) == 1 })
	}
}

func TestSizeIsLoweredOnMovedMount(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "content")
	reader, otherPath := openFile(t, m.path+"/file", unix.O_RDONLY), t.TempDir()
	require.NoError(t, unix.Mount(m.path, otherPath, "", unix.MS_BIND, ""))
	defer func() { assert.NoError(t, unix.Unmount(otherPath, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Mount("cover", m.path, "tmpfs", 0, ""))
	defer func() { assert.NoError(t, unix.Unmount(m.path, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Truncate(m.remote+"/file", 1))
	waitUntil(t, "the size is lowered", func() bool { return readCachedSize(t, reader) == 1 })
}
