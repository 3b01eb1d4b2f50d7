package client

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// A secondary connection carries one call at a time, whose caller writes the
// request and reads the reply on its own thread (journal/run-to-completion.md).
// It is a part of the main connection:
//
//   - Its call is in Client.calls, with the same slot, deadline and timeout.
//   - Its holds are counted on the main connection, with which it ends.
//   - Its reply is delivered after the recalls that the server sent before it.
//   - If it fails with a call, the main connection is closed too. The next one
//     retransmits the call and recounts the holds.

const (
	// minDemandCount calls within a monitorInterval that find no idle secondary
	// connection open one. So does one call that moves minBulkSize bytes. Fewer calls cost as little on the main one.
	minDemandCount = 128
	minBulkSize    = 64 << 10
	// maxIdleTickCount is the number of monitorIntervals for which an unused one stays open.
	maxIdleTickCount = 10
	// maxMissedReportCount progress reports without a heartbeat show that a call is lost.
	maxMissedReportCount = 8
	// After creditedReportCount such reports, the server's progress no longer postpones the call's timeout.
	creditedReportCount = 2
	// secondaryBackoff follows a failed dial or a lost call.
	secondaryBackoff = 30 * time.Second
	// directWaitTime is how long a caller reads before a goroutine takes over, and its timeout applies.
	directWaitTime = 50 * time.Millisecond
)

// secondary belongs to its call. Client.mu guards the counts.
type secondary struct {
	stream  *rpc.Conn
	request protocol.Request // a copy, to be encoded without Client.mu
	tag     uint64
	reply   *protocol.Reply // partly read, or nil

	idleTickCount, missedReportCount int
	traffic                          rpc.TrafficSample
	// suspendedTimeout is that of a call which may be lost, and creditedStart what a heartbeat gives back to it.
	suspendedTimeout *callTimeout
	creditedStart    callStart
}

// secondaryPool is the secondary connections of a main one. Client.mu guards it.
type secondaryPool struct {
	idle        []*secondary // the latest used is last, and its server thread may still be polling
	busy        []*secondary
	isAllowed   bool // by the latest frame on the main connection
	isDialing   bool
	demandCount int
	// earlyReplies have overtaken a recall.
	earlyReplies []*protocol.Reply
}

// canUseSecondary excludes the calls on locks, which must follow an OpCancel on the main
// connection. It also excludes a claim of a file's pages: recalls that overtake its reply
// would let two clients take the pages from each other for minutes, without using them.
func canUseSecondary(request *protocol.Request) bool {
	op := request.Op
	return !op.IsControl() && op != protocol.OpLock && op != protocol.OpTestLock && op != protocol.OpWaitLock &&
		request.Flags&protocol.FlagExclusive == 0
}

// takeSecondaryLocked returns a connection that is ready to send pending, or nil.
func (c *Client) takeSecondaryLocked(main *connection, pending *call) *secondary {
	pool, request := &main.secondaries, &pending.request
	if !canUseSecondary(request) {
		return nil
	}
	if len(pool.idle) == 0 {
		pool.demandCount++
		if pool.demandCount >= minDemandCount || max(request.Length, uint64(len(request.Data))) >= minBulkSize {
			c.growPoolLocked(main)
		}
		return nil
	}
	s := pool.idle[len(pool.idle)-1]
	pool.idle, pool.busy = pool.idle[:len(pool.idle)-1], append(pool.busy, s)
	main.stampLocked(pending)
	s.request, s.tag, s.idleTickCount, s.missedReportCount = *request, request.Tag, 0, 0
	return s
}

// growPoolLocked starts a dial if there is room. Waiting for the reassertion keeps it out of a reconnection storm.
func (c *Client) growPoolLocked(main *connection) {
	pool := &main.secondaries
	hasRoom := pool.isAllowed && len(pool.busy) < c.options.MaxSecondaryCount
	if hasRoom && !pool.isDialing && main.isReasserted && main.stream.CanBeDirect() && time.Now().After(c.nextSecondaryDial) {
		pool.isDialing = true
		go c.addSecondary(main)
	}
}

func (c *Client) addSecondary(main *connection) {
	stream, err := c.dialSecondary(main)
	c.mu.Lock()
	defer c.mu.Unlock()
	pool := &main.secondaries
	pool.isDialing, pool.demandCount = false, 0
	switch {
	case err != nil:
		c.logger.Debug("cannot open a secondary connection", "error", err)
		c.nextSecondaryDial = time.Now().Add(secondaryBackoff)
	case c.connection != main:
		stream.Close()
	default:
		pool.idle = append(pool.idle, &secondary{stream: stream})
	}
}

func (c *Client) dialSecondary(main *connection) (*rpc.Conn, error) {
	ctx, cancel := context.WithTimeout(rpc.WithSecondaryDial(c.ctx), silenceTimeout)
	defer cancel() // closes stream after an error
	socket, err := c.options.Dial(ctx)
	if err != nil {
		return nil, err
	}
	stream := rpc.NewConn(socket)
	stop := context.AfterFunc(ctx, stream.Close)
	hello := main.hello
	hello.IsSecondary = true
	stream.Send(&hello)
	if _, err := readWelcome(stream); err != nil {
		return nil, err
	}
	if err := stream.MakeDirect(); err != nil {
		return nil, err
	}
	if !stop() {
		return nil, ctx.Err()
	}
	return stream, nil
}

