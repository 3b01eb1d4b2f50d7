package client

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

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

// HasWaitExpired reports whether timeout has passed since start, for a wait that depends on
// other calls. On a hard mount it must also have passed without a stalled call.
func (c *Client) HasWaitExpired(start time.Time, timeout time.Duration) bool {
	if time.Since(start) < timeout {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	limit := &c.outage.limit
	return !c.IsHard() || limit.stalledCount+c.outage.abandonedCount == 0 && time.Since(limit.lastStallEnd) >= timeout
}

// waitUntilServerIsHeard keeps a hard mount's mutation off a connection that is probably dead. A fatal
// signal can still cancel it then, and a new session can still send it. It returns false if timeout expires first.
func (c *Client) waitUntilServerIsHeard(timeout *callTimeout) bool {
	if !c.IsHard() || !timeout.call.request.Op.IsMutation() {
		return true
	}
	isSuspect := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		return timeout.isHardLocked() && c.connection != nil && c.outage.limit.stalledCount > 0 && c.isServerSilentLocked()
	}
	for isSuspect() {
		if !timeout.sleep(hardPollInterval) {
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
func (c *Client) waitToRepeat(request *protocol.Request, reply *protocol.Reply, start callStart) error {
	c.mu.Lock()
	c.releaseLocked(reply.GrantedFile, reply.Granted)
	c.logHardWaitLocked(request, time.Since(start.time))
	c.mu.Unlock()
	if !c.isKilled(request) {
		time.Sleep(hardRetryDelay)
	}
	if c.isKilled(request) {
		return unix.EINTR
	}
	return nil
}

func (c *Client) isKilled(request *protocol.Request) bool {
	return request.GetWaitingThread() != 0 && c.options.IsKilled(request.GetWaitingThread())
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
