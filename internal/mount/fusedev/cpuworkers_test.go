package fusedev

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/sys/spin"
)

// mountWithCPUWorkers returns once the dispatcher has the connection, and a cpuWorker has started.
func mountWithCPUWorkers(t *testing.T) *testFileSystem {
	var device atomic.Uint64
	fs := mountTestFileSystem(t, device.Load)
	var root unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, fs.path, unix.AT_STATX_DONT_SYNC, 0, &root))
	device.Store(unix.Mkdev(root.Dev_major, root.Dev_minor))
	fs.lookUpUntil(t, "no worker; it needs Linux 6.12 and BPF", func() bool { return fs.connection.dispatch.isActive() && len(listStartedWorkers()) > 0 })
	return fs
}

func (fs *testFileSystem) lookUpFile(t *testing.T) {
	_, err := unix.Readlink(fs.path+"/file", make([]byte, 1))
	assert.ErrorIs(t, err, unix.EINVAL)
}

func (fs *testFileSystem) lookUpUntil(t *testing.T, failure string, isDone func() bool) {
	for start := time.Now(); !isDone(); fs.lookUpFile(t) {
		require.Less(t, time.Since(start), waitTimeout, failure)
	}
}

func listStartedWorkers() (workers []*cpuWorker) {
	processDispatcher.Load().visitWorkers(func(w *cpuWorker, _ *spin.PinnedThread) { workers = append(workers, w) })
	return workers
}

func TestVolumesShareTheWorkerOfTheirCallersCPU(t *testing.T) {
	runtime.LockOSThread()
	volumes := []*testFileSystem{mountWithCPUWorkers(t), mountWithCPUWorkers(t)}
	cpu := listStartedWorkers()[0].cpu
	pinToCPU(cpu)
	worker := processDispatcher.Load().workers[cpu][0]
	for _, fs := range volumes {
		fs.lookUpUntil(t, "no request was answered on its caller's CPU", func() bool {
			cpus := fs.handlerCPUs.Load()
			return cpus.Count() == 1 && cpus.IsSet(cpu) && int(worker.ThreadID.Load()) == unix.Gettid() &&
				processDispatcher.Load().connections[worker.ConnectionIndex.Load()].Load() == fs.connection
		})
	}
}

func TestIdleProcessHasOnlySleepingThreads(t *testing.T) {
	fs := mountWithCPUWorkers(t)
	for range 100 {
		fs.lookUpFile(t)
	}
	readers := &fs.connection.readers
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.False(t, processDispatcher.Load().isSupervised.Load())
		assert.False(t, fs.connection.dispatch.isActive())
		assert.False(t, slices.ContainsFunc(listStartedWorkers(), func(w *cpuWorker) bool { return w.State.Load() != annotation.WorkerSleeping }))
		assert.Equal(t, readers.waitingCount.Load(), readers.totalCount.Load())
		assert.LessOrEqual(t, readers.waitingCount.Load(), int32(minReaderCount))
	}, waitTimeout, waitInterval)
	fs.lookUpFile(t)
}

func TestNoRequestIsMissedWhileDispatchStartsStopsAndPauses(t *testing.T) {
	fs := mountWithCPUWorkers(t)
	for round := range 200 {
		var callers sync.WaitGroup
		for range 1 + round%5 {
			callers.Go(func() {
				for range 1 + round%31 {
					fs.lookUpFile(t)
				}
			})
		}
		if round%10 == 1 {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			require.NoError(t, Pause(ctx, []*Connection{fs.connection}))
			cancel()
			fs.connection.Resume()
		}
		callers.Wait()
		if round%8 == 0 {
			time.Sleep(idleWindow + time.Duration(round%7-3)*superviseInterval/2)
		}
	}
}

// The kernel can skip the program. The request then wakes nobody, and the device is disarmed.
func TestRequestWithoutSignalIsServed(t *testing.T) {
	fs := mountWithCPUWorkers(t)
	for range 100 {
		for index := range annotation.ConnectionCount {
			processDispatcher.Load().waker.SetConnection(index, 0)
		}
		fs.lookUpFile(t)
	}
}

// A worker can block on receiveMu, until Resume, just before a reader passes it a request.
func TestPauseParksRequestInMailboxOfBlockedWorker(t *testing.T) {
	c := mountWithCPUWorkers(t).connection
	require.Eventually(t, func() bool { return !processDispatcher.Load().isSupervised.Load() }, waitTimeout, waitInterval)
	forget := &fuse.ForgetIn{InHeader: fuse.InHeader{Opcode: forgetOpcode, NodeId: RootID + 1}}
	message := unsafe.Slice((*byte)(unsafe.Pointer(forget)), unsafe.Sizeof(*forget))
	c.unansweredCount.Add(1)
	c.gate.close()
	listStartedWorkers()[0].mailbox.Store(&passedRequest{request{message: message}, c, time.Since(processStart)})

	require.NoError(t, stopReceiving(t.Context(), []*Connection{c}))
	defer c.Resume()
	require.Equal(t, [][]byte{message}, c.listParkedRequests())
}

func TestAdoptionOfIOUringMountNamesTheRemedy(t *testing.T) {
	_, _, err := Adopt(fuse.NewDefaultRawFileSystem(), Options{Mountpoint: "/mnt"}, &State{Capabilities: fuse.CAP_OVER_IO_URING}, -1)
	require.ErrorContains(t, err, "/mnt uses FUSE over io_uring, which this version does not have; unmount it and mount it again")
}

func TestConnectionWithoutFreeWorkersIsLeftToItsReaders(t *testing.T) {
	fs := mountWithCPUWorkers(t)
	pinToCPU(listStartedWorkers()[0].cpu)
	workers := processDispatcher.Load().workers[listStartedWorkers()[0].cpu]
	fs.lookUpUntil(t, "the dispatcher has kept the connection", func() bool {
		for _, w := range workers {
			w.State.CompareAndSwap(annotation.WorkerSleeping, annotation.WorkerBusy)
			w.State.CompareAndSwap(annotation.WorkerYielding, annotation.WorkerBusy)
			w.State.CompareAndSwap(annotation.WorkerReplying, annotation.WorkerBusy)
		}
		return fs.connection.dispatch.backoffDeadline.Load() != 0
	})
	t.Cleanup(func() {
		for _, w := range workers {
			w.State.CompareAndSwap(annotation.WorkerBusy, annotation.WorkerSleeping)
		}
	})
	fs.lookUpUntil(t, "the dispatcher has kept the connection", func() bool { return !fs.connection.dispatch.isActive() })
	fs.lookUpUntil(t, "the backoff has not ended", fs.connection.dispatch.isActive)
}
