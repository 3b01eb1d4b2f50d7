package client

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/mount/linkclock"
	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	monitorInterval = time.Second
	// silenceTimeout ends a connection whose server leaves a ping unanswered.
	// It outlasts a 10 s server pause, and leaves a call time for a second one.
	silenceTimeout = 12 * time.Second
	pingsPerLease  = 6
)

// connection is the main stream to the server. Client.mu guards the fields below closed.
type connection struct {
	stream     *rpc.Conn
	receiver   *rpc.Receiver
	hello      protocol.Hello
	welcome    protocol.Welcome
	slowCounts [2]atomic.Int32 // see getSlowCount
	closed     chan struct{}

	// The server's clock showed at least serverClock at the local time clockReadAt.
	serverClock time.Duration
	clockReadAt time.Time
	// confirmedAt is the latest send time of an answered call. Every Recall
	// that the server sent before then has arrived. Like call.sentAt it is a
	// time of bootclock, since the page lease also runs out during a suspend.
	confirmedAt time.Time
	// leaseExpiredAt is the latest time at which a reply arrived after the end of the page lease.
	leaseExpiredAt time.Time
	isReasserted   bool
	// endReassertionLocked is nil unless beginReassertionLocked has set it.
	endReassertionLocked func()
	// unansweredSize bounds the bytes that may still be in the socket's send buffer.
	unansweredSize int
	reports        reportHistory
	ownDelay       schedulingDelay
	linkClock      linkclock.Clock
	features       protocol.Features // those that both sides have

	secondaries secondaryPool
	bypass      bypassState
	renewal     renewal
	caches      cacheState
	// These count stream alone, without the secondary connections.
	lastFrame   time.Time
	recallCount uint64
}

// getSlowCount returns the counter of recordLatency for the calls that wait for the disk, or for the others.
func (c *connection) getSlowCount(op protocol.Op) *atomic.Int32 {
	if op.IsMutation() || op == protocol.OpSync {
		return &c.slowCounts[1]
	}
	return &c.slowCounts[0]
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
	remaining := pending.timeout.updateExpiryLocked().Sub(c.clockReadAt)
	return c.serverClock + remaining - max(deadlineMargin, remaining/100*maxClockRatePercent)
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
	connection.secondaries.isAllowed = reply.AllowsSecondary
	connection.caches.noteFrameLocked(reply, connection.recallCount)
	isRecall, isReport := reply.Recall != nil, reply.Status == protocol.StatusProgress
	c.deliverReplyLocked(connection, reply)
	connection.lastFrame = c.lastHeard
	switch {
	case isRecall:
		connection.recallCount++
		c.deliverEarlyRepliesLocked(connection)
	case isReport:
		hasLostCall := c.countReportLocked(&connection.secondaries)
		if hasLostCall {
			c.nextSecondaryDial = time.Now().Add(secondaryBackoff)
			connection.stream.Close()
		}
	}
}

// deliverReplyLocked handles a frame. A reply then belongs to the goroutine that waits for it.
func (c *Client) deliverReplyLocked(connection *connection, reply *protocol.Reply) {
	now := time.Now()
	history := &connection.reports
	if history.silenceLength += now.Sub(c.lastHeard); history.silenceLength > maxFrameGap+connection.ownDelay.get(now) {
		history.silenceEnd = now
	}
	if reply.Recall == nil {
		history.silenceLength = 0
	}
	c.lastHeard = now
	connection.observeClockLocked(reply.Clock, c.lastHeard)
	if reply.Position > c.witness.Position {
		c.witness.Position, c.witness.Seal = reply.Position, reply.Seal
		c.discardRetainedLocked(reply.Position)
	}
	if reply.Recall != nil {
		c.holds.noteRecall(reply.Recall)
		c.startRecallLocked(connection, reply.Recall)
	} else if reply.Status == protocol.StatusProgress {
		c.acceptProgressLocked(connection, reply)
	} else if reply.Status == protocol.StatusWaiting {
		c.detachLocked(c.calls[reply.Tag], reply)
	} else if pending := c.calls[reply.Tag]; pending != nil {
		answeredAt := bootclock.Now()
		connection.renewPageLeaseLocked(pending, answeredAt)
		c.readWindow.noteReply(pending, reply, connection.linkClock.MeasureDelay(reply.Clock, now, answeredAt.Sub(pending.sentAt)), now)
		connection.unansweredSize -= pending.sentSize
		connection.caches.noteReplyLocked(&pending.request, reply, answeredAt.Sub(pending.sentAt))
		if pending.request.Op == protocol.OpLocate {
			c.holds.mayHoldDirectory = true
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
		c.holds.pageDrops = slices.DeleteFunc(c.holds.pageDrops, isClosed)
		isBusy := len(c.retained)+len(c.holds.pages)+len(c.holds.pageDrops) > 0 || c.hasCallForPrimaryLocked()
		if unconfirmed > pageLeaseTime {
			c.dropAllPagesLocked()
		}
		c.holds.ageReleases()
		c.forgetRecallsLocked(connection)
		connection.ownDelay.noteTick(time.Now())
		hasStalledCall := c.outage.limit.stalledCount > 0
		isPinging := ping != nil && c.calls[ping.request.Tag] == ping
		c.checkCongestionLocked(connection, isPinging)
		silenceLength := min(time.Since(connection.lastFrame), time.Since(connection.bypass.confirmedAt))
		isSilent := isPinging && time.Now().After(c.getLateRunEndLocked()) &&
			min(bootclock.Since(ping.sentAt), silenceLength) >= connection.reports.getSilenceTimeout(connection.lastFrame)
		// Replies on secondary connections renew the leases, but show nothing about this one.
		isBypassed := len(connection.secondaries.busy) > 0 || c.lastHeard.After(connection.lastFrame)
		connection.secondaries.sampleTrafficLocked()
		connection.secondaries.closeUnusedLocked(c.hasReachedKeyLimit)
		c.checkKeyLocked(connection)
		c.mu.Unlock()

		if hasStalledCall {
			probeRunQueue()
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
