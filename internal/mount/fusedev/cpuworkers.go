package fusedev

import (
	"bytes"
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/sys/blocking"
	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	// pollInterval bounds the wait of a request that has woken nobody, or whose worker cannot run.
	pollInterval = time.Millisecond
	// cpuWorkerTimeout without a request ends a cpuWorker, and dispatchTimeout arms the device again.
	cpuWorkerTimeout, dispatchTimeout = time.Second, 20 * time.Millisecond
	// assignmentTimeout is how long a cpuWorker waits for a request that another worker may have read.
	assignmentTimeout = 20 * time.Microsecond
)

// cpuDispatcher serves each request on its caller's CPU, while CPUs are spare. An upcall then costs two
// context switches and no interrupt between CPUs. See journal/cpu-workers.md.
//
// While it is enabled the device is disarmed, and an annotation.Waker wakes the pinned worker of the caller's CPU, or else a
// reader. That worker replies as a spin.IdleThread, so the caller resumes on the same CPU. The kernel has one
// queue, so whoever reads a request passes it to the worker that is assigned to it.
//
// Invariant: any worker can serve any request, and pollRequests finds those that are left.
type cpuDispatcher struct {
	waker     *annotation.Waker
	workers   []cpuWorker // by CPU
	isEnabled atomic.Bool // pollRequests runs
}

type cpuWorker struct {
	isStarted atomic.Bool
	// mailbox is filled only while the worker is annotation.WorkerAssigned, and emptied after each end of that state.
	mailbox atomic.Pointer[passedRequest]
	_       cpu.CacheLinePad
}

// cpuWorkerTokens bounds the cpuWorkers of all connections, since each has a thread and a buffer.
var cpuWorkerTokens = semaphore.NewWeighted(2 * int64(runtime.NumCPU()))

// reserveThread reports whether the caller must start the worker.
func (w *cpuWorker) reserveThread() bool {
	if w.isStarted.Load() || !cpuWorkerTokens.TryAcquire(1) {
		return false
	}
	wasStarted := w.isStarted.Swap(true)
	if wasStarted {
		cpuWorkerTokens.Release(1)
	}
	return !wasStarted
}

func (w *cpuWorker) releaseThread() {
	w.isStarted.Store(false)
	cpuWorkerTokens.Release(1)
}

// createDispatcher takes about 0.2 s of CPU time, so it waits for the first frequent calls.
func (c *Connection) createDispatcher() {
	waker, err := annotation.NewWaker(c.options.GetDeviceNumber(), spin.UsableCPUs)
	if err != nil {
		c.options.Logger.Info("requests are not served on their callers' CPUs", "error", err)
		return
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}
	if err := unix.EpollCtl(c.readers.epollFD, unix.EPOLL_CTL_ADD, waker.ReaderRing.Descriptor, &event); err != nil {
		c.options.Logger.Info("requests are not served on their callers' CPUs", "error", os.NewSyscallError("epoll_ctl", err))
		waker.Close()
		return
	}
	c.dispatcher.Store(&cpuDispatcher{waker: waker, workers: make([]cpuWorker, len(waker.WorkerRings))})
}

// getEnabledDispatcher returns nil while the device wakes the readers.
func (c *Connection) getEnabledDispatcher() *cpuDispatcher {
	if d := c.dispatcher.Load(); d != nil && d.isEnabled.Load() {
		return d
	}
	return nil
}

// startCPUWorker follows a reader's reply to a thread, so that its next request finds a worker.
func (c *Connection) startCPUWorker(threadID uint32) {
	d := c.dispatcher.Load()
	switch {
	case !c.hasSpareCPUs() || !spin.CanUseIdlePolicy() || c.options.GetDeviceNumber() == 0:
	case d == nil:
		c.createOnce.Do(func() { c.readers.workers.Go(c.createDispatcher) })
	case !d.isEnabled.Swap(true):
		d.waker.SetEnabled(true)
		c.readers.workers.Go(func() { c.pollRequests(d) })
	default:
		if cpu := d.waker.GetCallerCPU(threadID); spin.UsableCPUs.IsSet(cpu) && d.workers[cpu].reserveThread() {
			c.readers.workers.Go(func() { c.runCPUWorker(d, cpu) })
		}
	}
}

// pollRequests disables d once requests stop or the CPUs are needed.
func (c *Connection) pollRequests(d *cpuDispatcher) {
	receivedCount, lastActivity := c.receivedCount.Load(), time.Now()
	for c.hasSpareCPUs() && time.Since(lastActivity) < dispatchTimeout {
		c.disarmDevice()
		time.Sleep(pollInterval)
		c.handleOverdueRequests()
		c.wakeReaderIfReadable()
		if count := c.receivedCount.Load(); count != receivedCount {
			receivedCount, lastActivity = count, time.Now()
		}
	}
	d.waker.SetEnabled(false)
	d.isEnabled.Store(false)
	c.armDevice()
	c.handleOverdueRequests()
}

