// Package acceptor accepts a server's mutual TLS connections. It bounds their number, and keeps their handshakes waiting during a long recovery.
package acceptor

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	acceptRetryPeriod = 50 * time.Millisecond
	// MaxProgressAge is how long queue notices outlast a volume's progress. A call
	// on a hung disk fails that much later than on an established connection.
	MaxProgressAge = 4 * time.Second
)

// Options configure an Acceptor.
type Options struct {
	Logger *slog.Logger
	// Ready, if not nil, delays every connection after its TLS handshake until it is closed.
	Ready <-chan struct{}
	// NoteQueuedClient runs while a handshake waits for CPU time, and reports whether the server is making progress.
	NoteQueuedClient func() (isProgressing bool)
	// HasServedVolume reports whether the server answers the calls of any volume.
	HasServedVolume func() bool
}

// Handler serves a connection, and closes it. host is its certificate's common name, and protocol is from ALPN.
type Handler func(socket net.Conn, host, protocol string, acceptNumber uint64)

// Acceptor is the connections of one server.
type Acceptor struct {
	ctx      context.Context
	options  Options
	recovery recoveryState

	acceptCount atomic.Uint64
	socketCount atomic.Int64 // running calls of serveTLS
}

// New returns an Acceptor that stops when ctx ends.
func New(ctx context.Context, options Options) *Acceptor {
	return &Acceptor{ctx: ctx, options: options}
}

// TakeAcceptNumber returns the next of the numbers that order connections by their arrival.
func (a *Acceptor) TakeAcceptNumber() uint64 { return a.acceptCount.Add(1) }

// GetSocketCount returns the accepted connections whose handshake or Handler is running.
func (a *Acceptor) GetSocketCount() int64 { return a.socketCount.Load() }

// Serve runs handle for each authenticated connection. It returns the cause of the context's end, or the listener's error.
func (a *Acceptor) Serve(listener net.Listener, config *tls.Config, handle Handler) error {
	defer context.AfterFunc(a.ctx, func() { _ = listener.Close() })()
	var nextLimitLog time.Time
	for {
		a.waitForConnectionSlot(&nextLimitLog)
		socket, err := listener.Accept()
		switch cause := context.Cause(a.ctx); {
		case err == nil:
			a.socketCount.Add(1)
			go a.serveTLS(tls.Server(rpc.WrapSocket(socket), config), a.TakeAcceptNumber(), handle)
		case cause != nil:
			return cause
		case errors.Is(err, unix.EMFILE), errors.Is(err, unix.ENFILE), errors.Is(err, unix.ENOBUFS), errors.Is(err, unix.ENOMEM):
			a.options.Logger.Error("cannot accept a connection", "error", err, "remedy", "raise the server's LimitNOFILE, or free memory")
			time.Sleep(acceptRetryPeriod)
		default:
			return err
		}
	}
}

func (a *Acceptor) serveTLS(socket *tls.Conn, acceptNumber uint64, handle Handler) {
	defer a.socketCount.Add(-1)
	// A deadline, since rpc.AdmitHandshake suspends it in the queue. Setting one fails only after Close.
	_ = socket.SetDeadline(time.Now().Add(rpc.HandshakeTimeout))
	takesNotices := false // the handshake calls the check only for such a client
	err := socket.HandshakeContext(rpc.WithHoldCheck(rpc.WithProgressCheck(a.ctx, a.options.NoteQueuedClient), func() (isHeld, isProgressing bool) {
		takesNotices = true
		return a.checkRecovery()
	}))
	_ = socket.SetDeadline(time.Time{})
	if err == nil && !a.waitUntilReady(takesNotices) {
		err = io.EOF
	}
	state := socket.ConnectionState()
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, unix.ECONNRESET), a.ctx.Err() != nil: // A client abandons its attempt once another server has answered.
	case err != nil || len(state.PeerCertificates) == 0:
		a.options.Logger.Warn("refused a connection without a valid certificate", "address", socket.RemoteAddr().String(), "error", err,
			"remedy", "if that host belongs to the cluster, run `nelfs doctor` on it")
	default:
		handle(socket, state.PeerCertificates[0].Subject.CommonName, state.NegotiatedProtocol, acceptNumber)
		return
	}
	_ = socket.Close()
}
