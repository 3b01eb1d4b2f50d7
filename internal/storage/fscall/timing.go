package fscall

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// callTimer measures a call with protocol.Request.IsTimed that may block. Its times are from metrics.ReadClock.
type callTimer struct {
	start, startCPUTime time.Duration
	workTime            time.Duration // between each ResumeWork and EndWork
}

func readThreadCPUTime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now) // fails only for an invalid clock
	return time.Duration(now.Nano())
}

// BeginTiming keeps the goroutine on its thread until end, so that the thread's CPU time is the call's.
func (c *Call) BeginTiming() (end func()) {
	runtime.LockOSThread()
	c.timer = &callTimer{start: metrics.ReadClock(), startCPUTime: readThreadCPUTime()}
	return runtime.UnlockOSThread
}

// SetReplyTiming follows the execution of a call that arrived at the given time, and precedes the end of BeginTiming.
func (c *Call) SetReplyTiming(arrival time.Duration) {
	now := metrics.ReadClock()
	timing := &protocol.Timing{Server: now - arrival}
	if timer := c.timer; timer != nil {
		timing.Disk, timing.Wait = max(timer.workTime-(readThreadCPUTime()-timer.startCPUTime), 0), now-timer.start-timer.workTime
	} else if c.Request.Op == protocol.OpWaitLock {
		timing.Wait = timing.Server
	}
	timing.Server -= timing.Disk + timing.Wait
	timing.Wait += c.Request.WaitTime // of its earlier attempts
	c.Reply.Timing = timing
}
