package fusefs

import "time"

// waitWithTimeout leaves wait running in the background if it has not returned in time.
func waitWithTimeout(wait func(), timeout time.Duration) {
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
