package server

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/volume"
)

// A connection runs only a few reads with large replies at a time. That bounds
// the memory of a client that has stopped reading.
const (
	maxSmallReplySize = 32 << 10
	maxBulkCount      = 16
)

// spinTimeout is how long a connection polls for its next request before it sleeps.
const spinTimeout = 300 * time.Microsecond

// dispatch starts a call. It runs on the connection's reader.
func (c *connection) dispatch(call *volume.Call) {
	request := call.Request
	if request.Op.IsControl() {
		c.dispatchControl(call)
		return
	}
	call.ResolveUser = c.resolveUser
	switch call.Reply.Errno = c.authenticate(request); {
	case call.Reply.Errno != 0:
		c.sendReply(&call.Reply)
	case request.Op == protocol.OpWaitLock:
		c.startLockWait(call)
	case request.Op == protocol.OpReplay: // in order, and without a token: the calls that wait for it may hold them all
		c.volume.Replay(call)
		c.sendReply(&call.Reply)
	case request.Op.IsMutation():
		c.startCall(call, c.volume.mutations, func() {
			_ = c.volume.Mutate(call) // an error has stopped the volume, which suppresses the reply
		})
	case request.Length <= maxSmallReplySize && len(request.Data) == 0:
		c.startSmallRead(call)
	default:
		c.startCall(call, c.volume.reads, func() { c.volume.Read(call) })
	}
}

// dispatchControl executes calls in their order of arrival, except the slow
// ones, which the client does not follow up before their reply.
func (c *connection) dispatchControl(call *volume.Call) {
	request, account := call.Request, c.link.Account
	switch request.Op {
	case protocol.OpPing:
	case protocol.OpReassert:
		if len(request.Holds) > 0 {
			c.startReassertion(call)
			return
		}
		if request.Flags&protocol.FlagPageCache != 0 {
			account.MarkPagesDropped()
		}
		if request.Flags&protocol.FlagComplete != 0 {
			account.CompleteReassertion()
		}
	case protocol.OpRelease:
		for _, hold := range request.Holds {
			account.Release(hold)
		}
		account.Acknowledge(request.Offset)
	case protocol.OpCancel:
		c.lockWaits.cancel(request.Offset)
	case protocol.OpGoodbye:
		_ = c.volume.EndSession(c.link.Session) // an error has stopped the volume
		defer c.cancel()
	case protocol.OpRefreshUsers:
		c.startCall(call, c.volume.reads, func() { c.refreshUsers(call) })
		return
	default:
		call.Reply.Errno = unix.ENOSYS
	}
	c.sendReply(&call.Reply)
}

// acquire takes a token, and returns false if the connection ends first.
func (c *connection) acquire(from tokens) bool {
	select {
	case from <- struct{}{}:
		return true
	default:
	}
	select {
	case from <- struct{}{}:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// startCall waits for a token of the volume, and runs execute concurrently. That
// token is returned before anything that a client can delay.
func (c *connection) startCall(call *volume.Call, volumeTokens tokens, execute func()) {
	isBulk := call.Request.Length > maxSmallReplySize && !call.Request.Op.IsMutation()
	if !c.acquire(c.callTokens) || isBulk && !c.acquire(c.bulkTokens) || !c.acquire(volumeTokens) {
		return
	}
	hasToken := true
	call.BeforeClientWait = func() {
		if hasToken {
			hasToken = false
			<-volumeTokens
		}
		if isBulk && call.Reply.Data == nil { // the connection's reader must stay free for acknowledgements
			isBulk = false
			<-c.bulkTokens
		}
	}
	c.activeCalls.Go(func() {
		execute()
		call.BeforeClientWait()
		call.InvalidatePages()
		c.signer.signReply(&call.Reply)
		c.sendReply(&call.Reply)
		if <-c.callTokens; isBulk {
			<-c.bulkTokens
		}
		c.pollIfIdle()
	})
}

// pollIfIdle follows a reply, since a client that makes one call at a time sends
// its next soon. The caller holds no token.
func (c *connection) pollIfIdle() {
	if len(c.callTokens) == 0 {
		c.receiver.PollUntil(spinTimeout, func() bool { return len(c.callTokens) > 0 })
	}
}

// startReassertion paces reassertions, without delaying the client's other calls.
func (c *connection) startReassertion(call *volume.Call) {
	if !c.acquire(c.callTokens) {
		return
	}
	c.activeCalls.Go(func() {
		if c.acquire(c.volume.reasserts) {
			c.volume.Reassert(c.link, call.Request.Holds)
			<-c.volume.reasserts
			c.sendReply(&call.Reply)
		}
		<-c.callTokens
	})
}
