package server

import (
	"errors"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A connection has one reader at a time, which handles its requests in order: an event loop (loop.go),
// or a goroutine. A loop answers what its executor can. Any other request becomes a task, or is
// executed by dispatch, which may block and so runs only on a goroutine.

// receiveFromStream is the reader of a connection that no loop can have, as in a simulation.
func (c *connection) receiveFromStream() {
	for {
		call, err := c.readCall()
		if err != nil {
			c.closeAfterError(err)
			return
		}
		if t := c.dispatch(call); t != nil {
			go t.Run()
		}
	}
}

// tryAnswerOnStream lets a simulation check the executor. It runs in the call's task, so the order
// of goroutines does not depend on whether it declines, which the kernel's caches decide.
func (c *connection) tryAnswerOnStream(call *volume.Call) bool {
	e, isPooled := c.server.streamExecutors.Get().(*executor)
	if !isPooled {
		e = newExecutor(c.server, readpath.NewWorkspace(new(identity.Checker), true))
	}
	defer c.server.streamExecutors.Put(e)
	e.beginBatch()
	return e.tryAnswer(c, call.Request, call.Arrival)
}

// readCall returns the stream's next request.
func (c *connection) readCall() (*volume.Call, error) {
	call := volume.NewCall()
	err := c.ctx.Err()
	if err == nil {
		err = c.stream.Read(call.Request)
	}
	if err == nil {
		err = c.checkRequest(call.Request)
	}
	if err != nil {
		call.Recycle()
		return nil, err
	}
	c.prepareCall(call, metrics.ReadClock())
	c.noteArrival(call.Arrival)
	return call, nil
}

// decodeCall is readCall for a frame that a loop has read, and for which it has called noteArrival. The call keeps frame.
func (c *connection) decodeCall(frame []byte, arrival time.Duration) (*volume.Call, error) {
	call := volume.NewCall()
	err := codec.Decode(frame, call.Request)
	if err == nil {
		err = c.checkRequest(call.Request)
	}
	c.prepareCall(call, arrival)
	return call, err
}

func (c *connection) prepareCall(call *volume.Call, arrival time.Duration) {
	call.Connection, call.ResolveUser, call.Reply.Tag, call.Arrival = c.link, c.userResolver, call.Request.Tag, arrival
}

func (c *connection) checkRequest(request *protocol.Request) error {
	if request.Tag == 0 {
		return fmt.Errorf("%w: a request has tag 0", codec.ErrMalformed)
	}
	if op := request.Op; c.isSecondary() && (op == protocol.OpReplay || op == protocol.OpGoodbye) {
		return fmt.Errorf("%w: %v on a secondary connection", codec.ErrMalformed, op)
	}
	return nil
}

// noteArrival follows the reading of one or more requests, at now.
func (c *connection) noteArrival(now time.Duration) {
	c.link.Session.RenewLease()
	c.link.Recalls.MarkHeard()
	c.cadence.noteRequest(now)
	c.enqueueProgressReport(now)
}

// closeAfterError ends the connection. It may wait for the log's output.
func (c *connection) closeAfterError(err error) {
	if errors.Is(err, codec.ErrMalformed) && c.ctx.Err() == nil {
		c.logger.Warn("closed a connection after a malformed frame", "error", err,
			"remedy", "run the same version of nelfs on both hosts")
	}
	c.cancel()
}
