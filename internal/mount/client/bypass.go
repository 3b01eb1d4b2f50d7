package client

import (
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// On a slow link the main connection's pings and progress reports queue behind its data. While
// that data is being transferred, the client also pings on a bypass: a secondary connection that
// carries nothing else. As on any secondary connection, a reply is delivered after the recalls
// that precede it, so it may renew the page lease. A main connection that transfers nothing gets
// no bypass pings, so its calls time out.

const (
	bypassPingInterval = monitorInterval / 2
	// bypassIdleTimeout after the last congestion, the bypass is closed.
	bypassIdleTimeout = 10 * time.Second
)

// bypassState belongs to a main connection. Client.mu guards it.
type bypassState struct {
	traffic rpc.TrafficSample // of the main connection
	// congestedAt is the latest tick at which the main connection was transferring data, with a ping unanswered.
	congestedAt time.Time
	// confirmedAt is the value of congestedAt at the server's latest report on the bypass.
	confirmedAt time.Time
	isRunning   bool
}

// checkCongestionLocked runs once in each monitorInterval. isPinging: an earlier tick's ping is unanswered.
func (c *Client) checkCongestionLocked(main *connection, isPinging bool) {
	bypass := &main.bypass
	if isTransferring := main.stream.SampleTraffic(&bypass.traffic); !isTransferring || !isPinging {
		return
	}
	bypass.congestedAt = time.Now()
	if !bypass.isRunning && main.secondaries.IsAllowed && c.options.MaxSecondaryCount > 0 {
		bypass.isRunning = true
		go c.runBypass(main)
	}
}

func (c *Client) runBypass(main *connection) {
	if err := c.pingWhileCongested(main); err != nil {
		c.logger.Debug("the bypass connection has failed", "error", err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	main.bypass.isRunning = false
}

func (c *Client) pingWhileCongested(main *connection) error {
	stream, err := c.dialSecondary(main)
	if err != nil {
		return err
	}
	defer stream.Close()
	ticker := time.NewTicker(bypassPingInterval)
	defer ticker.Stop()
	for {
		c.mu.Lock()
		congestionAge := time.Since(main.bypass.congestedAt)
		c.mu.Unlock()
		if congestionAge > bypassIdleTimeout {
			return nil
		} else if congestionAge <= expiry.MaxFrameGap {
			if err := c.exchangeBypassPing(main, stream); err != nil {
				return err
			}
		}
		select {
		case <-main.closed:
			return nil
		case <-ticker.C:
		}
	}
}

// exchangeBypassPing returns once the reply has arrived, which may still wait for a recall.
func (c *Client) exchangeBypassPing(main *connection, stream *rpc.Conn) error {
	c.mu.Lock()
	if c.connection != main {
		c.mu.Unlock()
		return nil
	}
	ping := &call{request: protocol.Request{Op: protocol.OpPing, Deadline: c.getCommonDeadlineLocked(main)}, isBound: true, done: make(chan struct{})}
	c.registerLocked(ping)
	main.stampLocked(ping)
	request := ping.request
	c.mu.Unlock()
	stream.Send(&request)
	for isAnswered := false; !isAnswered; {
		frame := new(protocol.Reply)
		err := stream.ReadWithin(frame, 0, expiry.SilenceTimeout)
		isAnswered = frame.Tag == request.Tag
		c.mu.Lock()
		switch {
		case c.connection != main: // detachConnection has finished ping
		case err != nil:
			c.finishLocked(ping, nil, err)
		case isAnswered:
			c.deliverAfterRecallsLocked(main, frame)
		default:
			main.bypass.confirmedAt = main.bypass.congestedAt
			c.deliverReplyLocked(main, frame)
		}
		c.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
