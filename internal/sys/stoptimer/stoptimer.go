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
)

var (
	mayIdle  atomic.Bool
	activity = make(chan struct{}, 1)
)

func init() { go keepTimerPending() }

// AllowIdling saves the 20 wake-ups a second, which are half of an idle mount's CPU time. It is for a process
// that calls RecordActivity while its threads frequently enter system calls that may block.
func AllowIdling() { mayIdle.Store(true) }

// RecordActivity makes maxStopTime apply for the next 200 ms or more.
func RecordActivity() {
	if mayIdle.Load() {
		select {
		case activity <- struct{}{}:
		default:
		}
	}
}

func keepTimerPending() {
	for {
		for range activeTickCount {
			time.Sleep(maxStopTime)
		}
		for isActive := !mayIdle.Load(); !isActive; {
			select {
			case <-activity:
				isActive = true
			case <-time.After(monotime.UntilNextTick(maxIdleStopTime)):
			}
		}
	}
}
