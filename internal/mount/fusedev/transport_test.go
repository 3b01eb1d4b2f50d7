package fusedev

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
)

const waitTimeout, waitInterval = time.Minute, 5 * time.Millisecond

// testFileSystem has one file under every name. A lookup of "block…" waits for unblocked.
type testFileSystem struct {
	fuse.RawFileSystem
	connection   *Connection
	path         string
	blockedCount atomic.Int32
	unblocked    chan struct{}
	lastHandle   atomic.Uint64
	openHandles  sync.Map
	data         atomic.Pointer[[]byte]
	handlerCPUs  atomic.Pointer[unix.CPUSet] // the affinity of the latest LOOKUP's thread
}

func (fs *testFileSystem) Lookup(_ <-chan struct{}, _ *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	cpus := new(unix.CPUSet)
	_ = unix.SchedGetaffinity(0, cpus) // an empty set fails its test
	fs.handlerCPUs.Store(cpus)
	if strings.HasPrefix(name, "block") {
		fs.blockedCount.Add(1)
		<-fs.unblocked
	}
	*out = fuse.EntryOut{NodeId: RootID + 1, Attr: fuse.Attr{Mode: unix.S_IFREG, Nlink: 1}}
	return fuse.OK
}

func (fs *testFileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	*out = fuse.OpenOut{Fh: fs.lastHandle.Add(1), OpenFlags: fuse.FOPEN_DIRECT_IO}
	fs.openHandles.Store(out.Fh, true)
	return fuse.OK
}

// Lseek tells the caller its handle.
func (fs *testFileSystem) Lseek(_ <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	out.Offset = in.Fh
	return fuse.OK
}

func (fs *testFileSystem) Release(_ <-chan struct{}, in *fuse.ReleaseIn) {
	fs.openHandles.Delete(in.Fh)
}

func (fs *testFileSystem) Write(_ <-chan struct{}, _ *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	fs.data.Store(new(bytes.Clone(data)))
	return uint32(len(data)), fuse.OK
}

func (fs *testFileSystem) Read(<-chan struct{}, *fuse.ReadIn, []byte) (fuse.ReadResult, fuse.Status) {
	return fuse.ReadResultData(*fs.data.Load()), fuse.OK
}

func (fs *testFileSystem) SetLkw(cancel <-chan struct{}, _ *fuse.LkIn) fuse.Status {
	<-cancel
	return fuse.Status(unix.EDOM) // unlike EINTR, this is not restarted
}

// runOnEachTransport gives test a function that mounts a new file system.
func runOnEachTransport(t *testing.T, test func(t *testing.T, mount func() *testFileSystem)) {
	t.Run("readers", func(t *testing.T) {
		test(t, func() *testFileSystem { return mountTestFileSystem(t, nil) })
	})
	t.Run("CPU workers", func(t *testing.T) {
		test(t, func() *testFileSystem { return mountWithCPUWorkers(t) })
	})
}

func mountTestFileSystem(t *testing.T, getDeviceNumber func() uint64) *testFileSystem {
	fs := &testFileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), path: t.TempDir(), unblocked: make(chan struct{})}
	var err error
	fs.connection, err = New(fs, Options{
		Source: "test", Mountpoint: fs.path, Logger: slog.New(slog.DiscardHandler), GetDeviceNumber: getDeviceNumber,
		Protocol: fuse.MountOptions{EnableLocks: true, MaxBackground: 1 << 15},
	})
	require.NoError(t, err)
	require.NoError(t, fs.connection.Mount())
	t.Cleanup(func() { assert.NoError(t, fs.connection.Unmount()) })
	return fs
}

// pinToCPU ends the goroutine's thread with it. It leaves the thread unpinned if the CPU is not allowed.
func pinToCPU(cpu int) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(cpu)
	_ = unix.SchedSetaffinity(0, &only)
}

// checkOpenAndClose requires that the RELEASE has been handled after a drain.
func (fs *testFileSystem) checkOpenAndClose(t *testing.T) {
	descriptor, err := unix.Open(fs.path+"/file", unix.O_RDONLY, 0)
	assert.NoError(t, err)
	handle, err := unix.Seek(descriptor, 0, unix.SEEK_DATA)
	assert.NoError(t, errors.Join(err, unix.Close(descriptor)))
	fs.connection.DrainReleases()
	_, isOpen := fs.openHandles.Load(uint64(handle))
	assert.False(t, isOpen, "handle %d", handle)
}

