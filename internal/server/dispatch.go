package server

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const serverFeatures = protocol.FeatureCaches | protocol.FeatureReleases | protocol.FeatureTiming

// dispatch executes or starts a call, or returns its task for the caller to run. It blocks the
// connection's reader while the client has too many calls or unread replies.
func (c *connection) dispatch(call *volume.Call) *task {
	request := call.Request
	if !request.Op.IsControl() {
		call.Reply.Status, call.Reply.Errno = c.authenticate(request)
	}
	if c.isReplaying && request.Op != protocol.OpReplay {
		c.isReplaying = false
		c.volume.StartRecalls(c.link, c)
	}
	c.releaseCarriedHolds(request)
	c.stream.WaitForSpace()
	switch {
	case call.Reply.Errno != 0:
		c.sendReply(call)
	case isTask(request.Op):
		return c.admitTask(call)
	case request.Op == protocol.OpWaitLock:
		c.startLockWait(call)
	case request.Op == protocol.OpReplay: // in order, and without a token: the calls that wait for it may hold them all
		c.volume.Replay(call)
		c.sendReply(call)
	default:
		c.dispatchControl(call)
	}
	return nil
}

// releaseCarriedHolds implements FeatureReleases. It runs once for each request, before the reader handles the next.
func (c *connection) releaseCarriedHolds(request *protocol.Request) {
	if len(request.Holds) > 0 && request.Op != protocol.OpReassert && request.Op != protocol.OpRelease && request.Tag > c.lastCarrierTag {
		c.lastCarrierTag = request.Tag
		for _, hold := range request.Holds {
			c.link.Account.Release(hold)
		}
	}
}

// executeBriefControl executes an OpPing or OpRelease, and never blocks.
func (c *connection) executeBriefControl(call *volume.Call) {
	c.cachedCalls.cancelCalls(c.link.Account, call.Request.CanceledCalls)
	if call.Request.Op == protocol.OpRelease {
		for _, hold := range call.Request.Holds {
			c.link.Account.Release(hold)
		}
		c.link.Recalls.Acknowledge(call.Request.Offset)
		return
	}
	c.volume.ExtendDeadlines(call)
	if c.isSecondary() { // the main connection's reports are queued behind its data
		c.enqueueProgress()
	}
}

// dispatchControl executes calls in their order of arrival, except the slow
// ones, which the client does not follow up before their reply.
func (c *connection) dispatchControl(call *volume.Call) {
	request, account := call.Request, c.link.Account
	switch request.Op {
	case protocol.OpPing, protocol.OpRelease:
		c.executeBriefControl(call)
	case protocol.OpReassert:
		if len(request.Holds) > 0 {
			c.startReassertion(call)
			return
		}
		if request.Flags&protocol.FlagPageCache != 0 {
			c.link.Recalls.MarkPagesDropped()
		}
		if request.Flags&protocol.FlagComplete != 0 {
			account.CompleteReassertion()
			if call.Reply.Count = uint64(serverFeatures); protocol.Features(request.Mode)&protocol.FeatureCaches != 0 && !c.isSecondary() {
				c.startUsingCaches()
			}
		}
	case protocol.OpCancel:
		c.lockWaits.cancel(request.Offset)
	case protocol.OpGoodbye:
		_ = c.volume.EndSession(c.link.Session) // an error has stopped the volume
		defer c.cancel()
		defer c.stream.WaitUntilWritten(time.Second)
	default:
		call.Reply.Errno = unix.ENOSYS
	}
	c.sendReply(call)
}

// startReassertion paces reassertions, without delaying the client's other calls.
func (c *connection) startReassertion(call *volume.Call) {
	if !c.acquireAsReader(c.callTokens) {
		return
	}
	c.activeCalls.Go(func() {
		if c.acquire(c.volume.reasserts) {
			c.volume.Reassert(c.link, call.Request.Holds)
			<-c.volume.reasserts
			c.sendReply(call)
		}
		<-c.callTokens
	})
}
