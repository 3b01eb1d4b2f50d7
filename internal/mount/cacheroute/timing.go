package cacheroute

import (
	"math"
	"math/rand/v2"
	"time"
)

// roundTripEstimate is TCP's estimator (RFC 6298), for the calls and heartbeats of a link.
type roundTripEstimate struct {
	mean, deviation time.Duration
	hasSample       bool
}

func (e *roundTripEstimate) addSample(sample time.Duration) {
	if !e.hasSample {
		*e = roundTripEstimate{sample, sample / 2, true}
		return
	}
	e.deviation += ((sample - e.mean).Abs() - e.deviation) / 4
	e.mean += (sample - e.mean) / 8
}

// getUpperBound returns a time that few round trips exceed.
func (e *roundTripEstimate) getUpperBound() time.Duration { return e.mean + 4*e.deviation }

// peakHalfLife spans several of TCP's retransmission timeouts, which are the longest delays of a congested link.
const peakHalfLife = 2 * time.Second

// decayingPeak is the largest recent sample.
type decayingPeak struct {
	value     time.Duration
	sampledAt time.Time
}

func (p *decayingPeak) get(now time.Time) time.Duration {
	return time.Duration(float64(p.value) * math.Exp2(-float64(now.Sub(p.sampledAt))/float64(peakHalfLife)))
}

func (p *decayingPeak) addSample(sample time.Duration, now time.Time) {
	if sample > p.get(now) {
		p.value, p.sampledAt = sample, now
	}
}

const minBackoff, maxBackoff = 100 * time.Millisecond, 4 * time.Second

// backoff spaces the attempts to connect or attach to a cache that fails. Its zero value allows one.
type backoff struct {
	delay   time.Duration
	retryAt time.Time
}

func (b *backoff) noteFailure(now time.Time) {
	b.delay = min(max(2*b.delay, minBackoff), maxBackoff)
	b.retryAt = now.Add(b.delay/2 + rand.N(b.delay/2))
}

// hasFailed reports whether the latest attempt has failed. b may be nil.
func (b *backoff) hasFailed() bool { return b != nil && b.delay != 0 }

// isDue reports whether the next attempt may start. b may be nil.
func (b *backoff) isDue(now time.Time) bool { return b == nil || !now.Before(b.retryAt) }
