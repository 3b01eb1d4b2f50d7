package pki

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// connectTimeout ends a TCP handshake before the kernel's SYN backoff grows, so
// that a mount finds its server soon after a partition. Unlike
// net.Dialer.Timeout, it applies to each address and not to name resolution.
const connectTimeout = time.Second

func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error { return setUserTimeout(raw, connectTimeout) }}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	// The connection itself must outlast a paused server.
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = setUserTimeout(raw, 0)
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}

func setUserTimeout(raw syscall.RawConn, timeout time.Duration) error {
	var optionErr error
	err := raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(err, optionErr)
}
