package eventloop

import (
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

// MaxEventCount is the number of sockets that one batch takes from the kernel.
const MaxEventCount = 32

const (
	maxStolenCount = 4
	hangUpEvents   = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	wakeUpIndex    = -1
)

// Poller is an edge-triggered epoll instance. One goroutine at a time calls its methods, except AddSocket.
type Poller struct {
	descriptor, wakeUpDescriptor int
	// sockets is replaced when it grows. An event for an index that has been reused is only spurious.
	sockets atomic.Pointer[[]atomic.Pointer[Socket]]
	// socketCount includes those that a Group is about to add.
	socketCount atomic.Int32

	// mu guards these, and orders the changes of sockets and of their events. Poll does not take it.
	mu          sync.Mutex
	freeIndexes []int32
	isClosed    bool
	// stealMu is shared while another poller takes events from descriptor. That never waits for it. Close takes it before mu.
	stealMu sync.RWMutex

	events          [MaxEventCount]unix.EpollEvent
	timeout         unix.Timespec
	batch, requeued []*Socket // the poller has their claims
	retainedCount   int       // its other claims
}

// NewPoller returns a Poller without sockets.
func NewPoller() (*Poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	p := &Poller{descriptor: descriptor}
	p.sockets.Store(new([]atomic.Pointer[Socket]))
	p.wakeUpDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err == nil {
		err = unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, p.wakeUpDescriptor, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: wakeUpIndex})
	}
	if err != nil {
		p.Close()
		return nil, os.NewSyscallError("eventfd", err)
	}
	return p, nil
}

// Close does not close the sockets. No Poll may be running.
func (p *Poller) Close() {
	p.stealMu.Lock()
	defer p.stealMu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.isClosed = true
	unix.Close(p.wakeUpDescriptor)
	unix.Close(p.descriptor)
}

// stopWaiting makes the running Poll and all later ones return at once.
func (p *Poller) stopWaiting() {
	_, _ = unix.Write(p.wakeUpDescriptor, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // fails only if the counter overflows
}

// AddSocket takes ownership of descriptor, after an error too. The socket starts suspended.
func (p *Poller) AddSocket(descriptor int, owner any) (*Socket, error) {
	s := &Socket{Owner: owner, poller: p, descriptor: descriptor, mayBeWritable: make(chan struct{}, 1)}
	s.referenceCount.Store(1)
	s.isSuspended.Store(true)
	p.socketCount.Add(1)
	p.mu.Lock()
	if len(p.freeIndexes) == 0 {
		p.growLocked()
	}
	last := len(p.freeIndexes) - 1
	s.index, p.freeIndexes = p.freeIndexes[last], p.freeIndexes[:last]
	(*p.sockets.Load())[s.index].Store(s)
	p.mu.Unlock()
	if err := p.controlSocket(unix.EPOLL_CTL_ADD, s); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (p *Poller) growLocked() {
	previous := *p.sockets.Load()
	grown := make([]atomic.Pointer[Socket], 2*len(previous)+1)
	for index := range grown {
		if index < len(previous) {
			grown[index].Store(previous[index].Load())
		} else {
			p.freeIndexes = append(p.freeIndexes, int32(index))
		}
	}
	p.sockets.Store(&grown)
}

func (p *Poller) controlSocket(operation int, s *Socket) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isClosed || !s.acquireDescriptor() {
		return net.ErrClosed
	}
	defer s.releaseDescriptor()
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, operation, s.descriptor, &unix.EpollEvent{Events: s.getEvents(), Fd: s.index}))
}

// removeSocket does not rely on close(2), since a forked child may have a copy of the descriptor.
func (p *Poller) removeSocket(s *Socket) {
	_ = p.controlSocket(unix.EPOLL_CTL_DEL, s) // fails only if the poller does not have it
	p.mu.Lock()
	defer p.mu.Unlock()
	(*p.sockets.Load())[s.index].Store(nil)
	p.freeIndexes = append(p.freeIndexes, s.index)
	p.socketCount.Add(-1)
}

// Requeue puts a claimed socket, whose input was not consumed, into the batch that follows its release. No Receive may come in between.
func (p *Poller) Requeue(s *Socket) { s.claim.Store(claimedWithInput) }

