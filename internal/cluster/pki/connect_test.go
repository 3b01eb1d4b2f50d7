package pki

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func controlSocket(t *testing.T, socket any, action func(fd int)) {
	raw, err := socket.(syscall.Conn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(fd uintptr) { action(int(fd)) }))
}

func TestOnlyTheTCPHandshakeHasATimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	// With backlog 0, the kernel queues one connection and drops further SYNs.
	controlSocket(t, listener, func(fd int) { require.NoError(t, unix.Listen(fd, 0)) })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // less than the kernel's own limit
	defer cancel()

	queued, err := connectTCP(ctx, listener.Addr().String())
	require.NoError(t, err)
	defer queued.Close()
	controlSocket(t, queued, func(fd int) {
		timeout, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		require.Zero(t, timeout)
	})
	controlSocket(t, listener, func(fd int) { // until the listener has queued it
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, -1)
	})
	_, err = connectTCP(ctx, listener.Addr().String())
	require.ErrorIs(t, err, unix.ETIMEDOUT)
}
