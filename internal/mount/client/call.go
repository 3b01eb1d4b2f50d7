package client

import (
	"bytes"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/admission"
	"nelmark.example/nelfs/internal/mount/cacheroute"
	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/secondary"
	"nelmark.example/nelfs/internal/mount/transfer"
	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// maxClockRatePercent is how much slower than the client's the server's clock may run.
	maxClockRatePercent = 5
)

// call is a request that has not been answered. Client.mu guards its fields.
type call struct {
	request  protocol.Request
	writer   *Writer         // nil unless it is a Writer's write
	timeout  *expiry.Timeout // nil if the call started as bound, or was abandoned in another process
	sentAt   time.Time       // zero if it was never sent
	sentSize int             // its share of connection.unansweredSize
	// earlierReceivedSize is GetReceivedSize when the call got its tag.
	earlierReceivedSize uint64
	// isBound: the call has meaning only on the connection that carried it. It
	// has no slot or token, and fails when that connection ends.
	isBound bool
	// detachedAt is when StatusWaiting made the call bound. Any other bound call has no timeout.
	detachedAt time.Time
	// isAbandoned: the caller has given up. The call keeps its slot, and is
	// still retransmitted, so that its outcome is settled and logged.
	isAbandoned     bool
	isRetransmitted bool
	isExcused       bool // it was abandoned while detached or by a killed thread, and is no part of an outage
	ownsData        bool // request.Data is a copy; see copyDeferrableDataLocked

	lateRead *lateRead // nil unless a reply has outlived the page lease
	cached   cachedCall

	ticket admission.Ticket

	done  chan struct{} // closed once reply or err is set
	reply *protocol.Reply
	err   error
}

// copyDeferrableDataLocked precedes any use of a deferrable call's data that may outlast its caller's wait.
func (c *call) copyDeferrableDataLocked() {
	if c.request.Flags&protocol.FlagDeferrable != 0 && !c.ownsData {
		c.request.Data, c.ownsData = bytes.Clone(c.request.Data), true
	}
}

// hasFailedWriter reports whether the call would write beyond bytes that may be
// missing. One that the server may still be running must wait for its reply.
func (c *call) hasFailedWriter() bool {
	return c.writer != nil && !c.isAbandoned && (c.writer.state.HasLostWrites || c.writer.state.HasFailed && c.sentAt.IsZero())
}

// Call sends request and returns the reply, whose Errno is the result. An
// error is ETIMEDOUT or EIO, or EINTR if the waiting thread has been killed. It means
// that the outcome of a mutation is unknown: it was applied once or never will be.
//
// The caller must Release each hold in Reply.Granted except HoldPages. Call
// keeps no reference to request.
func (c *Client) Call(request *protocol.Request) (*protocol.Reply, error) {
	if request.Op == protocol.OpWrite && request.Flags&protocol.FlagDeferrable != 0 {
		return &protocol.Reply{Errno: unix.EINVAL}, nil // only a Writer retains it
	}
	return c.call(request, nil)
}

// call is Call for the writes of writer, which may be nil.
func (c *Client) call(request *protocol.Request, writer *Writer) (reply *protocol.Reply, err error) {
	spin.RestorePolicy()
	start := metrics.ReadClock()
	defer func() { c.recordCall(request, reply, err, start) }()
	if request.Op == protocol.OpWrite && len(request.Data) > protocol.MaxDataSize {
		start := c.timeouts.NewStart()
		return transfer.WriteParts(c.ctx, request, func(next *protocol.Request) (*protocol.Reply, error) {
			if next.Op == protocol.OpStage {
				return c.callFrom(next, nil, start)
			}
			return c.callFrom(next, writer, start)
		})
	}
	return c.callFrom(request, writer, c.timeouts.NewStart())
}

// transmitCall waits for the reply to pending. Only a detached call can give ECONNRESET or StatusLate.
func (c *Client) transmitCall(pending *call, start expiry.Start) (*protocol.Reply, error) {
	request := &pending.request
	if errno := request.CheckLimits(); errno != 0 {
		return &protocol.Reply{Errno: errno}, nil
	}
	timeout := c.startTimeout(pending, start)
	defer timeout.Stop()
	if !c.isAvailable(timeout) {
		c.logWithLock(c.log.LogRefusal, request)
		return nil, unix.ETIMEDOUT
	}
	if !c.waitUntilServerIsHeard(request, timeout) || !c.waitForAbandonedWrite(request, timeout) || !c.waitForStalePages(request, timeout) ||
		!c.waitForAcknowledgedPages(request, timeout) || !c.waitForResentCalls(timeout) || !c.admitCall(pending, timeout) {
		if !timeout.IsKilled {
			c.logWithLock(c.log.LogUnexecuted, request)
		}
		return nil, timeout.GetError()
	}
	isDone := func() bool { return signalchan.IsClosed(pending.done) }
	if connection, direct, route := c.startCall(pending); connection != nil {
		start, latencies := time.Now(), connection.getLatencies(request.Op)
		pollTime := latencies.polling.getWaitTime(spinTimeout)
		switch {
		case direct != nil:
			c.exchangeDirectly(connection, direct, pending, pollTime)
		case route != nil:
			route.Await(pollTime, pending.done)
		default:
			connection.receiver.WaitUntil(pollTime, latencies.sleeping.getWaitTime(directWaitTime), isDone)
		}
		defer func() { latencies.record(time.Since(start)) }()
	}
	if !isDone() && !timeout.WaitFor(pending.done) {
		if c.withdrawFromCaches(pending); c.abandonCall(pending) {
			return nil, timeout.GetError()
		}
	}
	return pending.reply, pending.err
}