func TestBlockedHandlersStarveNoRequest(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, mount func() *testFileSystem) {
		const callerCount = 300
		fs := mount()
		var group sync.WaitGroup
		defer group.Wait()
		defer close(fs.unblocked)
		for index := range callerCount {
			group.Go(func() {
				pinToCPU(0)
				_, err := unix.Readlink(fmt.Sprint(fs.path, "/block", index), make([]byte, 1))
				assert.ErrorIs(t, err, unix.EINVAL)
			})
		}
		require.Eventually(t, func() bool { return fs.blockedCount.Load() == callerCount }, waitTimeout, waitInterval)
		fs.checkOpenAndClose(t)
	})
}

func TestDrainWaitsForEveryRelease(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, mount func() *testFileSystem) {
		fs := mount()
		var group sync.WaitGroup
		for index := range 8 {
			group.Go(func() {
				pinToCPU(index % 2)
				for range 200 {
					fs.checkOpenAndClose(t)
				}
			})
		}
		group.Wait()
	})
}

func TestLargestTransfer(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, mount func() *testFileSystem) {
		descriptor, err := unix.Open(mount().path+"/file", unix.O_RDWR, 0)
		require.NoError(t, err)
		defer unix.Close(descriptor)
		buffer, err := unix.Mmap(-1, 0, MaxDataSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		require.NoError(t, err)
		rand.Read(buffer)
		expected := bytes.Clone(buffer)
		_, writeErr := unix.Pwrite(descriptor, buffer, 0)
		clear(buffer)
		_, readErr := unix.Pread(descriptor, buffer, 0)
		require.NoError(t, errors.Join(writeErr, readErr))
		require.True(t, bytes.Equal(expected, buffer))
	})
}

// TestEarlySignalInterruptsLockWait sends signals all the time, so that some come before the handler starts.
func TestEarlySignalInterruptsLockWait(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, mount func() *testFileSystem) {
		descriptor, err := unix.Open(mount().path+"/file", unix.O_RDWR, 0)
		require.NoError(t, err)
		defer unix.Close(descriptor)
		var threadID, finishedCount atomic.Int32
		go func() {
			runtime.LockOSThread()
			for threadID.Store(int32(unix.Gettid())); finishedCount.Load() < 200; finishedCount.Add(1) {
				assert.ErrorIs(t, unix.Flock(descriptor, unix.LOCK_EX), unix.EDOM)
			}
		}()
		for start := time.Now(); finishedCount.Load() < 200; runtime.Gosched() {
			require.Less(t, time.Since(start), waitTimeout)
			_ = unix.Tgkill(os.Getpid(), int(threadID.Load()), unix.SIGURG) // fails before the thread starts
		}
	})
}

func TestManyVolumesShareThreadsAndEndCleanly(t *testing.T) {
	countEntries := func(directory string) int {
		entries, err := os.ReadDir(directory)
		assert.NoError(t, err)
		return len(entries)
	}
	runOnEachTransport(t, func(t *testing.T, mount func() *testFileSystem) {
		const volumeCount = 60
		mount()
		descriptorCount, threadCount := countEntries("/proc/self/fd"), countEntries("/proc/self/task")
		var volumes []*testFileSystem
		for range volumeCount {
			volumes = append(volumes, mount())
		}
		var group sync.WaitGroup
		for cpu := range runtime.NumCPU() {
			group.Go(func() {
				pinToCPU(cpu)
				for _, fs := range volumes {
					_, err := unix.Readlink(fs.path+"/file", make([]byte, 1))
					assert.ErrorIs(t, err, unix.EINVAL)
				}
			})
		}
		group.Wait()
		assert.Less(t, countEntries("/proc/self/task")-threadCount, (minReaderCount+1)*volumeCount+(annotation.WorkersPerCPU+4)*runtime.NumCPU())
		for _, fs := range volumes {
			require.NoError(t, fs.connection.Unmount())
		}
		require.Eventually(t, func() bool { return countEntries("/proc/self/fd") <= descriptorCount }, waitTimeout, waitInterval)
	})
}
