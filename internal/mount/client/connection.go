package client

import (
	"context"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/linkclock"
	"nelmark.example/nelfs/internal/mount/profile"
	"nelmark.example/nelfs/internal/mount/secondary"
	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	monitorInterval = expiry.TickInterval
	pingsPerLease   = 6
)

// connection is the main stream to the server. Client.mu guards the fields below closed.
type connection struct {
	stream    *rpc.Conn
	receiver  *rpc.Receiver
	hello     protocol.Hello
	welcome   protocol.Welcome
	latencies [2]latencyHistory // see getLatencies
	closed    chan struct{}

	// The server's clock showed at least serverClock at the local time clockReadAt.
	serverClock time.Duration
	clockReadAt time.Time
	// confirmedAt is the latest send time of an answered call. Every Recall
	// that the server sent before then has arrived. Like call.sentAt it is a
	// time of bootclock, since the page lease also runs out during a suspend.
	confirmedAt time.Time
	// leaseExpiredAt is the latest time at which a reply arrived after the end of the page lease.
	leaseExpiredAt       time.Time
	isReasserted         bool
	endReassertionLocked func()
	// unansweredSize bounds the bytes that may still be in the socket's send buffer.
	unansweredSize int
	reports        expiry.History
	linkClock      linkclock.Clock
	features       protocol.Features // those that both sides have

	earlyReplies []*protocol.Reply // have overtaken a recall
	secondaries  secondary.Pool
	bypass       bypassState
	renewal      renewal
	caches       cacheState
	// These count stream alone, without the secondary connections.
	lastFrame   time.Time
	recallCount uint64
}

// observeClockLocked ignores a frame that a later one has overtaken on a secondary connection.
func (c *connection) observeClockLocked(serverClock time.Duration, now time.Time) {
	if serverClock >= c.serverClock {
		c.serverClock, c.clockReadAt = serverClock, now
	}
}

// getDeadlineLocked errs on the early side, so the server's clock passes the
// result before the caller of pending gives up.
func (c *connection) getDeadlineLocked(pending *call) time.Duration {
	remaining := pending.timeout.UpdateExpiryLocked().Sub(c.clockReadAt)
	return c.serverClock + remaining - max(expiry.DeadlineMargin, remaining/100*maxClockRatePercent)
}

// enqueueLocked stamps and encodes the call.
func (c *connection) enqueueLocked(pending *call) {
	c.stampLocked(pending)
	pending.sentSize = pending.request.EstimateSize()
	c.unansweredSize += pending.sentSize
	pending.copyDeferrableDataLocked()
	c.stream.EnqueueRequest(&pending.request, pending.ownsData)
}

func (c *connection) stampLocked(pending *call) {
	switch {
	case pending.isAbandoned:
		pending.request.Deadline = 0
	case pending.request.Op.IsMutation():
		pending.request.Deadline = c.getDeadlineLocked(pending)
	}
	pending.isRetransmitted, pending.sentAt = !pending.sentAt.IsZero(), bootclock.Now()
	pending.cached = cachedCall{}
	c.markTimedLocked(&pending.request)
}

// markTimedLocked asks for the server's times if a profile records the request.
func (c *connection) markTimedLocked(request *protocol.Request) {
	request.IsTimed = profile.IsRecorded(request.GetWaitingThread()) && c.features&protocol.FeatureTiming != 0
}

// serveConnection delivers replies until the connection fails.
func (c *Client) serveConnection(connection, renewed *connection) error {
	defer context.AfterFunc(c.ctx, connection.stream.Close)()
	var err error
	if connection.receiver, err = c.newReceiver(connection); err != nil {
		connection.stream.Close()
		return err
	}
	pending, holds := c.attachConnection(connection, renewed)
	defer c.detachConnection(connection)
	go c.monitorConnection(connection)
	go c.reportHolds(connection, pending, holds)
	if renewed != nil { // the inherited page lease is short
		c.startPing(connection)
	}
	return fmt.Errorf("connection lost: %w", connection.receiver.Run())
}

func (c *Client) newReceiver(connection *connection) (*rpc.Receiver, error) {
	reply := new(protocol.Reply)
	return rpc.NewDirectReceiver(connection.stream, func() error {
		err := connection.stream.Read(reply)
		if err == nil {
			c.acceptMainFrame(connection, reply)
			reply = new(protocol.Reply)
		}
		return err
	})
}

