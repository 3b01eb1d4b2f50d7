package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/rpc"
)

const (
	monitorInterval = time.Second
	// silenceTimeout ends a connection whose server leaves a ping unanswered.
	// It outlasts a 10 s server pause, and leaves a call time for a second one.
	silenceTimeout = 12 * time.Second
	pingsPerLease  = 6
)

// connection is one stream to the server. Client.mu guards the fields below closed.
type connection struct {
	stream     *rpc.Conn
	receiver   *rpc.Receiver
	welcome    protocol.Welcome
	slowCounts [2]atomic.Int32 // see getSlowCount
	closed     chan struct{}

	// The server's clock showed at least serverClock at the local time clockReadAt.
	serverClock time.Duration
	clockReadAt time.Time
	// confirmedAt is the latest send time of an answered call. Every Recall
	// that the server sent before then has arrived.
	confirmedAt  time.Time
	isReasserted bool
	// unansweredSize bounds the bytes that may still be in the socket's send buffer.
	unansweredSize int
}

// getSlowCount returns the counter of recordLatency for the calls that wait for the disk, or for the others.
func (c *connection) getSlowCount(op protocol.Op) *atomic.Int32 {
	if op.IsMutation() || op == protocol.OpSync {
		return &c.slowCounts[1]
	}
	return &c.slowCounts[0]
}

func (c *connection) observeClockLocked(serverClock time.Duration, now time.Time) {
	c.serverClock, c.clockReadAt = serverClock, now
}

// enqueueLocked stamps and encodes the call. The stamp errs on the early side,
// so the server's clock passes it before the caller gives up.
func (c *connection) enqueueLocked(pending *call) {
	switch {
	case pending.isAbandoned:
		pending.request.Deadline = 0
	case pending.request.Op.IsMutation():
		pending.request.Deadline = c.serverClock + pending.expiry.Sub(c.clockReadAt) - deadlineMargin
	}
	pending.sentAt = time.Now()
	pending.sentSize = pending.estimateSize()
	c.unansweredSize += pending.sentSize
	c.stream.Enqueue(&pending.request)
}

// serveConnection delivers replies until the connection fails.
func (c *Client) serveConnection(connection *connection) error {
	defer context.AfterFunc(c.ctx, connection.stream.Close)()
	connection.receiver = c.newReceiver(connection)
	pending, holds := c.attachConnection(connection)
	defer c.detachConnection(connection)
	go c.monitorConnection(connection)
	go c.reportHolds(connection, pending, holds)
	return fmt.Errorf("connection lost: %w", connection.receiver.Run())
}

func (c *Client) newReceiver(connection *connection) *rpc.Receiver {
	reply := new(protocol.Reply)
	return rpc.NewReceiver(connection.stream, func() error {
		err := connection.stream.Read(reply)
		if err == nil {
			c.deliverReply(connection, reply)
			reply = new(protocol.Reply)
		}
		return err
	})
}

func (c *Client) deliverReply(connection *connection, reply *protocol.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastHeard = time.Now()
	connection.observeClockLocked(reply.Clock, c.lastHeard)
	if reply.Position > c.witness.Position {
		c.witness.Position, c.witness.Seal = reply.Position, reply.Seal
		c.discardRetainedLocked(reply.Position)
	}
	if reply.Recall != nil {
		c.startRecallLocked(connection, reply.Recall)
	} else if pending := c.calls[reply.Tag]; pending != nil {
		if pending.sentAt.After(connection.confirmedAt) {
			connection.confirmedAt = pending.sentAt
		}
		connection.unansweredSize -= pending.sentSize
		c.acceptReplyLocked(pending, reply)
	}
}

// monitorConnection renews the session and page leases, and closes a silent connection.
func (c *Client) monitorConnection(connection *connection) {
	ticker := time.NewTicker(monitorInterval)
	defer ticker.Stop()
	var ping *call
	for {
		select {
		case <-connection.closed:
			return
		case <-ticker.C:
		}
		c.mu.Lock()
		unconfirmed := time.Since(connection.confirmedAt)
		isBusy := len(c.calls)+len(c.retained) > 0 || len(c.holds.pages) > 0
		if unconfirmed > protocol.PageLease-monitorInterval {
			c.dropAllPagesLocked()
		}
		isPinging := ping != nil && c.calls[ping.request.Tag] == ping
		isSilent := isPinging && min(time.Since(ping.sentAt), time.Since(c.lastHeard)) >= silenceTimeout
		c.mu.Unlock()

		switch {
		case isSilent:
			connection.stream.Close()
		case isPinging:
		case unconfirmed >= connection.welcome.Lease/pingsPerLease, isBusy && unconfirmed >= monitorInterval/2:
			ping = c.startBoundCall(connection, &protocol.Request{Op: protocol.OpPing})
		}
	}
}
