package server

import "nelmark.example/nelfs/internal/volume"

// While every read token of the volume is in use, a connection's small reads
// collect in its backlog. Up to maxBatchSize of them then share one token, one
// goroutine and one socket write (journal/pause-storm.md). A volume that is not
// saturated never batches, so batching adds no latency there.
const maxBatchSize = 32

// startSmallRead starts call at once if a read token is free, and otherwise adds it to the backlog.
func (c *connection) startSmallRead(call *volume.Call) {
	if !c.acquire(c.callTokens) {
		return
	}
	select {
	case c.volume.reads <- struct{}{}:
		c.startBatch([]*volume.Call{call})
		return
	default:
	}
	select {
	case c.backlog <- call:
	case <-c.ctx.Done():
	}
}

// drainBacklog runs until the connection ends.
func (c *connection) drainBacklog() {
	for {
		select {
		case <-c.ctx.Done():
			return
		case first := <-c.backlog:
			if !c.acquire(c.volume.reads) {
				return
			}
			batch := []*volume.Call{first}
			for range len(c.backlog) {
				batch = append(batch, <-c.backlog)
			}
			c.startBatch(batch)
		}
	}
}

// startBatch executes batch in order. It takes over one read token, and one
// call token for each call.
func (c *connection) startBatch(batch []*volume.Call) {
	c.activeCalls.Go(func() {
		defer c.pollIfIdle()
		defer c.stream.Flush()
		// A call that waits for a client must delay no other call, so it hands
		// the token and the rest of the batch to a new goroutine.
		hasToken := true
		handOver := func() {
			if hasToken {
				hasToken = false
				c.startBatch(batch)
			}
		}
		for hasToken && len(batch) > 0 {
			call := batch[0]
			batch, call.BeforeClientWait = batch[1:], handOver
			c.volume.Read(call)
			c.signer.signReply(&call.Reply)
			c.enqueueReply(&call.Reply)
			<-c.callTokens
		}
		if hasToken {
			<-c.volume.reads
		}
	})
}
