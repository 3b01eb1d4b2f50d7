package fusedev

import (
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	// A connection is busy from minBusyCount requests within busyWindow, until a whole idleWindow has had fewer.
	minBusyCount, busyWindow, idleWindow = 32, 20 * time.Millisecond, 100 * time.Millisecond
	// The device wakes a reader more cheaply than a signal does. So a connection is left to its readers for readerBackoff
	// once they have served three quarters of sampleCount requests: its callers are on other CPUs, or the workers are blocked.
	sampleCount, readerBackoff = 1024, time.Second
	// superviseInterval, doubled, bounds the wait of a request that has woken nobody, or whose worker cannot run.
	superviseInterval = time.Millisecond
	// detachDelay after the last busy connection, the program is detached. Each process's costs every request of the host 0.3 µs or more.
	detachDelay = 10 * time.Second
	// overdueTime is how long a request may stay in a mailbox.
	overdueTime = 200 * time.Microsecond
)

// dispatcher serves the requests of the process's busy connections on their callers' CPUs. An upcall then
// costs two context switches and no interrupt. See journal/cpu-workers.md.
//
// The device of such a connection is disarmed, and an annotation.Waker assigns each request to a cpuWorker, or else wakes a reader.
//
// Invariant: any thread can serve any request, and supervise finds those that are left.
type dispatcher struct {
	waker       *annotation.Waker
	workers     [][annotation.WorkersPerCPU]*cpuWorker // by CPU; nil for one that the process may not use
	connections [annotation.ConnectionCount]atomic.Pointer[Connection]

	// mu guards the changes of connections and of isSupervised, and the attachment of waker.
	mu          sync.Mutex
	detachTimer *time.Timer
	// isSupervised holds while there is a connection, or a worker with the idle policy.
	isSupervised atomic.Bool
}

// dispatchState is a connection's part of the dispatcher.
type dispatchState struct {
	readerRing atomic.Pointer[annotation.WakeupRing] // nil unless the dispatcher has the connection
	// The readers count their requests from windowStart on, or from startSample while the dispatcher has the connection.
	// Concurrent updates may lose a count.
	windowStart, windowCount atomic.Int64
	backoffDeadline          atomic.Int64 // see readerBackoff

	// Only addConnection and the supervisor use these.
	observedCount, busyCount, sampleStartCount uint64 // Connection.receivedCount at its last check, at busyTime, and at the reset of windowCount
	busyTime                                   time.Duration
}

var (
	processDispatcher atomic.Pointer[dispatcher] // nil until createDispatcher has succeeded
	createOnce        sync.Once
)

func (s *dispatchState) isActive() bool { return s.readerRing.Load() != nil }

func (s *dispatchState) clearSignals() {
	if ring := s.readerRing.Load(); ring != nil {
		ring.Clear()
	}
}

// countRequest reports whether the connection has just become busy.
func (s *dispatchState) countRequest(now time.Duration) bool {
	if now-time.Duration(s.windowStart.Load()) > busyWindow {
		s.windowStart.Store(int64(now))
		s.windowCount.Store(0)
	}
	return s.windowCount.Add(1) == minBusyCount
}

func (s *dispatchState) startSample(receivedCount uint64) {
	s.sampleStartCount = receivedCount
	s.windowCount.Store(0)
}

// checkReaderShare reports whether a sample has ended in which readers have served most requests.
func (s *dispatchState) checkReaderShare(receivedCount uint64) (isExcessive bool) {
	if totalCount := int64(receivedCount - s.sampleStartCount); totalCount >= sampleCount {
		isExcessive = s.windowCount.Load() > totalCount*3/4
		s.startSample(receivedCount)
	}
	return isExcessive
}

// createDispatcher takes about 50 ms, during which readers serve every request.
func createDispatcher(logger *slog.Logger) {
	waker, err := annotation.NewWaker(spin.UsableCPUs)
	if err == nil {
		err = waker.Attach() // to report a refusal
	}
	if err != nil {
		logger.Info("requests are not served on their callers' CPUs", "error", err, "remedy", annotation.Remedy)
		return
	}
	d := &dispatcher{waker: waker}
	d.detachTimer = time.AfterFunc(0, d.detachIfUnused)
	for cpu, remainingCount := 0, spin.UsableCPUs.Count(); remainingCount > 0; cpu++ {
		var workers [annotation.WorkersPerCPU]*cpuWorker
		if spin.UsableCPUs.IsSet(cpu) {
			remainingCount--
			for index := range workers {
				shared, ring := waker.GetWorker(cpu, index)
				workers[index] = &cpuWorker{Worker: shared, ring: ring, dispatcher: d, cpu: cpu}
			}
		}
		d.workers = append(d.workers, workers)
	}
	processDispatcher.Store(d)
}

// getWorkers returns those of the CPU on which a thread has made its latest request.
func (d *dispatcher) getWorkers(threadID uint32) []*cpuWorker {
	if cpu := d.waker.GetCallerCPU(threadID); cpu < len(d.workers) && d.workers[cpu][0] != nil {
		return d.workers[cpu][:]
	}
	return nil
}

