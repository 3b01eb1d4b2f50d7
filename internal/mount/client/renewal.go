package client

import (
	"context"
	"net"
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Go never changes a TLS connection's keys, so the client replaces one that has carried Options.MaxTrafficSize.
// A secondary connection is closed between two calls. For the main one, the client first completes the successor's
// TLS handshake, and then continues as after a lost connection, except that the kernel keeps its pages.
// A main connection that no longer needs its relay is replaced in the same way.
//
// Invariant: pages outlast a connection only within its page lease, and only if the next one reaches the same session
// in the same start of the volume. That server still counts the earlier holds, and sends the unacknowledged recalls again.

// renewalPingTimeout bounds the wait for a fresh page lease before the main connection is closed.
const renewalPingTimeout = time.Second

// renewal is the replacement of a main connection. Client.mu guards it.
type renewal struct {
	isRunning bool
	nextDial  time.Time
	socket    net.Conn // the successor's; runConnections takes it over
}

// checkKeyLocked runs once in each monitorInterval, after the traffic has been sampled.
func (c *Client) checkKeyLocked(main *connection) {
	if state := &main.renewal; (main.bypass.traffic.GetMaxSize() >= c.options.MaxTrafficSize || main.stream.IsSuperseded()) && !state.isRunning && time.Now().After(state.nextDial) {
		state.isRunning = true
		go c.renewConnection(main)
	}
}

func (c *Client) renewConnection(main *connection) {
	ctx, cancel := context.WithTimeout(c.ctx, expiry.SilenceTimeout)
	defer cancel()
	socket, err := c.options.Dial(ctx)
	if err == nil {
		select {
		case <-c.startPing(main).done:
		case <-time.After(renewalPingTimeout):
		}
	}
	c.mu.Lock()
	isCurrent, isOverdue := c.connection == main, main.bypass.traffic.GetMaxSize()/2 >= c.options.MaxTrafficSize
	if err != nil {
		main.renewal = renewal{nextDial: time.Now().Add(maxIdleBackoff)}
	} else if isCurrent {
		main.renewal.socket = socket
	}
	c.mu.Unlock()
	if err == nil && !isCurrent {
		socket.Close()
	} else if err == nil || isOverdue { // the latter is an ordinary loss, after which the calls wait for a connection
		main.stream.Close()
	}
}

// keepPagesLocked replaces DropAllPagesLocked for a connection that ends because it has a successor.
func (c *Client) keepPagesLocked(previous *connection) {
	time.AfterFunc(pageLeaseTime-bootclock.Since(previous.confirmedAt), func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.connection == nil || bootclock.Since(c.connection.confirmedAt) >= pageLeaseTime {
			c.recalls.DropAllPagesLocked()
		}
	})
}

// inheritPagesLocked precedes the attachment of next, whose socket previous has dialed.
func (c *Client) inheritPagesLocked(next, previous *connection) {
	isSameStart := func(a, b protocol.Witness) bool { return a.Epoch == b.Epoch && a.Nonce == b.Nonce }
	if next.welcome.Session != previous.welcome.Session || !isSameStart(next.welcome.Witness, previous.welcome.Witness) ||
		bootclock.Since(previous.confirmedAt) >= pageLeaseTime {
		c.recalls.DropAllPagesLocked()
	} else {
		next.confirmedAt = previous.confirmedAt // the repeated recalls follow the Welcome
	}
}
