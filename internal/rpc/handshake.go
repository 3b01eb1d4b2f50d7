package rpc

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// maxHandshakeWait leaves an admitted handshake 1.5 s of a client's connection
// timeout. Without a limit, the oldest one in a long queue is always about to be
// abandoned; with a low one, refusals take the CPU (journal/connection-storm.md).
var maxHandshakeWait = 10500 * time.Millisecond

// handshakeTokens leaves half of the process's CPUs to established connections.
var handshakeTokens = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))

var errPeerClosed = fmt.Errorf("the peer closed the connection before its handshake began: %w", io.EOF)

// AdmitHandshake belongs in GetConfigForClient, which precedes all public-key
// operations. It admits the handshakes on sockets from WrapSocket in order of
// arrival, and refuses those that could not finish. A handshake returns its
// token with its first write, so no peer can delay another.
func AdmitHandshake(hello *tls.ClientHelloInfo) error {
	s := findSocket(hello.Conn)
	if s == nil {
		return nil
	}
	const minWaitDivisor = 10 // one that waited through a pause still gets a turn
	select {
	case handshakeTokens <- struct{}{}:
	case <-time.After(max(maxHandshakeWait-s.readInputAge(), maxHandshakeWait/minWaitDivisor)):
		return fmt.Errorf("the server is overloaded: a handshake waited %v for CPU time; its client will retry", maxHandshakeWait)
	}
	s.beforeWrite = sync.OnceFunc(func() { <-handshakeTokens })
	context.AfterFunc(hello.Context(), s.beforeWrite)
	if s.hasPeerClosed() {
		return errPeerClosed
	}
	return nil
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
