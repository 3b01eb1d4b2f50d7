package cache

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// These bound the memory of one connection. A call beyond the first two is declined.
const (
	maxCallCount = 4 * protocol.CacheSlotCount
	maxCallSize  = 16 << 10
	// A mount that leaves 4 MiB of replies unread gets only declines after a further
	// maxBacklogCallCount requests, and is disconnected after maxBacklogRequestCount.
	maxBacklogCallCount, maxBacklogRequestCount = protocol.CacheSlotCount, 1 << 16
)

var errUnreadReplies = errors.New("the mount does not read its replies")

// mountConnection is the one connection of a mount process, for all of its volumes.
type mountConnection struct {
	server    *Server
	stream    *rpc.Conn
	host      string
	number    uint64
	ctx       context.Context // ends with the connection
	cancel    context.CancelCauseFunc
	callCount atomic.Int32 // decoded and not freed

	backlogRequestCount int // read since the stream last had space; the reader owns it

	mu          sync.Mutex
	attachments map[uint32]*attachment // nil once the connection has ended
	bulkQueue   []*call                // a goroutine sends these while there are any
}

// ServeMount serves a connection with pki.ProtocolCache from the named host, until it ends.
func (s *Server) ServeMount(socket net.Conn, host string) {
	m := &mountConnection{server: s, stream: rpc.NewConn(socket), host: host, number: s.connectionCount.Add(1), attachments: map[uint32]*attachment{}}
	defer m.stream.Close()
	s.mu.Lock()
	if s.ctx.Err() != nil {
		s.mu.Unlock()
		return
	}
	s.goroutines.Add(1)
	s.mu.Unlock()
	defer s.goroutines.Done()
	m.ctx, m.cancel = context.WithCancelCause(s.ctx)
	s.startReading(m)
	<-m.ctx.Done()
	if cause := context.Cause(m.ctx); errors.Is(cause, codec.ErrMalformed) {
		s.options.Logger.Warn("closed a mount's connection to the cache after a malformed frame", "host", host, "error", cause,
			"remedy", "run the same version of nelfs on both hosts")
	}
	m.mu.Lock()
	attachments := m.attachments
	m.attachments = nil
	m.mu.Unlock()
	for _, a := range attachments {
		a.detach()
	}
}

func (m *mountConnection) getStream() *rpc.Conn       { return m.stream }
func (m *mountConnection) closeWithError(cause error) { m.cancel(cause) }

// OnSocketClose ends the connection. The revocation of a host closes its sockets below TLS.
func (m *mountConnection) OnSocketClose() { m.cancel(net.ErrClosed) }

func (m *mountConnection) readFrame() ([]byte, error) {
	frame, err := m.stream.ReadSmallFrame()
	if !errors.Is(err, rpc.ErrLargeFrame) {
		return frame, err
	}
	var request protocol.Request
	if err := m.stream.Read(&request); err != nil {
		return nil, err
	}
	return codec.Append(nil, &request), nil
}

func (m *mountConnection) receiveFrame(w *worker) (size int, err error) {
	if err := m.ctx.Err(); err != nil {
		return 0, err
	}
	frame, err := m.readFrame()
	if err != nil {
		return 0, err
	}
	if m.backlogRequestCount++; m.stream.HasSpace() {
		m.backlogRequestCount = 0
	} else if m.backlogRequestCount > maxBacklogRequestCount {
		return 0, errUnreadReplies
	}
	c := m.newCall()
	if err = c.decodeFrame(&w.decoder, frame); err == nil && c.request.Tag == 0 && c.request.Op != protocol.OpDetach {
		err = fmt.Errorf("%w: a request has tag 0", codec.ErrMalformed)
	}
	if err != nil {
		c.free()
		return 0, err
	}
	m.mu.Lock()
	c.attachment = m.attachments[c.request.Attachment]
	m.mu.Unlock()
	w.dispatchCall(c)
	return len(frame), nil
}

func (w *worker) dispatchCall(c *call) {
	m, a, request := c.connection, c.attachment, &c.request
	switch {
	case request.Op == protocol.OpAttach:
		m.startAttachment(request)
		c.free()
	case request.Op == protocol.OpDetach:
		m.removeAttachment(request.Attachment, a)
		c.free()
	case a == nil || !a.isUsable():
		w.declineCall(c, unix.ENOTCONN)
	case request.Op == protocol.OpPing:
		w.reply = protocol.Reply{Count: uint64(a.volume.probePrimary())}
		w.sendReply(c, &w.reply)
	case !request.IsCacheable() || request.Slot >= protocol.CacheSlotCount || len(c.frame) > maxCallSize,
		m.callCount.Load() > maxCallCount || m.backlogRequestCount > maxBacklogCallCount:
		w.declineCall(c, 0)
	default:
		w.computeCall(c)
	}
}
