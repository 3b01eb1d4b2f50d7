package server

import (
	"time"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// executor answers calls without blocking and without allocation. One goroutine at a time uses it. It knows no transport.
type executor struct {
	server    *Server
	workspace *readpath.Workspace
	call      volume.Call
	// users is taken at the first call of a batch that needs it, and so after all of them have arrived.
	users    identity.Snapshot
	hasUsers bool
	user     volume.User
}

func newExecutor(server *Server, workspace *readpath.Workspace) *executor {
	return &executor{server: server, workspace: workspace}
}

// beginBatch follows the arrival of every request that tryAnswer gets until the next beginBatch.
func (e *executor) beginBatch() {
	e.hasUsers = false
	e.workspace.BeginBatch()
}

// tryAnswer enqueues the reply to request, or returns false and has no effect. It keeps no part of request.
// After false, e.call.SearchedDirectory applies to request.
func (e *executor) tryAnswer(c *connection, request *protocol.Request, arrival time.Duration) bool {
	e.call.SearchedDirectory = protocol.FileID{}
	isControl := request.Op == protocol.OpPing || request.Op == protocol.OpRelease
	if !isControl && !readpath.IsImmediate(request) || !c.canReplyNow() {
		return false
	}
	call := &e.call
	call.Connection, call.Request, call.Reply = c.link, request, protocol.Reply{Tag: request.Tag}
	if isControl {
		c.executeBriefControl(call)
	} else if !e.tryRead(c, call) {
		return false
	}
	c.volume.RecordImmediateCall(call, arrival)
	if c.volume.HasLease() { // after the reply was computed
		c.enqueueFrame(&call.Reply)
	} else {
		c.sendAfterLease(&call.Reply)
	}
	return true
}

func (e *executor) tryRead(c *connection, call *volume.Call) bool {
	if _, errno := c.authenticate(call.Request); errno != 0 {
		return false
	}
	if !e.hasUsers {
		e.users, e.hasUsers = e.server.options.Identity.TakeSnapshot(), true
	}
	var isResolved bool
	if e.user, isResolved = c.tryResolveUser(call.Request, &e.users); !isResolved || !c.volume.TryRead(e.workspace, call, &e.user) {
		return false
	}
	c.signer.SignReply(&call.Reply)
	return true
}

func (c *connection) canReplyNow() bool { return c.stream.HasSpace() && c.volume.HasLease() }

// sendAfterLease sends a copy of a reply whose holds are granted already.
func (c *connection) sendAfterLease(borrowed *protocol.Reply) {
	reply := new(protocol.Reply)
	_ = codec.Decode(codec.Append(nil, borrowed), reply) // the server's own encoding is well-formed
	c.activeCalls.Go(func() {
		c.enqueueReply(reply)
		c.stream.Flush()
	})
}
