// Package stoptimer bounds a race in the Go 1.26 runtime. Import it for that effect.
//
// A stop of the world, as in each garbage collection, can miss a thread that is just
// entering a system call. Every goroutine then stays stopped until that call returns or
// the next timer is due, for up to 60 s. This package keeps a timer pending.
// See journal/stop-the-world-race.md.
package stoptimer

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/sys/monotime"
)

const (
	// maxStopTime is far below every lease and timeout.
	maxStopTime = 50 * time.Millisecond
	// maxIdleStopTime applies after AllowIdling, from activeTickCount ticks after the last RecordActivity.
	maxIdleStopTime = time.Second
	activeTickCount = 4
	// backupDelay applies while keepTimerPending waits for a CPU, and so has no timer. It exceeds that function's sleeps.
	backupDelay = 3 * time.Second
)

var (
	idleObserver atomic.Pointer[func(isIdle bool)] // nil before AllowIdling
	activity     = make(chan struct{}, 1)
)

func init() { go keepTimerPending(time.AfterFunc(backupDelay, func() {})) }

// AllowIdling saves the 20 wake-ups a second, which are half of an idle mount's CPU time. It is for a process
// that calls RecordActivity while its threads frequently enter system calls that may block. One goroutine calls observe
// at each start and end of idling, and at least once a second.
func AllowIdling(observe func(isIdle bool)) { idleObserver.Store(&observe) }

// RecordActivity makes maxStopTime apply for the next 200 ms or more.
func RecordActivity() {
	if idleObserver.Load() != nil {
		select {
		case activity <- struct{}{}:
		default:
		}
	}
}

// keepTimerPending takes a timer that is pending from before main, and expires only if this function has not run for backupDelay.
func keepTimerPending(backup *time.Timer) {
	for {
		for range activeTickCount {
			backup.Reset(backupDelay)
			time.Sleep(maxStopTime)
		}
		if observe := idleObserver.Load(); observe != nil {
			waitForActivity(backup, *observe)
		}
	}
}

func waitForActivity(backup *time.Timer, observe func(isIdle bool)) {
	defer observe(false)
	for len(activity) == 0 {
		backup.Reset(backupDelay)
		observe(true)
		select {
		case <-activity:
			return
		case <-time.After(monotime.UntilNextTick(maxIdleStopTime)):
		}
	}
	<-activity
}
