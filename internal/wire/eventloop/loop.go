// Package eventloop spreads sockets over one epoll loop for each core. It knows
// no protocol: a Processor handles each batch of sockets that have input.
//
// A loop is a role, which one goroutine at a time has. Waking a thread takes as long as a
// whole call, so that goroutine may vacate the loop to run a blocking job itself. The kernel then wakes
// a successor if, and only if, an event arrives before the job ends. See journal/event-loops.md.
package eventloop

import (
	"cmp"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

// SpinTimeout is how long a loop polls for expected input before it sleeps.
// Through a mount, a serial client leaves 300 to 400 µs between its requests.
const SpinTimeout = time.Millisecond

// Job is work that may block.
type Job interface{ Run() }

// Processor is the state of one loop. Its methods never overlap, and may run on any goroutine.
type Processor interface {
	// ProcessBatch handles a result of poller.Poll. It must not wait for a disk, a peer, or a lock
	// whose holder may wait for those. job, unless it is nil, runs outside the loop, at once.
	// With expectsInput the loop polls for up to SpinTimeout, if a CPU is free for that.
	ProcessBatch(poller *Poller, sockets []*Socket) (job Job, expectsInput bool)
	Close()
}

type loop struct {
	poller    *Poller
	processor Processor
	isStopped atomic.Bool
	done      chan struct{}

	// isVacant is true while no goroutine has the loop. Whoever clears it has the loop.
	isVacant atomic.Bool
	// standbyFile is an epoll instance in Go's poller. It watches the loop's, for one event, from each vacation on.
	standbyFile    *os.File
	standby        syscall.RawConn
	arm, disarm    func(uintptr)
	expectsInput   bool
	batch          []*Socket   // from isBatchReady
	checkForEvents func() bool // isBatchReady, allocated once
}

func startLoop(newProcessor func() Processor) (*loop, error) {
	poller, err := NewPoller()
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(descriptor, true), // makes os.NewFile use Go's poller
			unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, poller.descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	l := &loop{poller: poller, done: make(chan struct{}), standbyFile: os.NewFile(uintptr(descriptor), "epoll")}
	if err == nil {
		err = l.standbyFile.SetDeadline(time.Time{}) // fails unless Go's poller has the file
	}
	if err != nil {
		poller.Close()
		_ = l.standbyFile.Close()
		return nil, os.NewSyscallError("epoll", err)
	}
	l.standby, _ = l.standbyFile.SyscallConn() // fails only for a nil file
	l.processor, l.checkForEvents = newProcessor(), l.isBatchReady
	l.arm, l.disarm = l.makeStandbyChange(unix.EPOLLIN), l.makeStandbyChange(0)
	go l.runStandby()
	go l.run()
	return l, nil
}

func (l *loop) makeStandbyChange(events uint32) func(uintptr) {
	event := &unix.EpollEvent{Events: events | unix.EPOLLONESHOT}
	return func(descriptor uintptr) {
		_ = unix.EpollCtl(int(descriptor), unix.EPOLL_CTL_MOD, l.poller.descriptor, event) // allocates nothing, so it cannot fail
	}
}

// runStandby starts a successor when a vacant loop has an event, until the loop has stopped.
func (l *loop) runStandby() {
	var events [1]unix.EpollEvent
	_ = l.standby.Read(func(descriptor uintptr) bool {
		if count, _ := unix.EpollWait(int(descriptor), events[:], 0); count > 0 && l.isVacant.CompareAndSwap(true, false) {
			go l.run()
		}
		return false
	})
}

// run is called by the goroutine that has the loop. It returns once another has it, or none ever will.
func (l *loop) run() {
	for !l.isStopped.Load() {
		if !l.expectsInput || !spin.Until(SpinTimeout, l.checkForEvents) {
			l.batch = l.poller.Poll(-1)
		}
		if l.expectsInput = false; len(l.batch) == 0 {
			continue
		}
		var job Job
		job, l.expectsInput = l.processor.ProcessBatch(l.poller, l.batch)
		switch {
		case job == nil:
		case len(l.poller.requeued) > 0: // no event would wake a successor for those
			go job.Run()
		case !l.runWhileVacant(job):
			return
		}
	}
	l.processor.Close()
	_ = l.standbyFile.Close()
	close(l.done)
}

func (l *loop) isBatchReady() bool {
	l.batch = l.poller.Poll(0)
	return len(l.batch) > 0
}

// runWhileVacant reports whether the calling goroutine has the loop again.
func (l *loop) runWhileVacant(job Job) bool {
	l.isVacant.Store(true) // first, so that the standby finds it set after each event that this arming causes
	_ = l.standby.Control(l.arm)
	job.Run()
	if !l.isVacant.CompareAndSwap(true, false) {
		return false
	}
	_ = l.standby.Control(l.disarm) // both fail only after the loop has stopped
	return true
}

// stop returns once the loop has released its descriptors. It does not wait for jobs.
func (l *loop) stop() {
	l.isStopped.Store(true)
	l.poller.stopWaiting()
	<-l.done
	l.poller.Close()
}

// sweepInterval is how often a Group looks for loops without sockets.
const sweepInterval = 5 * time.Second

// Group is a bounded number of loops. Each starts with its first socket, and stops soon after
// its last, so that a burst of connections leaves no threads, rings and descriptors behind.
type Group struct {
	maxLoopCount int
	newProcessor func() Processor

	mu        sync.Mutex
	loops     []*loop
	sweeper   *time.Timer // pending while there are loops
	isClosed  bool
	turnCount int // of AddSocketInTurn
}

// NewGroup returns a Group whose loops each get a result of newProcessor.
func NewGroup(maxLoopCount int, newProcessor func() Processor) *Group {
	return &Group{maxLoopCount: maxLoopCount, newProcessor: newProcessor}
}

// AddSocket is Poller.AddSocket on the loop that has the fewest sockets.
func (g *Group) AddSocket(descriptor int, owner any) (*Socket, error) {
	return g.addSocket(descriptor, owner, false)
}

// AddSocketInTurn is AddSocket for a socket with the load of many. Once all loops run, they get such sockets in turn.
func (g *Group) AddSocketInTurn(descriptor int, owner any) (*Socket, error) {
	return g.addSocket(descriptor, owner, true)
}

func (g *Group) addSocket(descriptor int, owner any, isInTurn bool) (*Socket, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	selected, err := g.selectLoopLocked()
	if err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	if isInTurn && len(g.loops) == g.maxLoopCount {
		g.turnCount++
		selected = g.loops[g.turnCount%len(g.loops)]
	}
	return selected.poller.AddSocket(descriptor, owner)
}

func (g *Group) selectLoopLocked() (*loop, error) {
	if g.isClosed {
		return nil, net.ErrClosed
	}
	if len(g.loops) > 0 {
		least := slices.MinFunc(g.loops, func(a, b *loop) int { return cmp.Compare(a.poller.getSocketCount(), b.poller.getSocketCount()) })
		if len(g.loops) >= g.maxLoopCount || least.poller.getSocketCount() == 0 {
			return least, nil
		}
	}
	started, err := startLoop(g.newProcessor)
	if err == nil {
		if g.loops = append(g.loops, started); len(g.loops) == 1 {
			g.sweeper = time.AfterFunc(sweepInterval, g.stopEmptyLoops)
		}
	}
	return started, err
}

func (g *Group) stopEmptyLoops() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.loops = slices.DeleteFunc(g.loops, func(l *loop) bool {
		isEmpty := l.poller.getSocketCount() == 0
		if isEmpty {
			l.stop()
		}
		return isEmpty
	})
	if len(g.loops) > 0 {
		g.sweeper.Reset(sweepInterval)
	}
}

// Close stops the loops. It does not wait for jobs.
func (g *Group) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.loops {
		l.stop()
	}
	if g.sweeper != nil {
		g.sweeper.Stop()
	}
	g.loops, g.isClosed = nil, true
}