func (c *Connection) wakeReaderIfReadable() {
	_ = c.useDevice(func(descriptor int) error { // after close, the readers have ended
		if count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0); count > 0 {
			signalEvent(c.readers.wakeFD)
		}
		return nil
	})
}

// handleOverdueRequests empties the mailboxes of the workers that have not resumed.
func (c *Connection) handleOverdueRequests() {
	d := c.dispatcher.Load()
	if d == nil {
		return
	}
	for cpu := range d.workers {
		mailbox := &d.workers[cpu].mailbox
		if passed := mailbox.Load(); passed != nil && time.Since(processStart)-passed.time > overdueTime && mailbox.CompareAndSwap(passed, nil) {
			go c.handleWithoutBuffer(passed.request)
		}
	}
}

// passRequest reports whether the worker of the caller's CPU, unless that is readerCPU, has taken next. d may be nil.
func (d *cpuDispatcher) passRequest(next request, readerCPU int) bool {
	if d == nil || !isAwaited(next.getHeader()) || len(next.message) > maxPassedSize {
		return false
	}
	cpu := d.waker.GetCallerCPU(next.getHeader().Pid)
	state := d.waker.GetWorkerState(cpu)
	if cpu == readerCPU || state.Load() != annotation.WorkerAssigned {
		return false
	}
	next.message = bytes.Clone(next.message)
	mailbox, passed := &d.workers[cpu].mailbox, &passedRequest{next, time.Since(processStart)}
	return mailbox.CompareAndSwap(nil, passed) && (state.Load() == annotation.WorkerAssigned || !mailbox.CompareAndSwap(passed, nil))
}

func (c *Connection) runCPUWorker(d *cpuDispatcher, cpu int) {
	defer d.workers[cpu].releaseThread()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if !pinThread(cpu) {
		return
	}
	defer unix.SchedSetaffinity(0, spin.UsableCPUs) //nolint:errcheck // the kernel widens a mask that has no online CPU
	thread, input := spin.NewIdleThread(-1), bufferPool.Get().(*buffer)
	defer thread.Close()
	defer bufferPool.Put(input)
	state, ring := d.waker.GetWorkerState(cpu), d.waker.WorkerRings[cpu]
	reply := func(message []byte) error {
		state.Store(annotation.WorkerReplying)
		return c.useDevice(func(descriptor int) error {
			return thread.Call(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(message))), uintptr(len(message)))
		})
	}
	for {
		ring.Clear()
		if current := state.Load(); current != annotation.WorkerAssigned && state.CompareAndSwap(current, annotation.WorkerSleeping) {
			start := time.Now()
			for state.Load() == annotation.WorkerSleeping && time.Since(start) < cpuWorkerTimeout {
				blocking.Poll(unix.PollFd{Fd: int32(ring.Descriptor), Events: unix.POLLIN}, cpuWorkerTimeout)
				ring.Clear()
			}
			if state.CompareAndSwap(annotation.WorkerSleeping, annotation.WorkerBusy) {
				return
			}
		}
		c.serveAssignedRequest(d, cpu, input, reply)
	}
}

// serveAssignedRequest ends the state annotation.WorkerAssigned. It leaves any error of the device to the readers.
func (c *Connection) serveAssignedRequest(d *cpuDispatcher, cpu int, input *buffer, reply func([]byte) error) {
	mailbox, state := &d.workers[cpu].mailbox, d.waker.GetWorkerState(cpu)
	var next request
	hasRequest := false
	for start := time.Now(); !hasRequest && mailbox.Load() == nil && time.Since(start) < assignmentTimeout; {
		var err error
		switch next, err = c.receive(input); {
		case err != nil:
			spin.Yield() // the caller may not have queued it yet
		case !isAwaited(next.getHeader()): // if it waits for the assigned request, pollRequests finds that
			c.handleRequest(next, input)
			start = time.Now()
		default:
			hasRequest = !d.passRequest(next, cpu)
		}
	}
	state.Store(annotation.WorkerBusy)
	switch passed := mailbox.Swap(nil); {
	case passed != nil && hasRequest:
		go c.handleWithoutBuffer(passed.request)
	case passed != nil:
		next, hasRequest = passed.request, true
	case hasRequest && d.waker.GetCallerCPU(next.getHeader().Pid) != cpu: // the assigned request may still be queued
		c.wakeReaderIfReadable()
	}
	if hasRequest {
		c.handleRequestWith(next, input[:], reply)
	}
}