// admitCall takes a slot or a token, and returns false if timeout expires first.
func (c *Client) admitCall(pending *call, timeout *expiry.Timeout) (isAdmitted bool) {
	pending.ticket, isAdmitted = c.admission.Admit(&pending.request, timeout)
	return isAdmitted
}

// startCall returns the connection that carries the call, or nil. If it also
// returns a secondary connection or a route to a cache, the caller must send the request with that.
func (c *Client) startCall(pending *call) (*connection, *secondary.Connection, *cacheroute.Call) {
	c.mu.Lock()
	connection := c.connection
	c.registerLocked(pending)
	switch {
	case c.isClosing.Load(), pending.hasFailedWriter(), c.recalls.IsStaleWritebackLocked(&pending.request):
		c.finishLocked(pending, nil, unix.EIO)
	case connection != nil:
		if route := c.routeToCacheLocked(connection, pending); route != nil {
			c.mu.Unlock()
			return connection, nil, route
		}
		if direct := c.takeSecondaryLocked(connection, pending); direct != nil {
			c.mu.Unlock()
			return connection, direct, nil
		}
		c.enqueueWithReleasesLocked(connection, pending)
	default:
		signalchan.Trigger(c.dialTrigger)
	}
	isInline := connection != nil && connection.unansweredSize <= rpc.MaxInlineSize
	c.mu.Unlock()
	if connection != nil {
		connection.stream.FlushRequests(isInline)
	}
	return connection, nil, nil
}

// startBoundCall sends request on connection and no other.
func (c *Client) startBoundCall(connection *connection, request *protocol.Request) *call {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.startBoundCallLocked(connection, request)
}

func (c *Client) startBoundCallLocked(connection *connection, request *protocol.Request) *call {
	pending := &call{request: *request, isBound: true, done: make(chan struct{})}
	c.registerLocked(pending)
	if c.connection != connection {
		c.finishLocked(pending, nil, unix.ECONNRESET)
		return pending
	}
	c.enqueueWithReleasesLocked(connection, pending)
	go connection.stream.Flush()
	return pending
}

// registerLocked gives the call a new tag and sequence number.
func (c *Client) registerLocked(pending *call) {
	c.lastTag++
	pending.request.Tag, pending.earlierReceivedSize = c.lastTag, c.GetReceivedSize()
	if pending.request.Op.IsMutation() {
		pending.request.Sequence = c.lastTag
	}
	c.calls[c.lastTag] = pending
}

// acceptReplyLocked handles the reply to a call on the current connection.
func (c *Client) acceptReplyLocked(pending *call, reply *protocol.Reply) {
	if !pending.isAbandoned && c.repeatPageReadLocked(pending, reply) {
		return
	}
	if c.outage.hasAbandonedMove && !pending.isBound {
		c.refreshAfterAbandonedMoveLocked()
	}
	c.holds.AddProgram(reply)
	c.holds.Add(reply.GrantedFile, reply.Granted)
	c.retainLocked(pending, reply)
	if pending.isRetransmitted {
		reply.MarkRetransmitted()
	}
	switch {
	case pending.isAbandoned:
		if reply.Status != protocol.StatusLate {
			c.recallFailedCallLocked(pending, reply)
		}
		c.holds.ReleaseUnreferencedPages(reply.GrantedFile)
		c.holds.Release(reply.GrantedFile, reply.Granted)
		c.finishLocked(pending, reply, nil)
	case reply.Status != protocol.StatusLate, pending.isBound:
		c.finishLocked(pending, reply, nil)
	case pending.timeout.IsKilled:
		c.finishLocked(pending, nil, unix.EINTR)
	case time.Until(pending.timeout.UpdateExpiryLocked()) > expiry.DeadlineMargin:
		c.resendLateLocked(pending)
	default:
		c.log.LogUnexecuted(&pending.request)
		c.finishLocked(pending, nil, unix.ETIMEDOUT)
	}
}

// finishLocked settles the call.
func (c *Client) finishLocked(pending *call, reply *protocol.Reply, err error) {
	delete(c.calls, pending.request.Tag)
	pending.ticket.Release()
	c.holds.NoteFinishedCall()
	pending.reply, pending.err = reply, err
	if pending.isAbandoned && !pending.isExcused {
		c.settleAbandonedLocked(pending)
	}
	close(pending.done)
}
