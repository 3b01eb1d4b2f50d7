package fusedev

import (
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// queue is the kernel's request queue for one connection and CPU. A request goes
// to a free entry, or else waits in a backlog from which only a commit takes.
//
// The queue grows whenever handlers have all of its entries, so no handler
// starves it. A new entry takes nothing from the backlog, and so gets a kick:
// a request without content, whose commit does.
type queue struct {
	rings     *ringSet
	processor *processor

	sweepMu sync.Mutex // held during a sweep; taken before mu

	mu           sync.Mutex
	entries      []*entry
	handlerCount int // entries in the state receivedRequest
	workerCount  int
	collection   *collection // nil except during a pause
	// The current sweep waits for awaitedCount events: its last kick, and each awaited entry.
	awaitedCount int
	lastKick     uint64
	hadWorker    bool
	swept        chan struct{}
}

// addEntry runs on the dispatcher. The caller has added to rings.entryCount.
func (q *queue) addEntry() {
	e, err := newEntry(q, 0)
	if err != nil {
		q.rings.connection.options.Logger.Error("cannot add an io_uring entry", "cpu", q.processor.cpu, "error", err,
			"remedy", "if calls stall, set disable_io_uring and restart the mount")
		q.rings.entryCount.Done()
		return
	}
	q.mu.Lock()
	q.entries = append(q.entries, e)
	q.mu.Unlock()
	q.processor.submit(e, registerCommand)
	q.processor.ring.Submit()
	q.processor.pinThread() // again, in case the CPU was offline
	q.rings.sendKick(makeKickID())
}

func (q *queue) removeEntry(e *entry, cause unix.Errno) {
	if cause != unix.ENOTCONN && cause != unix.ECONNABORTED {
		q.rings.connection.options.Logger.Error("the kernel refused an io_uring entry", "cpu", q.processor.cpu, "error", cause,
			"remedy", "if calls stall, set disable_io_uring and restart the mount")
	}
	q.mu.Lock()
	q.entries = slices.DeleteFunc(q.entries, func(other *entry) bool { return other == e })
	q.endWaitLocked(&e.isAwaited)
	q.mu.Unlock()
	_ = unix.MunmapPtr(unsafe.Pointer(e.header), uintptr(len(e.memory))) // it is a whole mapping
	q.rings.entryCount.Done()
}

func (q *queue) setState(e *entry, state entryState) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if e.state == receivedRequest {
		q.handlerCount--
	}
	switch e.state = state; state {
	case receivedNothing:
		return
	case receivedKick:
		isLast := e.header.commitID == q.lastKick
		q.endWaitLocked(&isLast)
	case receivedRequest:
		if q.handlerCount++; q.handlerCount == len(q.entries) {
			q.rings.entryCount.Add(1)
			q.processor.post(q.addEntry)
		}
	}
	q.endWaitLocked(&e.isAwaited)
}

func (q *queue) endWaitLocked(isAwaited *bool) {
	if *isAwaited {
		*isAwaited = false
		if q.awaitedCount--; q.awaitedCount == 0 {
			swept := q.swept
			q.processor.post(func() { close(swept) })
		}
	}
}

func (q *queue) changeWorkerCount(change int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.workerCount, q.hadWorker = q.workerCount+change, true
}

// sweep kicks every entry, which takes it from its worker. When it returns, each
// request that was assigned to an entry at its start has been received, and each
// in the backlog has been assigned. Unless hadWorker, those have been received too.
func (q *queue) sweep() (hadWorker bool) {
	q.sweepMu.Lock()
	defer q.sweepMu.Unlock()
	swept, lastKick := make(chan struct{}), makeKickID()
	q.mu.Lock()
	q.swept, q.lastKick, q.awaitedCount, q.hadWorker = swept, lastKick, 1, q.workerCount > 0
	for _, e := range q.entries {
		if e.isAwaited = e.state == receivedNothing; e.isAwaited {
			q.awaitedCount++
		}
	}
	q.mu.Unlock()
	// A worker that is just about to submit its entry misses the kicks, so they are repeated.
	for delay := time.Millisecond; ; delay, lastKick = min(2*delay, time.Second), makeKickID() {
		id := lastKick
		q.processor.post(func() { q.kickEntries(id) })
		select {
		case <-swept:
			q.mu.Lock()
			defer q.mu.Unlock()
			return q.hadWorker
		case <-q.rings.connection.done:
			return false
		case <-time.After(delay):
		}
	}
}

// kickEntries runs on the dispatcher, which alone commits kicks. So each entry
// takes at most one meanwhile, and the last goes to the end of the backlog.
func (q *queue) kickEntries(lastKick uint64) {
	if !q.processor.pinThread() { // an offline CPU's queue gets no requests, nor these kicks
		q.mu.Lock()
		defer q.mu.Unlock()
		for _, e := range q.entries {
			q.endWaitLocked(&e.isAwaited)
		}
		isLast := lastKick == q.lastKick
		q.endWaitLocked(&isLast)
		return
	}
	q.mu.Lock()
	entryCount := len(q.entries)
	q.mu.Unlock()
	for range entryCount {
		q.rings.sendKick(makeKickID())
	}
	q.rings.sendKick(lastKick)
}
