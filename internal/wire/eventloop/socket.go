package eventloop

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The values of Socket.claim.
const (
	unclaimed = iota
	claimed
	claimedWithInput // which the holder may not have received
)

// Socket is a non-blocking stream socket of a Poller. Its input belongs to the goroutine of the poller that
// has claimed it, which may be another loop's, or from Suspend to Resume to another goroutine. Any one goroutine may send.
type Socket struct {
	Owner any // constant

	poller     *Poller
	descriptor int
	index      int32         // in poller.sockets
	claim      atomic.Uint32 // taken by the poller that reports the socket; only that poller resets it

	// referenceCount counts the running system calls, plus one until Close. The descriptor is closed at zero.
	referenceCount                   atomic.Int32
	isClosed, isSuspended, hasHangUp atomic.Bool
	isSenderWaiting                  atomic.Bool
	mayBeWritable                    chan struct{} // has room for one
}

// tryClaim follows an event. After false, whoever has the claim gets the socket in a later batch.
func (s *Socket) tryClaim() bool {
	for {
		if s.claim.CompareAndSwap(unclaimed, claimed) {
			return true
		}
		if state := s.claim.Load(); state != unclaimed && s.claim.CompareAndSwap(state, claimedWithInput) {
			return false
		}
	}
}

// tryRelease returns false, and keeps the claim, if input may be unread.
func (s *Socket) tryRelease() bool {
	if s.claim.CompareAndSwap(claimed, unclaimed) {
		return true
	}
	s.claim.Store(claimed)
	return false
}

func (s *Socket) acquireDescriptor() bool {
	for {
		count := s.referenceCount.Load()
		if count == 0 || s.referenceCount.CompareAndSwap(count, count+1) {
			return count != 0
		}
	}
}

func (s *Socket) releaseDescriptor() {
	if s.referenceCount.Add(-1) == 0 {
		unix.Close(s.descriptor)
	}
}

// Control calls use with the descriptor, unless the socket is closed.
func (s *Socket) Control(use func(descriptor uintptr)) error {
	if s.isClosed.Load() || !s.acquireDescriptor() {
		return net.ErrClosed
	}
	defer s.releaseDescriptor()
	use(uintptr(s.descriptor))
	return nil
}

// transfer does not tell the scheduler, which would hand the P to another thread during a 20 µs send.
func (s *Socket) transfer(number uintptr, name string, buffer []byte) (int, error) {
	if !s.acquireDescriptor() {
		return 0, net.ErrClosed
	}
	defer s.releaseDescriptor()
	size, _, errno := unix.RawSyscall6(number, uintptr(s.descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)),
		unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
	switch errno { //nolint:exhaustive // Any other is a failure.
	case 0:
		return int(size), nil
	case unix.EAGAIN:
		return 0, unix.EAGAIN
	}
	return 0, os.NewSyscallError(name, errno)
}

// Receive returns unix.EAGAIN if nothing has arrived. If isDrained, the poller reports any further input, and the end of the stream.
func (s *Socket) Receive(buffer []byte) (size int, isDrained bool, err error) {
	if s.claim.Load() == claimedWithInput && !s.isSuspended.Load() { // this call receives it
		s.claim.Store(claimed)
	}
	size, err = s.transfer(unix.SYS_RECVFROM, "recv", buffer)
	if size == 0 && err == nil {
		err = io.EOF
	}
	return size, size < len(buffer) && !s.hasHangUp.Load(), err
}

// Send returns the number of bytes for which the socket's buffer had room.
func (s *Socket) Send(data []byte) (int, error) {
	size, err := s.transfer(unix.SYS_SENDTO, "send", data)
	if err == unix.EAGAIN { //nolint:errorlint // transfer does not wrap it.
		return 0, nil
	}
	return size, err
}

// SendUntil calls trySend whenever the socket may have room or has failed, until it returns true.
func (s *Socket) SendUntil(trySend func() (isDone bool)) error {
	if trySend() {
		return nil
	}
	s.isSenderWaiting.Store(true)
	err := s.updateEvents()
	for err == nil && !trySend() {
		if s.isClosed.Load() {
			return net.ErrClosed
		}
		<-s.mayBeWritable
	}
	s.isSenderWaiting.Store(false)
	return cmp.Or(err, s.updateEvents())
}

func (s *Socket) wakeSender() {
	select {
	case s.mayBeWritable <- struct{}{}:
	default:
	}
}

// Suspend makes all pollers ignore the socket's input. Only the holder of its claim may call it.
func (s *Socket) Suspend() {
	s.isSuspended.Store(true)
	_ = s.updateEvents() // Resume reports an error
}

// Resume gives the input to the poller, which reports what the kernel has buffered. The caller has consumed its own buffers.
func (s *Socket) Resume() error {
	s.isSuspended.Store(false)
	return s.updateEvents()
}

// IsSuspended reports whether the poller ignores the input.
func (s *Socket) IsSuspended() bool { return s.isSuspended.Load() }

func (s *Socket) updateEvents() error { return s.poller.controlSocket(unix.EPOLL_CTL_MOD, s) }

// getEvents selects only what someone waits for, since any event wakes the successor of a vacant loop.
func (s *Socket) getEvents() uint32 {
	events := uint32(unix.EPOLLET)
	if !s.isSuspended.Load() {
		events |= unix.EPOLLIN | unix.EPOLLRDHUP
	}
	if s.isSenderWaiting.Load() {
		events |= unix.EPOLLOUT
	}
	return events
}

// Close interrupts SendUntil, and calls Owner.OnSocketClose if there is such a method: the poller reports nothing. It may be called repeatedly.
func (s *Socket) Close() {
	if s.isClosed.Swap(true) {
		return
	}
	s.poller.removeSocket(s)
	s.releaseDescriptor()
	s.wakeSender()
	if owner, isInterested := s.Owner.(interface{ OnSocketClose() }); isInterested {
		owner.OnSocketClose()
	}
}
