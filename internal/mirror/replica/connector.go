package replica

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// recordOverhead is counted for each read and write. It exceeds the cipher blocks that a short record adds.
	recordOverhead = 64

	redialDelay = 20 * time.Millisecond
)

// meteredSocket counts the traffic of both directions.
type meteredSocket struct {
	net.Conn
	trafficSize atomic.Int64
}

// NetConn returns the wrapped connection.
func (s *meteredSocket) NetConn() net.Conn { return s.Conn }

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	size, err := s.Conn.Read(buffer)
	if size > 0 {
		s.trafficSize.Add(int64(size + recordOverhead))
	}
	return size, err
}

func (s *meteredSocket) Write(data []byte) (int, error) {
	s.trafficSize.Add(int64(len(data) + recordOverhead))
	return s.Conn.Write(data)
}

// abort closes the socket without waiting to send a TLS alert.
func (s *meteredSocket) abort() {
	_ = s.SetDeadline(time.Unix(1, 0))
	_ = s.Close()
}

// connector provides the successive connections of one channel or log stream. Once a connection has carried
// maxTrafficSize, it dials the replacement in the background, since a slow handshake would get the standby dropped.
// At twice that size, which is still within the limit of a TLS key, the connection is closed in any case.
type connector struct {
	options *FollowerOptions
	ctx     context.Context // ends at close
	cancel  context.CancelFunc
	dials   sync.WaitGroup

	mu          sync.Mutex
	isDialing   bool
	replacement *meteredSocket // or nil
}

func newConnector(options *FollowerOptions) *connector {
	ctx, cancel := context.WithCancel(context.Background())
	return &connector{options: options, ctx: ctx, cancel: cancel}
}

func (c *connector) takeReplacement() *meteredSocket {
	c.mu.Lock()
	defer c.mu.Unlock()
	socket := c.replacement
	c.replacement = nil
	return socket
}

// connect returns the replacement, or else dials.
func (c *connector) connect(ctx context.Context) (*meteredSocket, error) {
	if socket := c.takeReplacement(); socket != nil {
		return socket, nil
	}
	socket, err := c.options.Dial(ctx)
	return &meteredSocket{Conn: socket}, err
}

// isReplacementDue reports whether the caller must close socket and call connect. It never blocks.
func (c *connector) isReplacementDue(socket *meteredSocket) bool {
	trafficSize := socket.trafficSize.Load()
	if trafficSize < c.options.maxTrafficSize {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.replacement != nil || trafficSize >= 2*c.options.maxTrafficSize {
		return true
	}
	if !c.isDialing && c.ctx.Err() == nil {
		c.isDialing = true
		c.dials.Go(c.dialReplacement)
	}
	return false
}

func (c *connector) dialReplacement() {
	socket, err := c.options.Dial(c.ctx)
	if err != nil {
		waitForRedial(c.ctx)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.isDialing = false; err == nil {
		c.replacement = &meteredSocket{Conn: socket}
	}
}

// close leaves the sockets that connect has returned to their owner.
func (c *connector) close() {
	c.mu.Lock()
	c.cancel()
	c.mu.Unlock()
	c.dials.Wait()
	if socket := c.takeReplacement(); socket != nil {
		socket.abort()
	}
}

// waitForRedial returns false if ctx has ended.
func waitForRedial(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(redialDelay):
		return true
	}
}
