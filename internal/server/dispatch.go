package server

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A connection runs only a few reads with large replies at a time. That bounds
// the memory of a client that has stopped reading.
const (
	maxSmallReplySize = 32 << 10
	maxBulkCount      = 16
)

// maxBriefSize is the largest read or deferred write that is not expected to block.
const maxBriefSize = 128 << 10

// dispatch starts a call, or leaves it in receivedTask. Its calls do not overlap.
func (c *connection) dispatch(call *volume.Call) {
	request := call.Request
	isSmallRead := !request.Op.IsControl() && !request.Op.IsMutation() && !mayWait(request.Op) && request.Length <= maxSmallReplySize
	if !request.Op.IsControl() {
		call.Reply.Status, call.Reply.Errno = c.authenticate(request)
	}
	if previous := c.receivedTask.Swap(nil); previous != nil {
		if isSmallRead && call.Reply.Errno == 0 && previous.isBatch && previous.count < maxBatchSize && c.callTokens.tryAcquire() {
			previous.add(call)
			c.receivedTask.Store(previous)
			return
		}
		c.startWorker(previous) // what follows may block
	}
	if c.isReplaying && request.Op != protocol.OpReplay {
		c.isReplaying = false
		c.volume.StartRecalls(c.link, c)
	}
	c.stream.WaitForSpace()
	switch {
	case request.Op.IsControl():
		c.dispatchControl(call)
	case call.Reply.Errno != 0:
		c.sendReply(call)
	case request.Op == protocol.OpWaitLock:
		c.startLockWait(call)
	case request.Op == protocol.OpReplay: // in order, and without a token: the calls that wait for it may hold them all
		c.volume.Replay(call)
		c.sendReply(call)
	case request.Op.IsMutation():
		isDeferrable := request.Op.IsDeferrable() && request.Flags&protocol.FlagDeferrable != 0
		c.admitTask(call, &task{volumeTokens: c.volume.mutations, isBrief: isDeferrable && len(request.Data) <= maxBriefSize})
	default:
		c.admitTask(call, &task{
			volumeTokens: c.volume.reads, isBatch: isSmallRead, isBulk: request.Length > maxSmallReplySize,
			isBrief: !mayWait(request.Op) && request.Length <= maxBriefSize,
		})
	}
}

// mayWait reports whether op, which is not a mutation, usually waits for a disk or a lock.
func mayWait(op protocol.Op) bool {
	return op == protocol.OpWaitLock || op == protocol.OpStage || op == protocol.OpSync || op == protocol.OpReplay
}

// admitTask waits for t's tokens, which is the backpressure.
func (c *connection) admitTask(call *volume.Call, t *task) {
	if c.acquireAsReader(c.callTokens) && (!t.isBulk || c.acquireAsReader(c.bulkTokens)) && c.acquireAsReader(t.volumeTokens) {
		t.connection = c
		t.add(call)
		c.receivedTask.Store(t)
	}
}

func (c *connection) execute(call *volume.Call) {
	if call.Request.Op.IsMutation() {
		_ = c.volume.Mutate(call) // an error has stopped the volume, which suppresses the reply
	} else {
		c.volume.Read(call)
	}
}

// dispatchControl executes calls in their order of arrival, except the slow
// ones, which the client does not follow up before their reply.
func (c *connection) dispatchControl(call *volume.Call) {
	request, account := call.Request, c.link.Account
	switch request.Op {
	case protocol.OpPing:
		c.volume.ExtendDeadlines(call)
		if c.isSecondary() { // the main connection's reports are queued behind its data
			c.enqueueProgress()
		}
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
		}
	case protocol.OpRelease:
		for _, hold := range request.Holds {
			account.Release(hold)
		}
		c.link.Recalls.Acknowledge(request.Offset)
	case protocol.OpCancel:
		c.lockWaits.cancel(request.Offset)
	case protocol.OpGoodbye:
		_ = c.volume.EndSession(c.link.Session) // an error has stopped the volume
		defer c.cancel()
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
