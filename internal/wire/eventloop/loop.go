// Package eventloop spreads sockets over one epoll loop for each core. It knows
// no protocol: a Processor handles each batch of sockets that have input.
//
// A loop is a role, which one goroutine at a time has. Waking a thread takes as long as a
// whole call, so that goroutine may vacate the loop to run a blocking job itself. The kernel then wakes
// a successor if, and only if, an event arrives before the job ends. See journal/event-loops.md.
//
// A loop that has no input takes that of a loop which is behind (steal.go). So any loop of a Group may process any of its sockets, one loop at a time.
package eventloop

import (
	"errors"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/sys/spin"
)

// SpinTimeout is how long a loop polls for expected input before it sleeps.
// Through a mount, a serial client leaves 300 to 400 µs between its requests.
const SpinTimeout = time.Millisecond

// Job is work that may block.
type Job interface{ Run() }

// Processor is the state of one loop. Its methods never overlap, and may run on any goroutine.
type Processor interface {
	// ProcessBatch handles a result of poller.Poll, which is empty only while it retains sockets. It must not wait for a disk, a peer, or a lock
	// whose holder may wait for those. job, unless it is nil, runs outside the loop, at once.
	// With expectsInput the loop polls for SpinTimeout, if a CPU is free for that. Other batches in that time do not end it.
	ProcessBatch(poller *Poller, sockets []*Socket) (job Job, expectsInput bool)
	Close()
}

type loop struct {
	schedule  stealSchedule
	group     *Group
	peerIndex int // of the latest loop that it has stolen from
	poller    *Poller
	processor Processor
	isStopped atomic.Bool

	// isVacant is true while no goroutine has the loop. Whoever clears it has the loop.
	isVacant atomic.Bool
	// standbyFile is an epoll instance in Go's poller. It watches the loop's, for one event, from each vacation on.
	standbyFile    *os.File
	standby        syscall.RawConn
	arm, disarm    func(uintptr)
	pollDeadline   time.Duration // by monotime.Now; the loop polls instead of sleeping until then
	batch          []*Socket     // from isBatchReady
	checkForEvents func() bool   // isBatchReady, allocated once
}

func startLoop(group *Group) (*loop, error) {
	poller, err := NewPoller()
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = errors.Join(unix.SetNonblock(descriptor, true), // makes os.NewFile use Go's poller
			unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, poller.descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	}
	l := &loop{group: group, poller: poller, standbyFile: os.NewFile(uintptr(descriptor), "epoll")}
	if err == nil {
		err = l.standbyFile.SetDeadline(time.Time{}) // fails unless Go's poller has the file
	}
	if err != nil {
		poller.Close()
		_ = l.standbyFile.Close()
		return nil, os.NewSyscallError("epoll", err)
	}
	l.standby, _ = l.standbyFile.SyscallConn() // fails only for a nil file
	l.processor, l.checkForEvents = group.newProcessor(), l.isBatchReady
	l.arm, l.disarm = l.makeStandbyChange(unix.EPOLLIN), l.makeStandbyChange(0)
	group.running.Add(1)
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
	for !l.isStopped.Load() || l.poller.hasClaims() && !l.group.isClosed.Load() { // those may be on another loop's sockets
		if pollTime := l.pollDeadline - monotime.Now(); pollTime <= 0 || l.poller.hasClaims() || !spin.Until(pollTime, l.checkForEvents) {
			l.takeBatch(-1)
		}
		if len(l.batch) == 0 && !l.poller.hasClaims() {
			continue
		}
		job, expectsInput := l.processor.ProcessBatch(l.poller, l.batch)
		l.extendPolling(expectsInput) // for a successor too
		switch l.poller.releaseBatch(); {
		case job == nil:
		case l.poller.hasClaims(): // no event would wake a successor for those
			go job.Run()
		case l.runWhileVacant(job):
			l.extendPolling(expectsInput)
		default:
			return
		}
	}
	l.processor.Close()
	_ = l.standbyFile.Close()
	l.poller.Close()
	l.group.running.Done()
}

func (l *loop) extendPolling(expectsInput bool) {
	if expectsInput {
		l.pollDeadline = monotime.Now() + SpinTimeout
	}
}

func (l *loop) isBatchReady() bool {
	l.takeBatch(0)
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

// stop does not wait. It is called once.
func (l *loop) stop() {
	l.poller.mu.Lock() // keeps the loop from closing the poller first
	defer l.poller.mu.Unlock()
	l.isStopped.Store(true)
	l.poller.stopWaiting()
}
