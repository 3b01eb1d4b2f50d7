// Package stoptimer bounds a race in the Go 1.26 runtime. Import it for that effect.
//
// A stop of the world, as in each garbage collection, can miss a thread that is just
// entering a system call. Every goroutine then stays stopped until that call returns or
// the next timer is due, for up to 60 s. This package keeps a timer pending.
// See journal/stop-the-world-race.md.
package stoptimer

import "time"

// maxStopTime is far below every lease and timeout.
const maxStopTime = 50 * time.Millisecond

func init() { go keepTimerPending() }

// keepTimerPending must receive the ticks: the runtime ignores a ticker without a receiver.
func keepTimerPending() {
	for ticks := time.Tick(maxStopTime); ; {
		<-ticks
	}
}