// RetainBatch keeps the claims of the current batch until a Release of each. Until then, Poll does not wait, and does not return them.
func (p *Poller) RetainBatch() {
	p.retainedCount += len(p.batch)
	p.batch = p.batch[:0]
}

// Release ends the claim on a socket from RetainBatch, as the next Poll does for any other.
func (p *Poller) Release(s *Socket) {
	p.retainedCount--
	p.releaseSocket(s)
}

func (p *Poller) releaseSocket(s *Socket) {
	if !s.tryRelease() {
		p.requeued = append(p.requeued, s)
	}
}

// releaseBatch ends the current batch. It may be called repeatedly.
func (p *Poller) releaseBatch() {
	for _, s := range p.batch {
		p.releaseSocket(s)
	}
	clear(p.batch)
	p.batch = p.batch[:0]
}

// hasClaims follows releaseBatch. No event will report the input of those sockets.
func (p *Poller) hasClaims() bool { return len(p.requeued)+p.retainedCount > 0 }

// Poll claims and returns the sockets that may have input, each once, or none. The result is valid until the next
// call. The caller must receive all input of each, or else call Requeue or Suspend. A negative timeout is infinite.
func (p *Poller) Poll(timeout time.Duration) []*Socket {
	if p.releaseBatch(); p.hasClaims() {
		timeout = 0
	}
	p.handleEvents(p, p.waitForEvents(p.descriptor, MaxEventCount, timeout))
	for _, s := range p.requeued {
		p.addToBatch(s)
	}
	clear(p.requeued)
	p.requeued = p.requeued[:0]
	return p.batch
}

// stealEvents is Poll(0) for a few sockets of victim. It follows a Poll that has returned none.
func (p *Poller) stealEvents(victim *Poller) []*Socket {
	if victim.stealMu.TryRLock() {
		defer victim.stealMu.RUnlock()
		if !victim.isClosed {
			p.handleEvents(victim, p.waitForEvents(victim.descriptor, maxStolenCount, 0))
		}
	}
	return p.batch
}

func (p *Poller) handleEvents(source *Poller, events []unix.EpollEvent) {
	sockets := *source.sockets.Load()
	for _, event := range events {
		if event.Fd == wakeUpIndex {
			continue
		}
		if s := sockets[event.Fd].Load(); s != nil {
			p.handleEvent(s, event.Events)
		}
	}
}

func (p *Poller) handleEvent(s *Socket, events uint32) {
	if events&hangUpEvents != 0 {
		s.hasHangUp.Store(true)
	}
	if events&(unix.EPOLLOUT|hangUpEvents) != 0 && s.isSenderWaiting.Load() {
		s.wakeSender()
	}
	if events&(unix.EPOLLIN|hangUpEvents) != 0 && s.tryClaim() {
		p.addToBatch(s)
	}
}

// addToBatch takes a claimed socket, and releases it if it is suspended. Only the claim excludes a Suspend after that check.
func (p *Poller) addToBatch(s *Socket) {
	for s.isSuspended.Load() {
		if s.tryRelease() {
			return
		}
	}
	p.batch = append(p.batch, s)
}

func (p *Poller) waitForEvents(descriptor int, maxCount uintptr, timeout time.Duration) []unix.EpollEvent {
	var count uintptr
	var errno unix.Errno
	if timeout == 0 {
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&p.events)), maxCount, 0, 0, 0)
	} else {
		var limit *unix.Timespec
		if timeout > 0 {
			p.timeout, limit = unix.NsecToTimespec(int64(timeout)), &p.timeout
		}
		count, errno = blocking.Syscall6(unix.SYS_EPOLL_PWAIT2, uintptr(descriptor), uintptr(unsafe.Pointer(&p.events)), maxCount, uintptr(unsafe.Pointer(limit)), 0, 0)
	}
	switch {
	case errno == 0:
		return p.events[:count]
	case errors.Is(errno, unix.EINTR):
		return nil
	}
	panic(os.NewSyscallError("epoll_pwait", errno)) // only a misuse of the poller
}
