package replica

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

func (c *faultClock) advance(duration time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.elapsed += duration
}

func TestHealthyPairRenewsItsLease(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	p.startStandby(0)
	p.waitUntilInSync()
	getLease := func() (token uint64, end time.Duration) {
		p.primary.mu.Lock()
		defer p.primary.mu.Unlock()
		require.NotNil(t, p.primary.standby)
		return p.primary.standby.token, p.primary.standby.leaseEnd
	}
	expectedToken, _ := getLease()
	for range 2 * LeaseDuration / silenceTimeout {
		p.clock.advance(silenceTimeout)
		p.waitUntil("the lease is renewed", func() bool {
			token, end := getLease()
			require.Equal(t, expectedToken, token)
			return end == p.clock.read()+primaryLease
		})
	}
	require.True(t, p.primary.GetStatus().IsInSync)
}
