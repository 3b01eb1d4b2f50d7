package fusedev

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
)

// mountWithCPUWorkers returns once a cpuWorker has started.
func mountWithCPUWorkers(t *testing.T, hasSpareCPUs func() bool) *testFileSystem {
	var device atomic.Uint64
	fs := mountTestFileSystem(t, false, func(c *Connection) {
		c.options.UseCPUWorkers, c.options.GetDeviceNumber, c.hasSpareCPUs = true, device.Load, hasSpareCPUs
	})
	var root unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, fs.path, unix.AT_STATX_DONT_SYNC, 0, &root))
	device.Store(unix.Mkdev(root.Dev_major, root.Dev_minor))
	for start := time.Now(); fs.countCPUWorkers() == 0; fs.lookUpFile(t) {
		require.Less(t, time.Since(start), waitTimeout, "no worker; it needs Linux 6.12, two CPUs, CAP_SYS_NICE and the default scheduling policy")
	}
	return fs
}

func (fs *testFileSystem) lookUpFile(t *testing.T) {
	_, err := unix.Readlink(fs.path+"/file", make([]byte, 1))
	assert.ErrorIs(t, err, unix.EINVAL)
}

func (fs *testFileSystem) countCPUWorkers() (count int) {
	if d := fs.connection.dispatcher.Load(); d != nil {
		for cpu := range d.workers {
			if d.workers[cpu].isStarted.Load() {
				count++
			}
		}
	}
	return count
}

func TestCPUWorkerServesItsCallerAndEndsWhenIdle(t *testing.T) {
	fs := mountWithCPUWorkers(t, func() bool { return true })
	d := fs.connection.dispatcher.Load()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	// The caller resumes before the worker's reply has returned.
	for start := time.Now(); d.waker.GetWorkerState(d.waker.GetCallerCPU(uint32(unix.Gettid()))).Load() != annotation.WorkerReplying; fs.lookUpFile(t) {
		require.Less(t, time.Since(start), waitTimeout, "no request was answered on its caller's CPU")
	}
	require.Eventually(t, func() bool { return fs.countCPUWorkers() == 0 && !d.isEnabled.Load() }, waitTimeout, waitInterval)
	fs.lookUpFile(t)
}

func TestNoRequestIsMissedWhileCPUWorkersStartStopAndPause(t *testing.T) {
	var isBusy atomic.Bool
	fs := mountWithCPUWorkers(t, func() bool { return !isBusy.Load() })
	for round := range 300 {
		var callers sync.WaitGroup
		for range 1 + round%5 {
			callers.Go(func() {
				for range 1 + round%31 {
					fs.lookUpFile(t)
				}
			})
		}
		isBusy.Store(round%3 == 0)
		if round%10 == 1 {
			ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
			require.NoError(t, Pause(ctx, []*Connection{fs.connection}))
			cancel()
			fs.connection.Resume()
		}
		callers.Wait()
		time.Sleep(time.Duration(round%4) * pollInterval / 2)
	}
}

// The kernel can skip the program. The request then wakes nobody, and the device is disarmed.
func TestRequestWithoutSignalIsServed(t *testing.T) {
	fs := mountWithCPUWorkers(t, func() bool { return true })
	for range 100 {
		fs.connection.dispatcher.Load().waker.SetEnabled(false)
		fs.lookUpFile(t)
	}
}
