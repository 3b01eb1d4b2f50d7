package rpc

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/codec"
)

// A direct connection is unknown to Go's poller. Its reader's own thread waits
// for the socket, so a message wakes that thread or, while it polls, none.

type secondaryKey struct{}

// WithSecondaryDial returns the context for a dial to the server of the session's main connection.
func WithSecondaryDial(ctx context.Context) context.Context {
	return context.WithValue(ctx, secondaryKey{}, true)
}

// IsSecondaryDial reports whether ctx comes from WithSecondaryDial.
func IsSecondaryDial(ctx context.Context) bool { return ctx.Value(secondaryKey{}) != nil }

// CanBeDirect reports whether the stream runs over TCP and WrapSocket.
func (c *Conn) CanBeDirect() bool { return findLayer[*socket](c.stream) != nil }

// MakeDirect takes the connection out of Go's poller. No message may be in transit in either direction.
func (c *Conn) MakeDirect() error {
	s := findLayer[*socket](c.stream)
	if s == nil {
		return errors.ErrUnsupported
	}
	file, err := duplicateSocket(s)
	if err != nil {
		return err
	}
	s.directFile.Store(file)
	if err := s.Conn.Close(); err != nil { // an earlier Close has missed file
		return errors.Join(err, file.Close())
	}
	if simulated, ok := s.Conn.(interface{ GetRoundTripDelay() time.Duration }); ok {
		s.simulatedDelay = simulated.GetRoundTripDelay()
	}
	raw, _ := file.SyscallConn() // fails only for a nil file
	s.writeMu.Lock()             // a concurrent Close writes a TLS alert
	defer s.writeMu.Unlock()
	s.raw, s.isPolled, c.socket = directRawConn{raw}, true, s
	s.checkInput = s.updateHasInput
	return nil
}

// duplicateSocket returns a non-blocking file that Go's poller does not watch.
func duplicateSocket(s *socket) (*os.File, error) {
	raw, _ := s.SyscallConn() // fails only for a nil connection
	var duplicate int
	var duplicateErr error
	err := raw.Control(func(descriptor uintptr) {
		duplicate, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err := errors.Join(err, duplicateErr); err != nil {
		return nil, err
	}
	defer unix.Close(duplicate)
	// os.NewFile would add a non-blocking descriptor to the poller, so the file starts as another.
	placeholder, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(placeholder), "socket")
	if err := unix.Dup3(duplicate, placeholder, unix.O_CLOEXEC); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// closeDirectFile also wakes the threads that wait for file.
func closeDirectFile(file *os.File) error {
	raw, _ := file.SyscallConn() // fails only for a nil file
	// These fail only after a Close, or a reset by the peer.
	_ = raw.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) })
	return file.Close()
}

// directRawConn waits on the calling thread.
type directRawConn struct{ syscall.RawConn }

func (d directRawConn) Read(isDone func(uintptr) bool) error {
	return d.waitUntil(unix.POLLIN, isDone)
}

func (d directRawConn) Write(isDone func(uintptr) bool) error {
	return d.waitUntil(unix.POLLOUT, isDone)
}

func (d directRawConn) waitUntil(events int16, isDone func(uintptr) bool) error {
	return d.Control(func(descriptor uintptr) {
		for !isDone(descriptor) {
			blocking.Poll(unix.PollFd{Fd: int32(descriptor), Events: events}, -1)
		}
	})
}

// ReadWithin is Read for a direct connection. It polls for up to pollTime if a CPU is free for that.
// After timeout it returns os.ErrDeadlineExceeded, and the next call must have the same message.
func (c *Conn) ReadWithin(message codec.Message, pollTime, timeout time.Duration) (err error) {
	s, start := c.socket, time.Now()
	tryRead := func() bool {
		err = c.Read(message)
		return !errors.Is(err, errWouldBlock)
	}
	readIfReadable := func() bool {
		s.isDrained = !s.isReadable()
		return !s.isDrained && tryRead()
	}
	s.isDrained = true // the first attempt empties only the buffers, since the request has just been sent
	for isDone := tryRead() || pollTime > 0 && spin.Until(pollTime, readIfReadable); !isDone; isDone = tryRead() {
		remaining := timeout - time.Since(start)
		if remaining <= 0 && !s.isReadable() {
			return os.ErrDeadlineExceeded
		}
		s.waitForInput(max(remaining, 0))
	}
	if s.simulatedDelay > 0 {
		waitPrecisely(s.simulatedDelay)
	}
	return err
}

// waitForInput sleeps on the calling thread until a direct socket is readable, for at most timeout.
func (s *socket) waitForInput(timeout time.Duration) {
	s.isDrained = false
	_ = s.raw.Control(func(descriptor uintptr) { // the next read reports any error
		blocking.Poll(unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, timeout)
	})
}

// isReadable is cheaper to poll than a read through TLS, which allocates memory, and takes
// the socket's lock from the arriving packet. It is also true after an error.
func (s *socket) isReadable() bool {
	err := s.raw.Control(s.checkInput)
	return err != nil || s.hasInput
}

func (s *socket) updateHasInput(descriptor uintptr) {
	file, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.Timespec{}
	count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&file)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	s.hasInput = count != 0
}

// waitPrecisely polls or sleeps as a wait for the network would. time.Sleep rounds up to a millisecond.
func waitPrecisely(delay time.Duration) {
	due := time.Now().Add(delay)
	spin.Until(delay, func() bool { return time.Until(due) <= 0 })
	for remaining := time.Until(due); remaining > 0; remaining = time.Until(due) {
		blocking.Poll(unix.PollFd{Fd: -1}, remaining)
	}
}
