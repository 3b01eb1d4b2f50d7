package client

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// On a hard mount a call has no timeout. The server sees no difference: each mutation has a deadline,
// and one that the server finds late is sent again. See journal/hard-mounts.md.

const (
	// hardPollInterval is how often a waiting call looks for the server's return.
	hardPollInterval = 50 * time.Millisecond
	// hardRetryDelay follows a call that the server has failed because of another client.
	hardRetryDelay = 200 * time.Millisecond
)

// SetHard selects whether calls wait for as long as the server is away. It applies to waiting calls too.
func (c *Client) SetHard(isHard bool) { c.isHard.Store(isHard) }

// IsHard reports whether calls wait for as long as the server is away.
func (c *Client) IsHard() bool { return c.isHard.Load() && !c.isClosing.Load() }

// waitUntilServerIsHeard keeps a hard mount's mutation off a connection that is probably dead. A fatal
// signal can still cancel it then, and a new session can still send it. It returns false if timeout expires first.
func (c *Client) waitUntilServerIsHeard(request *protocol.Request, timeout *expiry.Timeout) bool {
	if !c.IsHard() || !request.Op.IsMutation() {
		return true
	}
	isSuspect := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return timeout.IsHardLocked() && c.connection != nil && c.timeouts.HasStalledCallLocked() && c.timeouts.IsServerSilentLocked()
	}
	for isSuspect() {
		if !timeout.Sleep(hardPollInterval) {
			return false
		}
	}
	return true
}

// mustRepeatAfterTimeout reports whether reply, on a hard mount, says that the server has
// given up waiting for another client, before request had any effect.
func (c *Client) mustRepeatAfterTimeout(request *protocol.Request, reply *protocol.Reply) bool {
	if reply.Errno != unix.ETIMEDOUT || !c.IsHard() || isRepeated(request) || request.Op == protocol.OpAwaitRecalls {
		return false
	}
	return !request.Op.IsMutation() || reply.Count == 0 && len(reply.Entries) == 0
}

// waitToRepeat follows mustRepeatAfterTimeout, and gives EINTR if the request's thread has been killed.
func (c *Client) waitToRepeat(request *protocol.Request, reply *protocol.Reply, start expiry.Start) error {
	c.mu.Lock()
	c.holds.Release(reply.GrantedFile, reply.Granted)
	c.log.LogHardWait(request, time.Since(start.Time))
	c.mu.Unlock()
	if !c.timeouts.IsThreadKilled(request) {
		time.Sleep(hardRetryDelay)
	}
	if c.timeouts.IsThreadKilled(request) {
		return unix.EINTR
	}
	return nil
}

// waitForConnection is the part of a lock wait that a hard mount spends in an outage. It gives EINTR once ctx ends.
func (c *Client) waitForConnection(ctx context.Context) error {
	for c.IsHard() && c.getConnection() == nil {
		select {
		case <-ctx.Done():
			return unix.EINTR
		case <-time.After(hardPollInterval):
		}
	}
	return nil
}
