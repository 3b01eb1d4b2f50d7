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

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/server/acceptor"
	"nelmark.example/nelfs/internal/server/tuning"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/eventloop"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const handshakeTimeout = rpc.HandshakeTimeout

// maxReassertCount is the reassertions that one volume executes at a time. A mount uses no cache before its
// own has ended: with two on 8 CPUs, a farm ran at a seventh of its rate for 22 s (journal/farm-limits.md).
var maxReassertCount = max(2, tuning.CPUCount/2)

// Options configure a Server.
type Options struct {
	// Volumes are opened by New and closed by Close. The server stops with the
	// last of them. A volume whose owner outlives it is added with Attach.
	Volumes  map[string]volume.Options
	Identity *identity.Resolver
	// RootHosts are the hosts whose root user is not squashed; "*" is every host.
	RootHosts []string
	Lease     time.Duration // for Volumes that set none
	Logger    *slog.Logger  // nil selects slog.Default
	// Ready, if not nil, delays every connection after its TLS handshake until it
	// is closed. A restart then does thousands of handshakes during its recovery.
	Ready <-chan struct{}
	// ListCaches, unless it is nil, returns the other servers that may cache a volume now, in a constant order. It must not block.
	ListCaches func(volume string) []string

	// These are for tests. With IsAlwaysHot, every volume advertises its caches. OnValidationStep runs between the steps of a validation.
	IsAlwaysHot      bool
	OnValidationStep func(step string)
}

// Handler serves an authenticated connection from the named host, and closes it.
// If it returns true instead, the connection goes on as a client's.
type Handler func(socket net.Conn, host string) (isClient bool)

type tokens chan struct{}

// Server serves volumes.
type Server struct {
	options Options
	owned   []*volume.Volume // those of Options.Volumes
	ctx     context.Context  // ends at Close, or once every owned volume has stopped
	cancel  context.CancelCauseFunc

	acceptor               *acceptor.Acceptor
	waitingDescriptorCount atomic.Int64 // see task.exchangeToken
	loops                  *eventloop.Group
	streamExecutors        sync.Pool // see tryAnswerOnStream
	tuner                  tuning.Tuner
	secondaries            secondaryBudget

	// mu guards volumes and findRights, and orders each WaitGroup's Add before its Wait.
	mu          sync.Mutex
	volumes     map[string]*servedVolume
	findRights  func(volume string, client config.Client) config.Rights
	connections sync.WaitGroup
}

var errClosed = errors.New("the server is closed")

// New recovers Options.Volumes. One that cannot be opened refuses its clients
// with the cause, and is an error only if no volume is left.
func New(options Options) (*Server, error) {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	s := &Server{options: options, volumes: map[string]*servedVolume{}, findRights: options.findDefaultRights}
	s.loops = eventloop.NewGroup(tuning.CPUCount, s.newProcessor)
	s.ctx, s.cancel = context.WithCancelCause(context.Background())
	s.acceptor = acceptor.New(s.ctx, acceptor.Options{
		Logger: options.Logger, Ready: options.Ready, NoteQueuedClient: s.noteQueuedClient, HasServedVolume: func() bool { return len(s.ListVolumes()) > 0 },
	})
	var runningCount atomic.Int64
	runningCount.Store(int64(len(options.Volumes)))
	onStop := func(name string, cause error) {
		if runningCount.Add(-1) == 0 {
			s.cancel(fmt.Errorf("volume %s: %w", name, cause))
		}
	}
	for name, volumeOptions := range options.Volumes {
		volumeOptions.Lease = cmp.Or(volumeOptions.Lease, options.Lease)
		volumeOptions.Logger = cmp.Or(volumeOptions.Logger, options.Logger.With("volume", name))
		opened, err := volume.Open(volumeOptions)
		if err != nil {
			s.Detach(name, err)
			onStop(name, err)
			continue
		}
		s.owned = append(s.owned, opened)
		s.Attach(name, opened)
		go func() {
			<-opened.Done()
			onStop(name, opened.Err())
		}()
	}
	if s.ctx.Err() != nil {
		return nil, errors.Join(context.Cause(s.ctx), s.Close())
	}
	return s, nil
}

// Serve accepts mutual TLS connections. A host's name is its certificate's
// common name. A connection that negotiates an application protocol (ALPN) goes
// to its entry in handlers, and any other is a client's. Serve returns nil after
// Close, and otherwise the cause.
func (s *Server) Serve(listener net.Listener, config *tls.Config, handlers map[string]Handler) error {
	err := s.acceptor.Serve(listener, config, func(socket net.Conn, host, protocol string, acceptNumber uint64) {
		if protocol == "" || handlers[protocol] != nil {
			s.serveAccepted(socket, host, acceptNumber, handlers[protocol])
		} else {
			_ = socket.Close()
		}
	})
	if errors.Is(err, errClosed) {
		return nil
	}
	return err
}

// BeginRecovery is acceptor.Acceptor.BeginRecovery.
func (s *Server) BeginRecovery() (noteStep, end func()) { return s.acceptor.BeginRecovery() }

// TuneRuntime adapts Go's collector and scheduler to the load of s, until ctx ends. It is for a process that only serves.
func (s *Server) TuneRuntime(ctx context.Context) { go s.tuner.Run(ctx) }

// ServeConnection serves a stream whose peer is known to be host, until it ends.
func (s *Server) ServeConnection(socket net.Conn, host string) {
	s.ServeAdmitted(socket, host, nil)
}

// ServeAdmitted is ServeConnection for a stream that handler, unless it is nil, serves first.
func (s *Server) ServeAdmitted(socket net.Conn, host string, handler Handler) {
	s.serveAccepted(socket, host, s.acceptor.TakeAcceptNumber(), handler)
}

func (s *Server) serveAccepted(socket net.Conn, host string, acceptNumber uint64, handler Handler) {
	if handler != nil && !handler(socket, host) {
		return
	}
	s.mu.Lock()
	if s.ctx.Err() != nil {
		s.mu.Unlock()
		_ = socket.Close()
		return
	}
	s.connections.Add(1)
	s.mu.Unlock()
	defer s.connections.Done()
	c := newConnection(s, socket, host)
	c.hasSearched = handler != nil
	c.serve(acceptNumber)
	c.releaseVolume()
}

// Close ends the connections, waits for running calls, and closes Options.Volumes.
func (s *Server) Close() (err error) {
	s.mu.Lock()
	s.cancel(errClosed)
	s.mu.Unlock()
	s.connections.Wait()
	s.loops.Close()
	for _, owned := range s.owned {
		err = errors.Join(err, owned.Close())
	}
	return err
}
