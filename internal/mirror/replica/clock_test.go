package replica

import (
	"sync"
	"time"
)

// faultClock is the clock of both replicas of a pair. It advances only while
// hasFault returns true, so a primary drops its standby for a fault that the
// test has injected, and never for a stall of the test's own machine.
type faultClock struct {
	hasFault func() bool

	mu       sync.Mutex
	lastRead time.Time
	elapsed  time.Duration
}

// read is accurate to reviewInterval, at which a primary calls it.
func (c *faultClock) read() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if c.hasFault() {
		c.elapsed += now.Sub(c.lastRead)
	}
	c.lastRead = now
	return time.Hour + c.elapsed
}
