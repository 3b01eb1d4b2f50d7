package server

import (
	"sync"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// The goroutine that receives a call also executes it, because waking another
// costs more than most calls (journal/hot-server.md). Meanwhile nobody may be
// reading the connection. So a task that is likely to block first starts another
// reader, and the watchdog does that for one that blocks unexpectedly.

// maxBatchSize small reads that arrive together share a token and a socket write.
const maxBatchSize = 8

// task is calls that one goroutine executes in order. Each has a call token.
type task struct {
	connection   *connection
	volumeTokens tokens // the task has one of these, unless this is nil
	isBulk       bool   // it has a bulk token
	isBatch      bool   // further small reads may join it before it runs
	isBrief      bool   // it is not expected to block
	detachedSize int64  // not zero once its last call has given up its call token

	mu           sync.Mutex
	calls        [maxBatchSize]*volume.Call
	count        int
	startedCount int
	isDone       bool

	// The watchdog owns these.
	nextWatched   *task
	observedCount int // startedCount at the last check
	stalledTicks  int
}

func (t *task) add(call *volume.Call) {
	t.calls[t.count] = call
	t.count++
}

// takeCall returns nil once every call has started.
func (t *task) takeCall() *volume.Call {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.startedCount == t.count {
		return nil
	}
	t.startedCount++
	return t.calls[t.startedCount-1]
}

func (t *task) run(thread *identity.Thread) {
	c := t.connection
	switch {
	case c.isSecondary(): // no request follows before the reply
	case t.isBrief:
		c.server.watchdog.watch(t)
	default:
		c.ensureReader()
	}
	beforeClientWait := t.prepareToWait
	for call := t.takeCall(); call != nil; call = t.takeCall() {
		call.BeforeClientWait, call.Detacher = beforeClientWait, t
		call.UseThread(thread)
		if c.execute(call); call.Request.Op.IsMutation() {
			t.releaseToken()
		}
		if call.IsAnswered() {
			c.volume.RecordCall(call, call.Arrival)
		} else {
			c.signer.signReply(&call.Reply)
			c.enqueueResult(call)
		}
		call.Recycle()
		t.releaseCall()
	}
	t.releaseToken()
	c.stream.Flush()
	t.releaseBulkToken()
	c.pollPolicy.noteReply(metrics.ReadClock())
	t.mu.Lock()
	t.isDone = true
	t.mu.Unlock()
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
	t.mu.Lock()
	defer t.mu.Unlock()
	t.calls[t.startedCount-1].EndWork()
	t.detachLocked()
}

// detachLocked leaves the task only its running call. It never blocks.
func (t *task) detachLocked() {
	c := t.connection
	t.distributeLocked()
	c.ensureReader()
	if t.startedCount > 1 {
		go c.stream.Flush()
	}
}

// distributeLocked gives each call that has not started a task of its own.
func (t *task) distributeLocked() {
	c, remaining := t.connection, t.calls[t.startedCount:t.count]
	if t.count = t.startedCount; len(remaining) == 0 {
		return
	}
	c.activeCalls.Go(func() {
		for _, call := range remaining {
			if !c.acquire(c.volume.reads) {
				return
			}
			single := &task{connection: c, volumeTokens: c.volume.reads}
			single.add(call)
			c.startWorker(single)
		}
	})
}