func (c *Client) acceptMainFrame(connection *connection, reply *protocol.Reply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	connection.secondaries.IsAllowed = reply.AllowsSecondary
	connection.caches.noteFrameLocked(reply, connection.recallCount)
	isRecall, isReport := reply.Recall != nil, reply.Status == protocol.StatusProgress
	c.deliverReplyLocked(connection, reply)
	connection.lastFrame = c.lastHeard
	switch {
	case isRecall:
		connection.recallCount++
		c.deliverEarlyRepliesLocked(connection)
	case isReport:
		hasLostCall := connection.secondaries.CountReport(c.findTimeoutLocked)
		if hasLostCall {
			c.nextSecondaryDial = time.Now().Add(secondaryBackoff)
			connection.stream.Close()
		}
	}
}

// deliverReplyLocked handles a frame. A reply then belongs to the goroutine that waits for it.
func (c *Client) deliverReplyLocked(connection *connection, reply *protocol.Reply) {
	now := time.Now()
	connection.reports.NoteFrame(reply, now.Sub(c.lastHeard), now)
	c.lastHeard = now
	connection.observeClockLocked(reply.Clock, c.lastHeard)
	if reply.Position > c.witness.Position {
		c.witness.Position, c.witness.Seal = reply.Position, reply.Seal
		c.retained.Discard(reply.Position)
	}
	if reply.Recall != nil {
		c.holds.NoteRecall(reply.Recall)
		c.recalls.StartLocked(reply.Recall)
	} else if reply.Status == protocol.StatusProgress {
		c.timeouts.AcceptReportLocked(&connection.reports, reply, now)
	} else if reply.Status == protocol.StatusWaiting {
		c.detachLocked(c.calls[reply.Tag], reply)
	} else if pending := c.calls[reply.Tag]; pending != nil {
		answeredAt := bootclock.Now()
		connection.renewPageLeaseLocked(pending, answeredAt)
		c.NoteReply(&pending.request, reply, pending.earlierReceivedSize, connection.linkClock.MeasureDelay(reply.Clock, now, answeredAt.Sub(pending.sentAt)), now)
		connection.unansweredSize -= pending.sentSize
		connection.caches.noteReplyLocked(&pending.request, reply, answeredAt.Sub(pending.sentAt))
		if pending.request.Op == protocol.OpLocate {
			c.holds.MayHoldDirectory = true
		}
		c.acceptReplyLocked(pending, reply)
	}
}

// monitorConnection renews the session and page leases, and closes a silent connection.
func (c *Client) monitorConnection(connection *connection) {
	var ping *call
	for {
		select {
		case <-connection.closed:
			return
		case <-time.After(c.options.UntilNextTick(monitorInterval)):
		}
		c.mu.Lock()
		unconfirmed := bootclock.Since(connection.confirmedAt)
		isBusy := !c.retained.IsEmpty() || c.recalls.MayHavePagesLocked() || c.hasCallForPrimaryLocked()
		if unconfirmed > pageLeaseTime {
			c.recalls.DropAllPagesLocked()
		}
		c.holds.AgeReleases()
		c.forgetRecallsLocked(connection)
		connection.reports.OwnDelay.NoteTick(time.Now())
		hasStalledCall := c.timeouts.HasStalledCallLocked()
		isPinging := ping != nil && c.calls[ping.request.Tag] == ping
		c.checkCongestionLocked(connection, isPinging)
		silenceLength := min(time.Since(connection.lastFrame), time.Since(connection.bypass.confirmedAt))
		isSilent := isPinging && time.Now().After(c.timeouts.GetLateRunEndLocked()) &&
			min(bootclock.Since(ping.sentAt), silenceLength) >= connection.reports.GetSilenceTimeout(connection.lastFrame)
		// Replies on secondary connections renew the leases, but show nothing about this one.
		isBypassed := connection.secondaries.HasCalls() || c.lastHeard.After(connection.lastFrame)
		connection.secondaries.Sweep(c.options.MaxTrafficSize)
		c.checkKeyLocked(connection)
		c.mu.Unlock()

		if hasStalledCall {
			expiry.ProbeRunQueue()
		}
		switch {
		case isSilent:
			connection.stream.Close()
		case isPinging:
		case hasStalledCall, isBypassed, unconfirmed >= connection.welcome.Lease/pingsPerLease, isBusy && unconfirmed >= monitorInterval/2:
			ping = c.startPing(connection)
		}
	}
}

// startPing also extends the deadlines of the mutations that have been sent.
func (c *Client) startPing(connection *connection) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.startBoundCallLocked(connection, &protocol.Request{Op: protocol.OpPing, Deadline: c.getCommonDeadlineLocked(connection)})
}