// visitWorkers calls visit for each worker that has a thread.
func (d *dispatcher) visitWorkers(visit func(*cpuWorker, *spin.PinnedThread)) {
	for cpu := range d.workers {
		for _, w := range d.workers[cpu] {
			if w == nil {
				break
			} else if thread := w.thread.Load(); thread != nil {
				visit(w, thread)
			}
		}
	}
}

// prepareCPUWorker follows a reader's reply to a thread, so that a later request of that thread finds a worker.
func (c *Connection) prepareCPUWorker(threadID uint32) {
	switch d := processDispatcher.Load(); {
	case d == nil, c.options.GetDeviceNumber == nil:
	case c.dispatch.isActive():
		c.dispatch.windowCount.Add(1)
		if threadID != 0 {
			startWorkerUnlessFree(d.getWorkers(threadID))
		}
	case c.dispatch.countRequest(time.Since(processStart)) && !monotime.IsBefore(c.dispatch.backoffDeadline.Load()):
		d.addConnection(c)
	}
}

// addConnection is called by one of c's readers. It leaves c to them if the dispatcher has no room.
func (d *dispatcher) addConnection(c *Connection) {
	d.mu.Lock()
	defer d.mu.Unlock()
	index, device := 0, c.options.GetDeviceNumber()
	for index < len(d.connections) && d.connections[index].Load() != nil {
		index++
	}
	if index == len(d.connections) || device == 0 || c.dispatch.isActive() || d.waker.Attach() != nil {
		return
	}
	ring := d.waker.GetReaderRing(index)
	ring.Clear()
	if unix.EpollCtl(c.readers.epollFD, unix.EPOLL_CTL_ADD, ring.Descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}) != nil {
		return
	}
	c.readers.users.Add(1)
	c.dispatch.busyCount, c.dispatch.busyTime = c.receivedCount.Load(), time.Since(processStart)
	c.dispatch.startSample(c.dispatch.busyCount)
	c.dispatch.readerRing.Store(ring)
	d.connections[index].Store(c)
	d.waker.SetConnection(index, device)
	c.disarmDevice()
	if wasSupervised := d.isSupervised.Swap(true); !wasSupervised {
		go d.supervise()
	}
}

// removeConnection lets the device wake c's readers again.
func (d *dispatcher) removeConnection(index int, c *Connection) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waker.SetConnection(index, 0)
	d.connections[index].Store(nil)
	_ = unix.EpollCtl(c.readers.epollFD, unix.EPOLL_CTL_DEL, c.dispatch.readerRing.Swap(nil).Descriptor, nil) // it has been added
	c.armDevice()
	c.readers.users.Done()
}

// supervise sleeps in a system call, since each expiry of a Go timer wakes several threads.
func (d *dispatcher) supervise() {
	var threads []*spin.PinnedThread
	for isNeeded := true; isNeeded; {
		spin.SleepAndRestorePolicies(superviseInterval, threads)
		hasConnection := false
		for index := range d.connections {
			if c := d.connections[index].Load(); c != nil {
				d.checkConnection(index, c)
				hasConnection = true
			}
		}
		d.handleOverdueRequests()
		threads = threads[:0]
		d.visitWorkers(func(_ *cpuWorker, thread *spin.PinnedThread) {
			thread.RescueIfStalled()
			threads = append(threads, thread)
		})
		isNeeded = hasConnection || !d.tryEndSupervision()
	}
}

// checkConnection wakes a reader for a request that has stayed queued. While others arrive, their workers read it first.
func (d *dispatcher) checkConnection(index int, c *Connection) {
	s, now, count := &c.dispatch, time.Since(processStart), c.receivedCount.Load()
	hasProgress := count != s.observedCount
	s.observedCount = count
	switch {
	case s.checkReaderShare(count):
		s.backoffDeadline.Store(monotime.NewDeadline(readerBackoff))
		d.removeConnection(index, c)
	case count-s.busyCount >= minBusyCount:
		s.busyCount, s.busyTime = count, now
	case now-s.busyTime > idleWindow:
		d.removeConnection(index, c)
	case !hasProgress:
		c.wakeReaderIfReadable()
	}
}

// tryEndSupervision fails if there is a connection, or if a worker may have the idle policy.
func (d *dispatcher) tryEndSupervision() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.isSupervised.Store(false) // first: a worker reads it after it has announced the idle policy
	isNeeded := false
	for index := range d.connections {
		isNeeded = isNeeded || d.connections[index].Load() != nil
	}
	d.visitWorkers(func(w *cpuWorker, thread *spin.PinnedThread) {
		isNeeded = isNeeded || thread.MayBeIdle() || w.mailbox.Load() != nil
	})
	if d.isSupervised.Store(isNeeded); !isNeeded {
		d.detachTimer.Reset(detachDelay)
	}
	return !isNeeded
}

func (d *dispatcher) detachIfUnused() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.isSupervised.Load() {
		d.waker.Detach()
	}
}

// handleOverdueRequests empties the mailboxes of the workers that have not resumed.
func (d *dispatcher) handleOverdueRequests() {
	d.visitWorkers(func(w *cpuWorker, _ *spin.PinnedThread) {
		if passed := w.mailbox.Load(); passed != nil && time.Since(processStart)-passed.time > overdueTime && w.mailbox.CompareAndSwap(passed, nil) {
			go passed.connection.handleWithoutBuffer(passed.request)
		}
	})
}