// exchangeDirectly sends the request of s, and usually returns after delivering its reply.
func (c *Client) exchangeDirectly(main *connection, s *secondary, pending *call, pollTime time.Duration) {
	s.stream.SendInline(&s.request)
	if s.request.Flags&protocol.FlagDeferrable != 0 && len(s.request.Data) > 0 { // copy it while the server works
		data := bytes.Clone(s.request.Data)
		c.mu.Lock()
		pending.request.Data, pending.ownsData = data, true
		c.mu.Unlock()
	}
	s.request = protocol.Request{}
	if c.receiveDirectly(main, s, pollTime, directWaitTime) {
		return
	}
	go func() {
		for isDone := false; !isDone; {
			isDone = c.receiveDirectly(main, s, 0, CallTimeout)
		}
	}()
}

// receiveDirectly returns false if s still has its call after a wait of timeout.
func (c *Client) receiveDirectly(main *connection, s *secondary, pollTime, timeout time.Duration) (isDone bool) {
	for !isDone {
		if s.reply == nil {
			s.reply = new(protocol.Reply)
		}
		reply := s.reply
		err := s.stream.ReadWithin(reply, pollTime, timeout)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		} else if err != nil {
			main.stream.Close()
			return true
		}
		s.reply = nil
		isDone = c.acceptSecondaryFrame(main, s, reply)
	}
	return true
}

// acceptSecondaryFrame reports whether reply has ended the call's use of s.
func (c *Client) acceptSecondaryFrame(main *connection, s *secondary, reply *protocol.Reply) (isDone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	pool := &main.secondaries
	s.noteHeartbeatLocked()
	switch {
	case c.connection != main:
		return true
	case reply.Tag != s.tag: // a heartbeat
		return false
	}
	if isDone = reply.Status != protocol.StatusWaiting; isDone {
		pool.releaseLocked(s, reply.AllowsSecondary, c.hasReachedKeyLimit(&s.traffic))
	}
	c.deliverAfterRecallsLocked(main, reply)
	return isDone
}

// deliverAfterRecallsLocked delivers a reply from a secondary connection or a cache, or keeps it until its recalls have arrived.
func (c *Client) deliverAfterRecallsLocked(main *connection, reply *protocol.Reply) {
	if reply.RecallCount > main.recallCount {
		main.secondaries.earlyReplies = append(main.secondaries.earlyReplies, reply)
	} else if pending := c.calls[reply.Tag]; pending != nil && pending.cached.route != nil {
		c.deliverCachedReplyLocked(main, pending, reply)
	} else {
		c.deliverReplyLocked(main, reply)
	}
}

func (p *secondaryPool) releaseLocked(s *secondary, isAllowed, hasReachedKeyLimit bool) {
	last := len(p.busy) - 1
	p.busy[slices.Index(p.busy, s)] = p.busy[last]
	p.busy = p.busy[:last]
	if p.isAllowed = p.isAllowed && isAllowed; isAllowed && !hasReachedKeyLimit {
		p.idle = append(p.idle, s)
	} else {
		s.stream.Close()
	}
}

// deliverEarlyRepliesLocked follows a recall.
func (c *Client) deliverEarlyRepliesLocked(main *connection) {
	pool := &main.secondaries
	replies := pool.earlyReplies
	pool.earlyReplies = nil
	for _, reply := range replies {
		c.deliverAfterRecallsLocked(main, reply)
	}
}

// countReportLocked notes a progress report on the main connection, and reports whether a call is lost.
func (c *Client) countReportLocked(pool *secondaryPool) (hasLostCall bool) {
	for _, s := range pool.busy {
		s.missedReportCount++
		hasLostCall = hasLostCall || s.missedReportCount > maxMissedReportCount
		if s.missedReportCount != creditedReportCount {
			continue
		}
		// Not only once it is lost: pings would have extended its deadline by then.
		if pending := c.calls[s.tag]; pending != nil && pending.timeout != nil && pending.timeout.start.progress != nil && !pending.timeout.isDetached {
			s.suspendedTimeout, s.creditedStart = pending.timeout, pending.timeout.start
			c.suspendCreditLocked(pending.timeout)
		}
	}
	return hasLostCall
}

func (s *secondary) noteHeartbeatLocked() {
	s.missedReportCount = 0
	s.resumeCreditLocked(s.creditedStart)
}

func (s *secondary) resumeCreditLocked(start callStart) {
	if s.suspendedTimeout != nil && !s.suspendedTimeout.isDetached {
		s.suspendedTimeout.start = start
	}
	s.suspendedTimeout = nil
}

// sampleTrafficLocked runs once in each monitorInterval. A heartbeat cannot overtake a slow frame, so a transfer counts as one.
func (p *secondaryPool) sampleTrafficLocked() {
	for _, s := range p.busy {
		if s.stream.SampleTraffic(&s.traffic) {
			s.noteHeartbeatLocked()
		}
	}
}

// closeUnusedLocked runs once in each monitorInterval. It also closes the idle connections that have reached their key limit.
func (p *secondaryPool) closeUnusedLocked(hasReachedKeyLimit func(*rpc.TrafficSample) bool) {
	p.demandCount = 0
	p.idle = slices.DeleteFunc(p.idle, func(s *secondary) bool {
		if s.idleTickCount++; s.idleTickCount == 1 {
			s.stream.SampleTraffic(&s.traffic)
		}
		mustClose := s.idleTickCount > maxIdleTickCount || hasReachedKeyLimit(&s.traffic)
		if mustClose {
			s.stream.Close()
		}
		return mustClose
	})
}

// closeAllLocked lets progress after the current one count again for the lost calls, which are retransmitted.
func (p *secondaryPool) closeAllLocked(current *Progress) {
	for _, s := range slices.Concat(p.idle, p.busy) {
		s.stream.Close()
		if s.suspendedTimeout != nil {
			s.resumeCreditLocked(callStart{s.suspendedTimeout.start.time, current})
		}
	}
}
