package server

import (
	"errors"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/codec"
)

// spinTimeout is how long a connection polls for its next request before it sleeps.
// Through a mount, a serial client leaves 300 to 400 µs between its requests.
const spinTimeout = time.Millisecond

// pollPolicy polls only for a client whose requests closely follow its replies.
// Its races lose no more than a sample.
type pollPolicy struct {
	lastReply atomic.Int64 // by metrics.ReadClock
	score     atomic.Int32 // recent short gaps, less the long ones
}

const minPollScore, maxPollScore = 2, 16

func (p *pollPolicy) noteReply(now time.Duration) { p.lastReply.Store(int64(now)) }

func (p *pollPolicy) noteRequest(now time.Duration) {
	change := int32(-1)
	if now-time.Duration(p.lastReply.Load()) < spinTimeout {
		change = 1
	}
	p.score.Store(min(max(p.score.Load()+change, 0), maxPollScore))
}

func (p *pollPolicy) shouldPoll() bool { return p.score.Load() >= minPollScore }

// startWorker starts a goroutine that runs first, unless that is nil, and then
// the tasks that it receives. It ends when it is idle and another one is reading.
func (c *connection) startWorker(first *task) {
	c.activeCalls.Go(func() {
		// Only a secondary connection's worker may stay locked to its thread, since it never waits in Go's poller.
		var thread *identity.Thread
		if c.isSecondary() {
			thread = new(identity.Thread)
			defer thread.Release()
		}
		if first != nil {
			first.run(thread)
		}
		for t := c.receiveTask(); t != nil; t = c.receiveTask() {
			t.run(thread)
		}
	})
}

// ensureReader precedes a wait. A reader that is just leaving with a task makes the same check.
func (c *connection) ensureReader() {
	if !c.hasReader.Load() {
		c.startWorker(nil)
	}
}

func (c *connection) receiveTask() (t *task) {
	takeTask := func() bool {
		t = c.receivedTask.Swap(nil)
		return t != nil
	}
	if c.pollPolicy.shouldPoll() && c.hasPoller.CompareAndSwap(false, true) {
		c.receiver.PollUntil(spinTimeout, takeTask)
		c.hasPoller.Store(false)
	}
	if t != nil || !c.hasReader.CompareAndSwap(false, true) {
		return t
	}
	defer c.hasReader.Store(false)
	if err := c.receiver.RunUntil(takeTask); err != nil {
		if errors.Is(err, codec.ErrMalformed) && c.ctx.Err() == nil {
			c.logger.Warn("closed a connection after a malformed frame", "error", err,
				"remedy", "run the same version of nelfs on both hosts")
		}
		c.cancel()
	}
	return t
}
