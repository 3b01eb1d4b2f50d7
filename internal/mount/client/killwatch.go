package client

import (
	"slices"
	"sync/atomic"
	"time"
)

// With io_uring the kernel can lose an INTERRUPT, so the client reads the pending signals of the threads that wait.
// One goroutine does that for all of them: a timer for each of thousands would starve the goroutines that read replies.

const (
	// killCheckInterval is how long a call waits before its thread is checked, and the least time between two sweeps.
	killCheckInterval = StallTime / 2
	// repeatedKillCheckDelay replaces the first interval just after a kill, since the kernel repeats a failed page read.
	repeatedKillCheckDelay = 5 * time.Millisecond
)

// killWatch is the calls whose threads are checked in each sweep.
type killWatch struct {
	lastKill atomic.Pointer[time.Time] // when a call last found its thread killed
	// timeouts may have ended. It is empty unless sweepWaitingThreads runs. Client.mu guards it.
	timeouts []*callTimeout
}

// getFirstCheckDelay is for a call that begins to wait.
func (w *killWatch) getFirstCheckDelay() time.Duration {
	if lastKill := w.lastKill.Load(); lastKill != nil && time.Since(*lastKill) < killCheckInterval {
		return repeatedKillCheckDelay
	}
	return killCheckInterval
}

// watchThread checks the call's thread now, and then in each sweep.
func (t *callTimeout) watchThread() {
	t.checkThread()
	c := t.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.outage.kills.timeouts = append(c.outage.kills.timeouts, t); len(c.outage.kills.timeouts) == 1 {
		go c.sweepWaitingThreads()
	}
}

func (c *Client) sweepWaitingThreads() {
	for timeouts := []*callTimeout(nil); ; {
		select {
		case <-time.After(killCheckInterval):
		case <-c.ctx.Done(): // Close ends the calls
			return
		}
		c.mu.Lock()
		watch := &c.outage.kills
		watch.timeouts = slices.DeleteFunc(watch.timeouts, (*callTimeout).hasEndedLocked)
		timeouts = append(timeouts[:0], watch.timeouts...)
		c.mu.Unlock()
		if len(timeouts) == 0 {
			return
		}
		for _, timeout := range timeouts {
			timeout.checkThread()
		}
	}
}

// checkThread cancels the call of a killed thread, unless the server may still execute it. That one waits for its deadline.
func (t *callTimeout) checkThread() {
	c := t.client
	if t.state.Load() == timeoutStopped || !c.options.IsKilled(t.threadID) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if t.hasEndedLocked() {
		return
	}
	if t.isHardLocked() {
		t.start = c.newCallStart()
	}
	now := time.Now()
	t.isKilled = true
	c.outage.kills.lastKill.Store(&now)
	if pending := t.call; !pending.request.Op.IsMutation() || pending.sentAt.IsZero() || pending.isBound {
		t.expiry, t.isCanceled = now, true // if it is sent before its caller wakes, its deadline has passed
		t.expireLocked()
	}
}
