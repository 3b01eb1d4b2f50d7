package client

import (
	"runtime"
	"sync/atomic"
	"time"
)

// While this process is stopped or lacks CPU time, replies may be unread and requests unsent, so a silence shows nothing about
// the server. Go's scheduler is not fair, so these are the process's and not one Client's. See journal/bugs/loops-1.md.
var (
	// lateRunEnd is maxFrameGap after the latest delay that was longer than maxFrameGap.
	lateRunEnd atomic.Pointer[time.Time]
	// probeStart is nil unless a goroutine of probeRunQueue is waiting for a P.
	probeStart atomic.Pointer[time.Time]
)

func noteOwnDelay(delay time.Duration) {
	if delay <= maxFrameGap {
		return
	}
	end := new(time.Now().Add(maxFrameGap))
	for previous := lateRunEnd.Load(); previous == nil || end.After(*previous); previous = lateRunEnd.Load() {
		lateRunEnd.CompareAndSwap(previous, end) // this goroutine may itself run late
	}
}

// probeRunQueue measures the wait in the scheduler's global queue. A connection's reader joins that, and a tick passes it.
func probeRunQueue() {
	if start := new(time.Now()); probeStart.CompareAndSwap(nil, start) {
		go func() {
			runtime.Gosched()
			noteOwnDelay(time.Since(*start))
			probeStart.Store(nil)
		}()
	}
}

// getLateRunEndLocked returns a future time if this process runs late, or just did.
func (c *Client) getLateRunEndLocked() (end time.Time) {
	now, start := time.Now(), probeStart.Load()
	if start != nil && now.Sub(*start) > maxFrameGap || c.connection != nil && c.connection.ownDelay.getOverdueTime(now) > maxFrameGap {
		end = now.Add(minTimeout)
	}
	if shared := lateRunEnd.Load(); shared != nil && shared.After(end) && time.Until(*shared) <= maxFrameGap { // or else it is of a test's clock
		end = *shared
	}
	return end
}
