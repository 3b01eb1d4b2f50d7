package fusedev

import (
	"bytes"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/sys/blocking"
	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	// assignmentTimeout is how long a cpuWorker waits for a request that another thread may have read.
	assignmentTimeout = 100 * time.Microsecond
	// mailboxTime is how long it watches only its mailbox after an empty read, which takes the lock of the kernel's queue.
	mailboxTime = 15 * time.Microsecond
	// maxPassedSize bounds the copy for a mailbox.
	maxPassedSize = 16 << 10
)

// cpuWorker is a thread on one CPU, which serves the requests that are assigned to it: it reads one, calls the
// server and replies. It starts when a request has found no free worker there, and lasts as long as the process.
//
// The kernel has one queue for each connection, so whoever reads a request passes it to the worker that has its assignment.
type cpuWorker struct {
	*annotation.Worker
	ring       *annotation.WakeupRing
	dispatcher *dispatcher
	cpu        int

	isStarted atomic.Bool
	thread    atomic.Pointer[spin.PinnedThread] // nil until it has started
	// mailbox is filled only while the worker is annotation.WorkerAssigned, and emptied after each end of that state.
	mailbox atomic.Pointer[passedRequest]
}

// passedRequest owns its message.
type passedRequest struct {
	request
	connection *Connection
	time       time.Duration // since processStart
}

// startWorkerUnlessFree starts a further one of a CPU's workers if each has a request.
func startWorkerUnlessFree(workers []*cpuWorker) {
	for _, w := range workers {
		switch {
		case w.isStarted.CompareAndSwap(false, true):
			go w.run()
			return
		case w.thread.Load() == nil, w.State.Load() == annotation.WorkerSleeping, w.State.Load() == annotation.WorkerReplying:
			return
		}
	}
}

// passRequest reports whether the worker that has the assignment of next has taken it.
func (c *Connection) passRequest(next request) bool {
	header := next.getHeader()
	if !c.dispatch.isActive() || header.Pid == 0 || isUnsignaled(header) || len(next.message) > maxPassedSize {
		return false
	}
	for _, w := range processDispatcher.Load().getWorkers(header.Pid) {
		if w.State.Load() != annotation.WorkerAssigned || w.ThreadID.Load() != header.Pid {
			continue
		}
		next.message = bytes.Clone(next.message)
		passed := &passedRequest{next, c, time.Since(processStart)}
		return w.mailbox.CompareAndSwap(nil, passed) && (w.State.Load() == annotation.WorkerAssigned || !w.mailbox.CompareAndSwap(passed, nil))
	}
	return false
}

func (w *cpuWorker) run() {
	// After either error, readers serve the callers on this CPU.
	thread, err := spin.PinThread(w.cpu, &w.dispatcher.isSupervised)
	if err != nil {
		return
	}
	input, err := mapBuffer()
	if err != nil {
		return
	}
	w.thread.Store(thread)
	var c *Connection
	reply := func(message []byte) error {
		if w.IsCPUShared.Load() != 0 { // the caller may preempt this thread, and then needs no signal for its next request
			w.State.Store(annotation.WorkerReplying)
		}
		return c.useDevice(func(descriptor int) error {
			return thread.WriteAndYield(descriptor, message, &w.State, annotation.WorkerYielding)
		})
	}
	for {
		w.waitForAssignment()
		var next request
		if c, next = w.takeAssignedRequest(input); c != nil {
			thread.SetShared(w.IsCPUShared.Load() != 0)
			c.handleRequestWith(next, input[:], reply)
		}
	}
}

func (w *cpuWorker) waitForAssignment() {
	for state := w.State.Load(); state != annotation.WorkerAssigned; state = w.State.Load() {
		spin.RestorePolicy()
		w.ring.Clear()
		if w.State.CompareAndSwap(state, annotation.WorkerSleeping) {
			blocking.Poll(unix.PollFd{Fd: int32(w.ring.Descriptor), Events: unix.POLLIN}, -1)
		}
	}
}

// takeAssignedRequest ends the state annotation.WorkerAssigned. It returns a nil connection if another thread serves the request.
func (w *cpuWorker) takeAssignedRequest(input *buffer) (*Connection, request) {
	c, next := w.receiveAssignedRequest(input)
	w.State.Store(annotation.WorkerBusy)
	switch passed := w.mailbox.Swap(nil); {
	case passed == nil:
	case c == nil:
		return passed.connection, passed.request
	default:
		go passed.connection.handleWithoutBuffer(passed.request)
	}
	return c, next
}

// receiveAssignedRequest returns a nil connection once the mailbox has a request, or after assignmentTimeout.
// It leaves any error of the device to the readers.
func (w *cpuWorker) receiveAssignedRequest(input *buffer) (*Connection, request) {
	var firstFailure time.Duration
	for w.mailbox.Load() == nil {
		c := w.dispatcher.connections[w.ConnectionIndex.Load()].Load()
		if c == nil {
			break
		}
		next, err := c.receive(input)
		switch {
		case err != nil:
			now := time.Since(processStart)
			if firstFailure == 0 {
				firstFailure = now
			} else if now-firstFailure > assignmentTimeout {
				return nil, request{}
			}
			for w.mailbox.Load() == nil && time.Since(processStart)-now < mailboxTime {
				spin.Yield() // the caller may not have queued it yet, or its reader may need this CPU
			}
		case isUnsignaled(next.getHeader()):
			c.handleRequest(next, input) // if it waits for the assigned request, the supervisor finds that
		case next.getHeader().Pid == w.ThreadID.Load():
			return c, next
		case c.passRequest(next):
		case len(next.message) > maxPassedSize: // its own worker finds the assigned one
			return c, next
		default:
			next.message = bytes.Clone(next.message)
			go c.handleWithoutBuffer(next)
		}
	}
	return nil, request{}
}

// isUnsignaled reports whether annotation.Waker wakes no thread for the request. No caller waits for such a request.
func isUnsignaled(header *fuse.InHeader) bool {
	switch header.Opcode {
	case releaseOpcode, releaseDirectoryOpcode, forgetOpcode, batchForgetOpcode, interruptOpcode:
		return true
	}
	return false
}
