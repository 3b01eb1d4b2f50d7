package server

import (
	"bytes"
	"time"

	"nelmark.example/nelfs/internal/server/acceptor"
	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/server/callqueue"
	"nelmark.example/nelfs/internal/server/fairqueue"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A connection runs only a few reads with large replies at a time. That bounds
// the memory of a client that has stopped reading.
const (
	maxSmallReplySize = 32 << 10
	maxBulkCount      = 16
)

// The memory of a waiting task, without its frame or its data.
const encodedTaskSize, decodedTaskSize = 256, 4 << 10

// task is a call that may block, on a goroutine of its own. It runs with a call token and a token of
// its volume, and counts in connection.activeCalls from its admission.
type task struct {
	connection *connection
	call       *volume.Call
	// frame is the request until the task runs, if a loop has admitted it.
	frame             []byte
	arrival           time.Duration
	searchedDirectory protocol.FileID // for the call
	size              int             // in a backlog

	queue           *callqueue.Queue
	ticket          callqueue.Ticket
	hasLeftQueue    bool
	isBulk          bool  // it has a bulk token
	descriptorCount int64 // its share of Server.waitingDescriptorCount
	detachedSize    int64 // not zero once the call has given up its call token
}

// isTask reports whether an authentic request for op becomes a task.
func isTask(op protocol.Op) bool {
	return !op.IsControl() && op != protocol.OpWaitLock && op != protocol.OpReplay
}

// newTask returns a task that has the tokens of its connection, through acquire, or else nil.
func (c *connection) newTask(request *protocol.Request, acquire func(tokens) bool) *task {
	if !acquire(c.callTokens) {
		return nil
	}
	t := &task{connection: c, queue: &c.volume.reads}
	if request.Op.IsMutation() {
		t.queue = &c.volume.mutations
	} else if request.Length > maxSmallReplySize {
		if t.isBulk = acquire(c.bulkTokens); !t.isBulk {
			t.releaseCall()
			return nil
		}
	}
	return t
}

// admitTask waits for the connection's tokens and backlog, which is the backpressure. Unless it returns nil, the caller runs the task.
func (c *connection) admitTask(call *volume.Call) *task {
	t := c.newTask(call.Request, c.acquireAsReader)
	if t == nil {
		return nil
	}
	t.call, t.size = call, decodedTaskSize+len(call.Request.Data)
	if t.enterQueue(c.getOwner(call.Request)) {
		return t
	}
	c.waitForBacklog()
	return nil
}

// tryAdmitTask is admitTask for the request that frame encodes, and has no effect instead of waiting. It keeps no part of either.
func (c *connection) tryAdmitTask(request *protocol.Request, frame []byte, arrival time.Duration, searchedDirectory protocol.FileID) (_ *task, isAdmitted bool) {
	size := encodedTaskSize + len(frame)
	if !c.backlog.hasSpace(size) {
		return nil, false
	}
	t := c.newTask(request, tokens.tryAcquire)
	if t == nil {
		return nil, false
	}
	c.releaseCarriedHolds(request)
	t.frame, t.arrival, t.size, t.searchedDirectory = bytes.Clone(frame), arrival, size, searchedDirectory
	if t.enterQueue(c.getOwner(request)) {
		return t, true
	}
	return nil, true
}

// growStack makes a new goroutine's stack large enough for a call, while it has no frames to copy.
//
//go:noinline
func growStack(index uint8) byte {
	var frame [10 << 10]byte
	return frame[index]
}

// Run implements eventloop.Job.
func (t *task) Run() {
	c := t.connection
	defer c.activeCalls.Done()
	growStack(0)
	if t.call == nil {
		t.call, _ = c.decodeCall(t.frame, t.arrival) // the loop has found it well-formed
		t.call.SearchedDirectory = t.searchedDirectory
	}
	call := t.call
	if c.socket != nil || !c.tryAnswerOnStream(call) {
		t.executeWithLocks()
	}
	t.releaseToken()
	call.Recycle()
	t.releaseCall()
	c.stream.Flush()
	t.releaseBulkToken()
	c.cadence.noteReply(metrics.ReadClock())
}

// executeWithLocks also enqueues the reply.
func (t *task) executeWithLocks() {
	c, call := t.connection, t.call
	if call.Request.IsTimed {
		defer call.BeginTiming()()
	}
	call.BeforeClientWait, call.BeforeLogWait, call.Detacher = t.prepareToWait, t.releaseToken, t
	if call.Request.Op.IsMutation() {
		call.BeforeStandbyWait = t.exchangeToken
		_ = c.volume.Mutate(call) // an error has stopped the volume, which suppresses the reply
		c.server.waitingDescriptorCount.Add(-t.descriptorCount)
	} else {
		c.volume.Read(call)
	}
	t.releaseToken()
	if call.IsAnswered() {
		c.volume.RecordCall(call, call.Arrival)
	} else {
		c.signer.SignReply(&call.Reply)
		c.enqueueResult(call)
	}
}

// releaseToken precedes anything that a client can delay.
func (t *task) releaseToken() {
	if !t.hasLeftQueue {
		t.queue.Leave(&t.ticket)
		t.hasLeftQueue = true
	}
}

// exchangeToken gives up the token for a share of the descriptors, if enough are left. With only its
// tokens, a volume completes maxMutationCount mutations for each round trip to its standby.
func (t *task) exchangeToken(descriptorCount int) {
	server, count := t.connection.server, int64(descriptorCount)
	if server.waitingDescriptorCount.Add(count) > acceptor.GetWaitingDescriptorLimit() {
		server.waitingDescriptorCount.Add(-count)
		return
	}
	t.descriptorCount = count
	t.releaseToken()
}

func (t *task) releaseBulkToken() {
	if t.isBulk {
		<-t.connection.bulkTokens
		t.isBulk = false
	}
}

// prepareToWait gives up all that another call, or the answer of a client, may need.
func (t *task) prepareToWait() {
	t.releaseToken()
	t.releaseBulkToken()
	t.call.EndWork()
}

// getOwner returns whose share request counts toward. A host may claim any user here, as it may for the call itself.
func (c *connection) getOwner(request *protocol.Request) fairqueue.Owner {
	claimed, _ := auth.FindClaim(request, true)
	return fairqueue.Owner{UID: claimed.UID, Host: c.hostKey}
}
