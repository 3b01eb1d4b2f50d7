package rpc

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// HandshakeTimeout bounds a handshake on the server, without its time in the queue.
	HandshakeTimeout = 30 * time.Second
	// cpuTimePerHandshake is how much CPU time the process may use for each handshake
	// that it admits, while others wait. That gives them a fifth of it or more. Go's
	// scheduler would give them one share among thousands of connections.
	cpuTimePerHandshake = 4 * time.Millisecond
	pacingInterval      = 50 * time.Millisecond
	maxAdmittedCount    = 512
)

// maxHandshakeWait applies to a peer that takes no queue notices, and leaves its
// handshake 1.5 s of its connection timeout. Without a limit, the oldest one in a
// long queue is always about to be abandoned; with a low one, refusals take the
// CPU (journal/connection-storm.md).
var maxHandshakeWait = 10500 * time.Millisecond

var errPeerClosed = fmt.Errorf("the peer closed the connection before its handshake began: %w", io.EOF)

// handshakeQueue admits handshakes in order of arrival. An admitted one counts
// until its first write, so no peer can delay another.
type handshakeQueue struct {
	mu            sync.Mutex // never held while blocking
	waiters       list.List  // of chan struct{}, closed on admission
	admittedCount int
	limit         int         // of admittedCount; only pace exceeds it
	recentCount   int         // admissions since pace last ran
	isPacing      atomic.Bool // written under mu
}

// handshakes leaves half of the process's CPUs to established connections.
var handshakes = &handshakeQueue{limit: max(1, runtime.GOMAXPROCS(0)/2)}

// HasQueuedHandshakes reports whether a handshake has waited for its turn in the last pacingInterval.
func HasQueuedHandshakes() bool { return handshakes.isPacing.Load() }

// enter returns a channel that is closed on admission. leave may be called repeatedly.
func (q *handshakeQueue) enter() (admitted <-chan struct{}, leave func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	channel := make(chan struct{})
	element := q.waiters.PushBack(channel)
	if q.admitLocked(q.limit); q.waiters.Len() > 0 && !q.isPacing.Load() {
		q.isPacing.Store(true)
		q.recentCount = 0
		go q.pace(readProcessCPUTime())
	}
	return channel, sync.OnceFunc(func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		select {
		case <-channel:
			q.admittedCount--
			q.admitLocked(q.limit)
		default:
			q.waiters.Remove(element)
		}
	})
}

func (q *handshakeQueue) admitLocked(limit int) {
	for q.admittedCount < limit && q.waiters.Len() > 0 {
		close(q.waiters.Remove(q.waiters.Front()).(chan struct{}))
		q.admittedCount++
		q.recentCount++
	}
}

// pace enforces cpuTimePerHandshake from the CPU time accountedTime on, until nothing waits.
func (q *handshakeQueue) pace(accountedTime time.Duration) {
	for isPacing := true; isPacing; {
		time.Sleep(pacingInterval)
		dueCount := int((readProcessCPUTime() - accountedTime) / cpuTimePerHandshake)
		accountedTime += time.Duration(dueCount) * cpuTimePerHandshake
		q.mu.Lock()
		q.admitLocked(min(q.admittedCount+dueCount-q.recentCount, maxAdmittedCount))
		isPacing = q.waiters.Len() > 0
		q.isPacing.Store(isPacing)
		q.recentCount = 0
		q.mu.Unlock()
	}
}

func readProcessCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &now) // Linux always has this clock
	return time.Duration(now.Nano())
}

// AdmitHandshake belongs in GetConfigForClient, which precedes all public-key
// operations. It queues the handshakes on sockets from WrapSocket. A peer that
// takes queue notices may wait without a limit, and any other is refused once it
// could not finish. An admitted handshake has a deadline, which the caller clears.
func AdmitHandshake(hello *tls.ClientHelloInfo) error {
	s := findSocket(hello.Conn)
	if s == nil {
		return nil
	}
	_ = s.SetDeadline(time.Time{}) // fails only after Close
	if takesNotices(hello) {
		if err := s.sendNoticesWhileHeld(hello.Context()); err != nil {
			return err
		}
	}
	admitted, leave := handshakes.enter()
	context.AfterFunc(hello.Context(), leave)
	var err error
	if takesNotices(hello) {
		err = s.sendNoticesUntil(hello.Context(), admitted)
	} else {
		err = s.waitForAdmission(admitted)
	}
	if err == nil && s.hasPeerClosed() {
		err = errPeerClosed
	}
	s.beforeWrite = leave
	_ = s.SetDeadline(time.Now().Add(HandshakeTimeout))
	return err
}

func (s *socket) waitForAdmission(admitted <-chan struct{}) error {
	const minWaitDivisor = 10 // one that waited through a pause still gets a turn
	select {
	case <-admitted:
		return nil
	case <-time.After(max(maxHandshakeWait-s.readInputAge(), maxHandshakeWait/minWaitDivisor)):
		return fmt.Errorf("the server is overloaded: a handshake waited %v for CPU time; its client will retry", maxHandshakeWait)
	}
}

// readInputAge returns the time since data last arrived, in the accept queue too, or zero.
func (s *socket) readInputAge() (age time.Duration) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			age = time.Duration(info.Last_data_recv) * time.Millisecond
		}
	})
	return age
}

func (s *socket) hasPeerClosed() bool {
	events := []unix.PollFd{{Events: unix.POLLRDHUP}}
	err := s.raw.Control(func(descriptor uintptr) {
		events[0].Fd = int32(descriptor)
		_, _ = unix.Poll(events, 0) // after an error the handshake proceeds
	})
	return err != nil || events[0].Revents != 0
}
