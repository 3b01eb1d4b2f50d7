package rpc

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const inputEvents = unix.EPOLLIN | unix.EPOLLET

// notifier is an epoll instance with one direct socket. Go's poller watches it in place of that socket, so
// that it can be disabled while a caller waits for the socket on its own thread. A reply through Go's poller
// wakes about five threads; see journal/sparse-calls.md.
type notifier struct {
	file *os.File
	raw  syscall.RawConn // of file
}

// NewDirectReceiver is NewReceiver for a client whose callers use WaitUntil. It makes conn direct, unless that
// cannot be polled. Nothing else may use conn during the call. After an error the caller must close conn.
func NewDirectReceiver(conn *Conn, receive func() error) (*Receiver, error) {
	if s := conn.socket; s != nil {
		if err := conn.MakeDirect(); err != nil {
			return nil, fmt.Errorf("take the socket out of Go's poller: %w", err)
		}
		if err := s.addNotifier(); err != nil {
			return nil, fmt.Errorf("create an epoll instance for the socket: %w", err)
		}
	}
	return NewReceiver(conn, receive), nil
}

func (s *socket) addNotifier() error {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return err
	}
	err = unix.SetNonblock(descriptor, true) // so that os.NewFile gives it to Go's poller
	n := &notifier{file: os.NewFile(uintptr(descriptor), "epoll")}
	n.raw, _ = n.file.SyscallConn() // fails only for a nil file
	s.notifier.Store(n)             // first, so that a concurrent Close either sees it or fails the next step
	if err = errors.Join(err, n.control(s, unix.EPOLL_CTL_ADD, inputEvents)); err != nil {
		n.close()
	}
	return err
}

func (n *notifier) control(s *socket, operation int, events uint32) error {
	var socketErr, controlErr error
	err := n.raw.Control(func(instance uintptr) {
		socketErr = s.raw.Control(func(descriptor uintptr) {
			controlErr = unix.EpollCtl(int(instance), operation, int(descriptor), &unix.EpollEvent{Events: events})
		})
	})
	return errors.Join(err, socketErr, controlErr)
}

// setEnabled selects whether input wakes Receiver.RunUntil. Enabling wakes it if the socket has any.
func (n *notifier) setEnabled(s *socket, isEnabled bool) {
	var events uint32
	if isEnabled {
		events = inputEvents
	}
	_ = n.control(s, unix.EPOLL_CTL_MOD, events) // fails only after Close
}

// close ends Receiver.RunUntil. Closing the file waits for that, which may need the caller's locks.
func (n *notifier) close() { go n.file.Close() }

// readUntil calls isDone now and whenever input arrives, until it returns true or the socket is closed.
func (s *socket) readUntil(isDone func() bool) error {
	n := s.notifier.Load()
	if n == nil {
		return s.raw.Read(func(uintptr) bool { return isDone() })
	}
	var events [1]unix.EpollEvent
	return n.raw.Read(func(instance uintptr) bool {
		// Enabling wakes nobody while an earlier event is unread (ep_modify in Linux). Without a timeout, no signal fails this.
		_, _ = unix.EpollWait(int(instance), events[:], 0)
		return isDone()
	})
}
