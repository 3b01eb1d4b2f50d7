package expiry

import (
	"runtime"
	"sync/atomic"
	"time"
)

// While this process is stopped or lacks CPU time, replies may be unread and requests unsent, so a silence shows nothing about
// the server. Go's scheduler is not fair, so these are the process's and not one Tracker's. See journal/bugs/loops-1.md.
var (
	// LateRunEnd is MaxFrameGap after the latest delay that was longer than MaxFrameGap.
	LateRunEnd atomic.Pointer[time.Time]
	// ProbeStart is nil unless a goroutine of ProbeRunQueue is waiting for a P.
	ProbeStart atomic.Pointer[time.Time]
)

func noteOwnDelay(delay time.Duration) {
	if delay <= MaxFrameGap {
		return
	}
	end := new(time.Now().Add(MaxFrameGap))
	for previous := LateRunEnd.Load(); previous == nil || end.After(*previous); previous = LateRunEnd.Load() {
		LateRunEnd.CompareAndSwap(previous, end) // this goroutine may itself run late
	}
}

// ProbeRunQueue measures the wait in the scheduler's global queue. A connection's reader joins that, and a tick passes it.
func ProbeRunQueue() {
	if start := new(time.Now()); ProbeStart.CompareAndSwap(nil, start) {
		go func() {
			runtime.Gosched()
			noteOwnDelay(time.Since(*start))
			ProbeStart.Store(nil)
		}()
	}
}

// GetLateRunEndLocked returns a future time if this process runs late, or just did.
func (tr *Tracker) GetLateRunEndLocked() (end time.Time) {
	now, start := time.Now(), ProbeStart.Load()
	if start != nil && now.Sub(*start) > MaxFrameGap || tr.session.GetOverdueTimeLocked(now) > MaxFrameGap {
		end = now.Add(MinTimeout)
	}
	if shared := LateRunEnd.Load(); shared != nil && shared.After(end) && time.Until(*shared) <= MaxFrameGap { // or else it is of a test's clock
		end = *shared
	}
	return end
}

// SchedulingDelay measures how late this process runs, by the ticks of
// the connection's monitor. A frame that it reads that much later shows no outage.
type SchedulingDelay struct {
	lastTick  time.Time
	lastDelay time.Duration
}

// NoteTick runs once in each TickInterval.
func (d *SchedulingDelay) NoteTick(now time.Time) {
	d.lastTick, d.lastDelay = now, d.GetOverdueTime(now)
	noteOwnDelay(d.lastDelay)
}

// GetOverdueTime returns how late the next tick is.
func (d *SchedulingDelay) GetOverdueTime(now time.Time) time.Duration {
	if d.lastTick.IsZero() {
		return 0
	}
	return max(0, now.Sub(d.lastTick)-TickInterval)
}

func (d *SchedulingDelay) get(now time.Time) time.Duration {
	return max(d.lastDelay, d.GetOverdueTime(now))
}
