package fusedev

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/sys/uring"
)

const (
	// maxWorkerCount bounds the threads of one CPU. Further handlers are goroutines.
	maxWorkerCount = 8
	// workerTimeout is how long a worker keeps an entry, or its thread, without a request.
	workerTimeout = 2 * time.Second
)

// processor serves one CPU's queues of all connections, with threads on that CPU.
//
// The kernel delivers a request to the thread that last submitted the entry. The
// dispatcher owns the idle entries, and never blocks. It passes each request to
// a worker, which submits the reply itself and so gets that entry's next request
// without a handoff. A worker owns one entry, so its handler delays no other.
type processor struct {
	cpu     int
	eventFD int         // wakes the dispatcher for tasks
	work    chan *entry // unbuffered; workers without an entry receive from it
	workers chan struct{}

	mu    sync.Mutex
	tasks []func()

	// Only the dispatcher uses these.
	ring       *uring.Ring
	entries    map[uint64]*entry // those submitted to ring, by user data
	eventValue uint64
}

// startProcessors starts the dispatchers, which run as long as the process.
var startProcessors = sync.OnceValues(func() ([]*processor, error) {
	var allowed unix.CPUSet
	possibleCount, possibleErr := countCPUs("possible")
	onlineCount, onlineErr := countCPUs("online")
	if err := errors.Join(possibleErr, onlineErr, unix.SchedGetaffinity(0, &allowed)); err != nil {
		return nil, err
	}
	if allowed.Count() < onlineCount { // a queue can be kicked only from its own CPU
		return nil, fmt.Errorf("the process may use only %d of %d CPUs", allowed.Count(), onlineCount)
	}
	processors := make([]*processor, possibleCount)
	for cpu := range processors {
		p := &processor{cpu: cpu, work: make(chan *entry), workers: make(chan struct{}, maxWorkerCount), entries: map[uint64]*entry{}}
		started := make(chan error)
		go p.runDispatcher(started)
		if err := <-started; err != nil {
			return nil, err
		}
		processors[cpu] = p
	}
	return processors, nil
})

// countCPUs reads a list such as "0-3,8".
func countCPUs(name string) (count int, err error) {
	list, err := os.ReadFile("/sys/devices/system/cpu/" + name)
	for interval := range strings.SplitSeq(string(list), ",") {
		var first, last int
		_, _ = fmt.Sscanf(interval, "%d-%d", &first, &last) // a single CPU leaves last zero
		count += max(last-first, 0) + 1
	}
	return count, err
}

// pinThread moves the calling thread to the CPU, and returns false if that is offline.
func (p *processor) pinThread() bool {
	return pinThread(p.cpu)
}

// post makes the dispatcher call task, after it has taken all completions so far.
func (p *processor) post(task func()) {
	p.mu.Lock()
	p.tasks = append(p.tasks, task)
	isFirst := len(p.tasks) == 1
	p.mu.Unlock()
	if isFirst {
		signalEvent(p.eventFD)
	}
}

func (p *processor) runDispatcher(started chan<- error) {
	runtime.LockOSThread() // the thread ends with the goroutine
	p.pinThread()
	var ringErr, eventErr error
	p.ring, ringErr = uring.New(512)
	p.eventFD, eventErr = unix.Eventfd(0, unix.EFD_CLOEXEC)
	err := errors.Join(ringErr, eventErr)
	if started <- err; err != nil {
		return
	}
	readEvent := &uring.Submission{Opcode: uring.OpRead, FD: int32(p.eventFD), Address: uintptr(unsafe.Pointer(&p.eventValue)), Length: 8}
	for p.ring.Enqueue(readEvent); ; p.ring.Wait(0) {
		var tasks []func()
		for completion, ok := p.ring.TakeCompletion(); ok; completion, ok = p.ring.TakeCompletion() {
			if e := p.entries[completion.UserData]; e != nil {
				delete(p.entries, completion.UserData)
				p.dispatch(e, completion.Result)
				continue
			}
			p.ring.Enqueue(readEvent)
			p.mu.Lock()
			tasks, p.tasks = append(tasks, p.tasks...), nil
			p.mu.Unlock()
		}
		for _, task := range tasks {
			task()
		}
	}
}

func (p *processor) submit(e *entry, command uint32) {
	if e.queue.withhold(e, command) {
		return
	}
	submission := e.prepareCommand(command)
	p.entries[submission.UserData] = e
	p.ring.Enqueue(&submission)
}

// commitLater makes the dispatcher submit e's reply, and own e from then on.
func (p *processor) commitLater(e *entry) {
	p.post(func() { p.submit(e, commitCommand) })
}

func (p *processor) dispatch(e *entry, result int32) {
	switch e.receive(result) {
	case receivedNothing:
	case receivedKick:
		p.submit(e, commitCommand)
	case receivedRequest:
		select {
		case p.work <- e:
			return
		default:
		}
		select {
		case p.workers <- struct{}{}:
			go p.runWorker(e)
		default:
			go p.handleWithoutWorker(e)
		}
	}
}

func (p *processor) handleWithoutWorker(e *entry) {
	e.handleRequest()
	p.commitLater(e)
}

func (p *processor) runWorker(e *entry) {
	defer func() { <-p.workers }()
	runtime.LockOSThread() // the thread ends with the goroutine
	p.pinThread()
	ring, err := uring.New(1)
	if err != nil { // out of descriptors or memory
		p.handleWithoutWorker(e)
		return
	}
	defer ring.Close()
	thread := spin.NewIdleThread(ring.GetDescriptor())
	defer thread.Close()
	for {
		p.serveEntry(ring, thread, e)
		select {
		case e = <-p.work:
		case <-time.After(workerTimeout):
			return
		}
	}
}

// serveEntry handles e's requests until it receives a kick. Closing the ring
// instead would fail a request that the kernel assigns to e at that moment.
func (p *processor) serveEntry(ring *uring.Ring, thread *spin.IdleThread, e *entry) {
	q := e.queue
	q.changeWorkerCount(1)
	defer q.changeWorkerCount(-1)
	for {
		wakesCaller := isAwaited(e.getInHeader())
		e.handleRequest()
		submission := e.prepareCommand(commitCommand)
		ring.Enqueue(&submission)
		if wakesCaller && spin.HasSpareCPUs() && spin.CanUseIdlePolicy() {
			ring.SubmitAndPoll(thread, followTimeout)
		}
		completion, ok := ring.TakeCompletion()
		for start := time.Now(); !ok; completion, ok = ring.TakeCompletion() {
			if time.Since(start) >= workerTimeout {
				start = time.Now()
				go q.sweep()
			}
			ring.Wait(workerTimeout)
		}
		switch e.receive(completion.Result) {
		case receivedRequest:
		case receivedKick:
			p.commitLater(e)
			return
		case receivedNothing:
			return
		}
	}
}
