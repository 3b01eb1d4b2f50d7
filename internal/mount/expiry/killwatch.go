package expiry

import (
	"slices"
	"sync/atomic"
	"time"
)

// An INTERRUPT does not show whether its signal is fatal, so the tracker reads the pending signals of the threads that wait.
// One goroutine does that for all of them: a timer for each of thousands would starve the goroutines that read replies.

const (
	// KillCheckInterval is how long a call waits before its thread is checked, and the least time between two sweeps.
	KillCheckInterval = StallTime / 2
	// repeatedKillCheckDelay replaces the first interval just after a kill, since the kernel repeats a failed page read.
	repeatedKillCheckDelay = 5 * time.Millisecond
)

// killWatch is the calls whose threads are checked in each sweep.
type killWatch struct {
	lastKill atomic.Pointer[time.Time] // when a call last found its thread killed
	// timeouts may have ended. It is empty unless sweepWaitingThreads runs. Tracker.mu guards it.
	timeouts []*Timeout
}

// getFirstCheckDelay is for a call that begins to wait.
func (w *killWatch) getFirstCheckDelay() time.Duration {
	if lastKill := w.lastKill.Load(); lastKill != nil && time.Since(*lastKill) < KillCheckInterval {
		return repeatedKillCheckDelay
	}
	return KillCheckInterval
}

// watchThread checks the call's thread now, and then in each sweep.
func (t *Timeout) watchThread() {
	t.checkThread()
	tr := t.tracker
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if tr.kills.timeouts = append(tr.kills.timeouts, t); len(tr.kills.timeouts) == 1 {
		go tr.sweepWaitingThreads()
	}
}

func (tr *Tracker) sweepWaitingThreads() {
	for timeouts := []*Timeout(nil); ; {
		select {
		case <-time.After(KillCheckInterval):
		case <-tr.done: // the session ends the calls
			return
		}
		tr.mu.Lock()
		watch := &tr.kills
		watch.timeouts = slices.DeleteFunc(watch.timeouts, (*Timeout).hasEndedLocked)
		timeouts = append(timeouts[:0], watch.timeouts...)
		tr.mu.Unlock()
		if len(timeouts) == 0 {
			return
		}
		for _, timeout := range timeouts {
			timeout.checkThread()
		}
	}
}

// checkThread cancels the call of a killed thread, unless the server may still execute it. That one waits for its deadline.
func (t *Timeout) checkThread() {
	tr := t.tracker
	if t.state.Load() == timeoutStopped || !tr.isKilled(t.threadID) {
		return
	}
	tr.mu.Lock()
	defer tr.mu.Unlock()
	if t.hasEndedLocked() {
		return
	}
	if t.IsHardLocked() {
		t.Start = tr.NewStart()
	}
	now := time.Now()
	t.IsKilled = true
	tr.kills.lastKill.Store(&now)
	if !t.call.MayHaveEffectLocked() {
		t.expiry, t.IsCanceled = now, true // if it is sent before its caller wakes, its deadline has passed
		t.expireLocked()
	}
}
