package server

import (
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

// task is a call that may block, on a goroutine of its own. It runs with a call token,
// and counts in connection.activeCalls from its admission.
type task struct {
	connection   *connection
	call         *volume.Call
	volumeTokens tokens // the task has one of these, unless this is nil
	isBulk       bool   // it has a bulk token
	detachedSize int64  // not zero once the call has given up its call token
}

// isTask reports whether an authentic request for op becomes a task.
func isTask(op protocol.Op) bool {
	return !op.IsControl() && op != protocol.OpWaitLock && op != protocol.OpReplay
}

// newTask returns a task that has the tokens of its connection, through acquire, or else nil.
func (c *connection) newTask(call *volume.Call, acquire func(tokens) bool) *task {
	if !acquire(c.callTokens) {
		return nil
	}
	t := &task{connection: c, call: call}
	if !call.Request.Op.IsMutation() && call.Request.Length > maxSmallReplySize {
		if t.isBulk = acquire(c.bulkTokens); !t.isBulk {
			t.releaseCall()
			return nil
		}
	}
	return t
}

func (t *task) getVolumeTokens() tokens {
	if t.call.Request.Op.IsMutation() {
		return t.connection.volume.mutations
	}
	return t.connection.volume.reads
}

// admitTask waits for the tokens of call, which is the backpressure. It returns nil if the connection ends first.
func (c *connection) admitTask(call *volume.Call) *task {
	t := c.newTask(call, c.acquireAsReader)
	if t == nil || !c.acquireAsReader(t.getVolumeTokens()) {
		return nil
	}
	t.volumeTokens = t.getVolumeTokens()
	c.activeCalls.Add(1)
	return t
}

// tryAdmitTask returns nil instead of waiting. One task of the connection may lack the volume's
// token, and queue for it by itself: the client's calls that need none then pass it.
func (c *connection) tryAdmitTask(call *volume.Call) *task {
	t := c.newTask(call, tokens.tryAcquire)
	switch {
	case t == nil:
		return nil
	case t.getVolumeTokens().tryAcquire():
		t.volumeTokens = t.getVolumeTokens()
	case c.hasQueuedTask.Swap(true):
		t.releaseBulkToken()
		t.releaseCall()
		return nil
	}
	c.activeCalls.Add(1)
	return t
}

// waitForVolume returns false if the connection ends first.
func (t *task) waitForVolume() bool {
	c := t.connection
	defer c.hasQueuedTask.Store(false)
	c.server.secondaries.startPause()
	if !c.acquire(t.getVolumeTokens()) {
		return false
	}
	t.volumeTokens = t.getVolumeTokens()
	return true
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
	c, call := t.connection, t.call
	defer c.activeCalls.Done()
	if t.volumeTokens == nil && !t.waitForVolume() {
		return
	}
	growStack(0)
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
	call.BeforeClientWait, call.Detacher = t.prepareToWait, t
	if call.Request.Op.IsMutation() {
		_ = c.volume.Mutate(call) // an error has stopped the volume, which suppresses the reply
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
	if t.volumeTokens != nil {
		<-t.volumeTokens
		t.volumeTokens = nil
	}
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
