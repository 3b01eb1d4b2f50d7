package client

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// WaitForLock blocks until the OpLock in request may succeed, for as long as
// the server is alive. It returns EDEADLK, EINTR once ctx ends, ETIMEDOUT, or
// the error that the OpLock would give. It holds no slot.
func (c *Client) WaitForLock(ctx context.Context, request *protocol.Request) error {
	wait := *request
	wait.Op = protocol.OpWaitLock
	connection := c.getConnection()
	if connection == nil {
		return c.waitForConnection(ctx) // or else the next OpLock does
	}
	pending := c.startBoundCall(connection, &wait)
	select {
	case <-pending.done:
	case <-ctx.Done():
		// The server ends the wait before it reads this owner's next call, so the
		// wait cannot appear in a later deadlock cycle.
		c.startBoundCall(connection, &protocol.Request{Op: protocol.OpCancel, Offset: pending.request.Tag})
		return unix.EINTR
	}
	if pending.err == nil {
		return pending.reply.GetError()
	}
	if c.IsHard() {
		return c.waitForConnection(ctx)
	}
	// The timeout counts from the server's last sign of life.
	c.mu.Lock()
	silence := min(time.Since(c.lastHeard), expiry.SilenceTimeout+2*monitorInterval)
	c.mu.Unlock()
	wait.Op = protocol.OpTestLock
	_, err := c.callFrom(&wait, nil, expiry.Start{Time: time.Now().Add(-silence), Progress: c.timeouts.GetProgress()})
	return err
}
