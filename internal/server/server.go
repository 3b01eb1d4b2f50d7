// Package server connects clients to volumes: it accepts connections,
// authenticates hosts, nodes and handles, and schedules calls fairly.
package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/rpc"
	"nelmark.example/nelfs/internal/volume"
)

// Limits on what one volume executes at a time. Connections queue for them in
// order, each with one call, so a flooding client gets an equal share and its
// backlog stays in its own socket. They also bound descriptors and threads.
const (
	maxReadCount      = 256
	maxMutationCount  = 512
	maxReassertCount  = 2
	handshakeTimeout  = 30 * time.Second
	acceptRetryPeriod = 50 * time.Millisecond
)

// Options configure a Server.
type Options struct {
	Volumes  map[string]volume.Options
	Identity *identity.Resolver
	// RootHosts are the hosts whose root user is not squashed; "*" is every host.
	RootHosts []string
	Lease     time.Duration // for volumes that set none
	Logger    *slog.Logger  // nil selects slog.Default
}

type tokens chan struct{}

// servedVolume is a volume and its limits, or the reason why it did not open.
type servedVolume struct {
	*volume.Volume
	openErr                     error
	reads, mutations, reasserts tokens
}

// Server serves volumes.
type Server struct {
	options Options
	volumes map[string]*servedVolume
	ctx     context.Context // ends at Close, or once every volume has stopped
	cancel  context.CancelCauseFunc

	acceptCount atomic.Uint64

	mu          sync.Mutex // orders connections.Add before connections.Wait
	connections sync.WaitGroup
}

var errClosed = errors.New("the server is closed")

// New recovers the volumes. One that cannot be opened refuses its clients with
// the cause, and is an error only if no volume is left.
func New(options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	s := &Server{options: options, volumes: map[string]*servedVolume{}}
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	var opening sync.WaitGroup
	for name, volumeOptions := range options.Volumes {
		served := &servedVolume{reads: make(tokens, maxReadCount), mutations: make(tokens, maxMutationCount), reasserts: make(tokens, maxReassertCount)}
		s.volumes[name] = served
		volumeOptions.Lease = cmp.Or(volumeOptions.Lease, options.Lease)
		volumeOptions.Logger = cmp.Or(volumeOptions.Logger, options.Logger.With("volume", name))
		opening.Go(func() { served.Volume, served.openErr = volume.Open(volumeOptions) })
	}
	opening.Wait()

	var runningCount atomic.Int64
	runningCount.Store(int64(len(s.volumes)))
	onStop := func(name string, cause error) {
		if runningCount.Add(-1) == 0 {
			s.cancel(fmt.Errorf("volume %s: %w", name, cause))
		} else if s.ctx.Err() == nil {
			options.Logger.Error("volume is not served", "volume", name, "error", cause)
		}
	}
	for name, served := range s.volumes {
		if served.openErr != nil {
			onStop(name, served.openErr)
			continue
		}
		go func() {
			<-served.Done()
			onStop(name, served.Err())
		}()
	}
	if s.ctx.Err() != nil {
		return nil, errors.Join(context.Cause(s.ctx), s.Close())
	}
	return s, nil
}

// Serve accepts mutual TLS connections. A host's name is its certificate's
// common name. Serve returns nil after Close, and otherwise the cause.
func (s *Server) Serve(listener net.Listener, config *tls.Config) error {
	defer context.AfterFunc(s.ctx, func() { _ = listener.Close() })()
	for {
		socket, err := listener.Accept()
		switch cause := context.Cause(s.ctx); {
		case err == nil:
			go s.serveTLS(tls.Server(rpc.WrapSocket(socket), config), s.acceptCount.Add(1))
		case errors.Is(cause, errClosed):
			return nil
		case cause != nil:
			return cause
		case errors.Is(err, unix.EMFILE), errors.Is(err, unix.ENFILE), errors.Is(err, unix.ENOBUFS), errors.Is(err, unix.ENOMEM):
			s.options.Logger.Error("cannot accept a connection", "error", err)
			time.Sleep(acceptRetryPeriod)
		default:
			return err
		}
	}
}

func (s *Server) serveTLS(socket *tls.Conn, acceptNumber uint64) {
	ctx, cancel := context.WithTimeout(s.ctx, handshakeTimeout)
	err := socket.HandshakeContext(ctx)
	cancel()
	certificates := socket.ConnectionState().PeerCertificates
	if err != nil || len(certificates) == 0 {
		s.options.Logger.Warn("refused a connection without a valid certificate", "address", socket.RemoteAddr().String(), "error", err)
		_ = socket.Close()
		return
	}
	s.serveAccepted(socket, certificates[0].Subject.CommonName, acceptNumber)
}

// ServeConnection serves a stream whose peer is known to be host, until it ends.
func (s *Server) ServeConnection(socket net.Conn, host string) {
	s.serveAccepted(socket, host, s.acceptCount.Add(1))
}

func (s *Server) serveAccepted(socket net.Conn, host string, acceptNumber uint64) {
	s.mu.Lock()
	if s.ctx.Err() != nil {
		s.mu.Unlock()
		_ = socket.Close()
		return
	}
	s.connections.Add(1)
	s.mu.Unlock()
	defer s.connections.Done()
	newConnection(s, socket, host).serve(acceptNumber)
}

// Close ends the connections, waits for running calls, and closes the volumes.
func (s *Server) Close() (err error) {
	s.mu.Lock()
	s.cancel(errClosed)
	s.mu.Unlock()
	s.connections.Wait()
	for _, served := range s.volumes {
		if served.Volume != nil {
			err = errors.Join(err, served.Close())
		}
	}
	return err
}
