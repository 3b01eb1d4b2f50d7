package deadline

import (
	"time"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/mount/caller"
)

// Timeouts count from a tick, and inspections run at each tick. So an inspection often meets a thread that a timeout has
// just given a kernel lock. That thread is running, or sleeps in a request that the mount has not read, and its call has not ended.

const (
	maxInspectionCount = 32
	// minReturnedUserTime shows that a thread has returned to user space. The kernel's rounding can add 10 ms within a call.
	minReturnedUserTime = 20 * time.Millisecond
)

// threadSample is what one inspection has read from /proc.
type threadSample struct {
	caller.Activity
	invocation   caller.Invocation
	isAsleep     bool // invocation is set
	usesVolume   bool // it is asleep in caller.SleepUninterruptible, and its arguments name the volume
	inspectionAt time.Time
}

// inspectCalls uses several goroutines, since an inspection can block.
func (t *Tracker) inspectCalls(calls map[uint32]*slowCall, now time.Time) {
	var group errgroup.Group
	group.SetLimit(maxInspectionCount)
	for id, call := range calls {
		group.Go(func() error {
			t.inspectCall(id, call, now)
			return nil
		})
	}
	_ = group.Wait() // none fails
}

func (t *Tracker) inspectCall(id uint32, call *slowCall, now time.Time) {
	thread := caller.NewThread(id)
	defer thread.Close()
	sample := threadSample{inspectionAt: now}
	sample.invocation, sample.isAsleep = thread.ReadInvocation()
	sample.Activity = thread.ReadActivity()
	sample.usesVolume = sample.isAsleep && sample.State == caller.SleepUninterruptible &&
		thread.UsesFileSystem(&sample.invocation.SystemCall, t.device.GetNumber(), t.device.GetMountpoint())
	t.applySample(id, call, &sample)
}

// applySample removes a call that has ended, or replaces it by its thread's next.
func (t *Tracker) applySample(id uint32, call *slowCall, sample *threadSample) {
	t.mu.Lock()
	defer t.mu.Unlock()
	isActive := t.isActive(id)
	isWaiting := isActive || call.hasNewRequest || sample.State == caller.SleepUninterruptible
	if !isWaiting && call.hasEnded(sample) || sample.inspectionAt.Sub(call.start) > maxCallAge {
		delete(t.slowCalls, id)
		return
	}
	if sample.isAsleep {
		if call.isIdentified && sample.invocation != call.invocation {
			call.restart(sample.inspectionAt.Add(-time.Second))
			call.isOnVolume = false
		}
		call.invocation, call.isIdentified = sample.invocation, true
	}
	if isWaiting || !call.isInspected {
		call.userTime = sample.UserTime
	}
	call.isOnVolume = call.isOnVolume || isActive || sample.usesVolume
	call.isInspected, call.isInspecting, call.hasNewRequest = true, false, false
}

// hasEnded reports whether sample proves the end of a call that has no request in progress, and waits for no kernel lock.
func (c *slowCall) hasEnded(sample *threadSample) bool {
	return sample.State == caller.Exited || sample.State == caller.SleepOutsideFUSE || c.mayWaitForLock ||
		c.isInspected && sample.UserTime-c.userTime >= minReturnedUserTime
}
