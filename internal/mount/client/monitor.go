package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// Monitor counts the calls of several Clients together. The zero value is ready.
type Monitor struct {
	metrics.Monitor[*Client]
	// FailureCount is the calls that got no result from their server.
	FailureCount atomic.Uint64
	clients      sync.Map // the keys are the open Clients
}

// PathFinder is a Kernel that knows the local paths of the files in use.
// FindPath runs under the Client's lock, so it must not block or use the Client.
type PathFinder interface {
	FindPath(file protocol.FileID) (path string, isKnown bool)
}

func (c *Client) startMonitoring() {
	dial := c.options.Dial
	c.options.Dial = func(ctx context.Context) (net.Conn, error) {
		socket, err := dial(ctx)
		if rpc.IsSecondaryDial(ctx) {
			return socket, err
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		c.log.RecordDial(socket, err)
		return socket, err
	}
	if monitor := c.options.Monitor; monitor != nil {
		monitor.clients.Store(c, nil)
		context.AfterFunc(c.ctx, func() { monitor.clients.Delete(c) })
	}
}

// recordCall counts a call that began when metrics.ReadClock returned start. The caller does not hold c.mu.
func (c *Client) recordCall(request *protocol.Request, reply *protocol.Reply, err error, start time.Duration) {
	monitor := c.options.Monitor
	if monitor == nil {
		return
	}
	if err != nil {
		monitor.FailureCount.Add(1)
		errno, _ := errors.AsType[unix.Errno](err)
		reply = &protocol.Reply{Errno: errno}
	}
	monitor.Record(c, request, reply, start)
}

// logWithLock calls a method of c.log for a caller that does not hold c.mu.
func (c *Client) logWithLock(log func(*protocol.Request), request *protocol.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	log(request)
}

// FindPath returns the local path of location or, if that is unknown, one that starts at an inode number.
func (c *Client) FindPath(location *protocol.Location) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.log.FindPath(location)
}
