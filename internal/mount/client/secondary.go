package client

import (
	"bytes"
	"context"
	"errors"
	"os"
	"time"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/mount/secondary"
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
	// secondaryBackoff follows a failed dial or a lost call.
	secondaryBackoff = 30 * time.Second
	// directWaitTime is how long a caller reads before a goroutine takes over, and its timeout applies.
	directWaitTime = 50 * time.Millisecond
)

// takeSecondaryLocked returns a connection that is ready to send pending, or nil. Waiting
// for the reassertion keeps a dial out of a reconnection storm.
func (c *Client) takeSecondaryLocked(main *connection, pending *call) *secondary.Connection {
	s, needsDial := main.secondaries.Take(&pending.request)
	if s != nil {
		main.stampLocked(pending)
		s.Request = pending.request
	} else if needsDial && main.isReasserted && main.stream.CanBeDirect() && time.Now().After(c.nextSecondaryDial) && main.secondaries.BeginDial(c.options.MaxSecondaryCount) {
		go c.addSecondary(main)
	}
	return s
}

func (c *Client) addSecondary(main *connection) {
	stream, err := c.dialSecondary(main)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err != nil {
		c.logger.Debug("cannot open a secondary connection", "error", err)
		c.nextSecondaryDial = time.Now().Add(secondaryBackoff)
	} else if c.connection != main {
		stream.Close()
		return
	}
	main.secondaries.EndDial(stream)
}

// findTimeoutLocked returns nil unless the call with tag is unanswered and has a timeout.
func (c *Client) findTimeoutLocked(tag uint64) *expiry.Timeout {
	if pending := c.calls[tag]; pending != nil {
		return pending.timeout
	}
	return nil
}

func (c *Client) dialSecondary(main *connection) (*rpc.Conn, error) {
	ctx, cancel := context.WithTimeout(rpc.WithSecondaryDial(c.ctx), expiry.SilenceTimeout)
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
func (c *Client) exchangeDirectly(main *connection, s *secondary.Connection, pending *call, pollTime time.Duration) {
	s.Stream.SendInline(&s.Request)
	if s.Request.Flags&protocol.FlagDeferrable != 0 && len(s.Request.Data) > 0 { // copy it while the server works
		data := bytes.Clone(s.Request.Data)
		c.mu.Lock()
		pending.request.Data, pending.ownsData = data, true
		c.mu.Unlock()
	}
	s.Request = protocol.Request{}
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
func (c *Client) receiveDirectly(main *connection, s *secondary.Connection, pollTime, timeout time.Duration) (isDone bool) {
	for !isDone {
		if s.Reply == nil {
			s.Reply = new(protocol.Reply)
		}
		reply := s.Reply
		err := s.Stream.ReadWithin(reply, pollTime, timeout)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		} else if err != nil {
			main.stream.Close()
			return true
		}
		s.Reply = nil
		isDone = c.acceptSecondaryFrame(main, s, reply)
	}
	return true
}

// acceptSecondaryFrame reports whether reply has ended the call's use of s.
func (c *Client) acceptSecondaryFrame(main *connection, s *secondary.Connection, reply *protocol.Reply) (isDone bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s.NoteHeartbeat()
	switch {
	case c.connection != main:
		return true
	case reply.Tag != s.Tag: // a heartbeat
		return false
	}
	if isDone = reply.Status != protocol.StatusWaiting; isDone {
		main.secondaries.Release(s, reply.AllowsSecondary, c.options.MaxTrafficSize)
	}
	c.deliverAfterRecallsLocked(main, reply)
	return isDone
}

// deliverAfterRecallsLocked delivers a reply from a secondary connection or a cache, or keeps it until its recalls have arrived.
func (c *Client) deliverAfterRecallsLocked(main *connection, reply *protocol.Reply) {
	if reply.RecallCount > main.recallCount {
		main.earlyReplies = append(main.earlyReplies, reply)
	} else if pending := c.calls[reply.Tag]; pending != nil && pending.cached.route != nil {
		c.deliverCachedReplyLocked(main, pending, reply)
	} else {
		c.deliverReplyLocked(main, reply)
	}
}

// deliverEarlyRepliesLocked follows a recall.
func (c *Client) deliverEarlyRepliesLocked(main *connection) {
	replies := main.earlyReplies
	main.earlyReplies = nil
	for _, reply := range replies {
		c.deliverAfterRecallsLocked(main, reply)
	}
}
