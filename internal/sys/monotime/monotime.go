// Package monotime represents monotonic times as integers, which can be stored atomically.
package monotime

import "time"

var processStart = time.Now()

// Now returns the monotonic time since the start of the process.
func Now() time.Duration { return time.Since(processStart) }

// NewDeadline returns the deadline that is duration from now.
func NewDeadline(duration time.Duration) int64 { return int64(Now() + duration) }

// IsBefore reports whether deadline is in the future. Zero stands for no deadline, and gives false.
func IsBefore(deadline int64) bool { return deadline != 0 && int64(Now()) < deadline }

// UntilNextTick returns the time until the next multiple of interval since the start of the process.
// Periodic tasks that wait for it share one wake-up, which costs more CPU time than their work.
func UntilNextTick(interval time.Duration) time.Duration { return interval - Now()%interval }

// WaitWithTimeout calls wait, and leaves it running in the background if it has not returned within timeout.
func WaitWithTimeout(wait func(), timeout time.Duration) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		wait()
	}()
	select {
	case <-done:
	case <-time.After(timeout):
	}
}
