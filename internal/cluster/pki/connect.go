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

type socketKey struct{}

// WithSocket returns the context for one Dial that takes socket over, instead of connecting to the server's address.
func WithSocket(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, socket)
}

// GetSocket returns the socket of WithSocket, or nil.
func GetSocket(ctx context.Context) net.Conn {
	socket, _ := ctx.Value(socketKey{}).(net.Conn)
	return socket
}

// ConnectWatched opens a TCP connection, without TLS, that ends soon after its peer's machine does.
func ConnectWatched(ctx context.Context, address string) (net.Conn, error) {
	socket, err := connectTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	if err := configureSocket(socket, false); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return socket, nil
}

func connectTCP(ctx context.Context, address string) (net.Conn, error) {
	if socket := GetSocket(ctx); socket != nil {
		return socket, nil
	}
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
