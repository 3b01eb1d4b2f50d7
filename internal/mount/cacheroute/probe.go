package cacheroute

import (
	"slices"
	"time"
)

// The primary is idle if it has answered several probes in a row within maxIdleRoundTrip, during a failure of caches
// that has lasted minOutageTime. Only then may it get their reads, and that stops as soon as those slow it down.
const (
	idleProbeCount   = 4
	maxIdleRoundTrip = minTimeout
	minOutageTime    = time.Second
	// minProbeInterval spreads the probes over that time, and bounds their rate.
	minProbeInterval = minOutageTime / 8
)

// primaryProbe is a ping or a release on the main connection.
type primaryProbe struct{ sentAt, answeredAt time.Time }

func (p primaryProbe) getRoundTrip() time.Duration { return p.answeredAt.Sub(p.sentAt) }

type probeHistory struct {
	answered  [idleProbeCount]primaryProbe // the latest first
	sentAt    time.Time                    // of the latest probe
	isProbing bool                         // that is unanswered
}

// showsIdlePrimary is for a failure that began at start.
func (h *probeHistory) showsIdlePrimary(start, now time.Time) bool {
	isAgainst := func(probe primaryProbe) bool {
		return probe.sentAt.Before(start) || probe.getRoundTrip() > maxIdleRoundTrip
	}
	isLate := h.isProbing && now.Sub(h.sentAt) > maxIdleRoundTrip
	return now.Sub(start) >= minOutageTime && !isLate && !slices.ContainsFunc(h.answered[:], isAgainst)
}

// startProbeLocked keeps probes to a stallFactor-th of the time, so a slow primary gets few.
func (r *Router) startProbeLocked(now time.Time) {
	h := &r.probes
	if h.isProbing || now.Sub(h.sentAt) < max(minProbeInterval, stallFactor*h.answered[0].getRoundTrip()) {
		return
	}
	h.sentAt, h.isProbing = now, true
	go func() {
		r.primary.Ping()
		r.pool.mu.Lock()
		defer r.pool.mu.Unlock()
		h.isProbing = false
	}()
}

// NoteRoundTrip takes the time in which the primary has just answered a ping or a release, a probe included.
func (r *Router) NoteRoundTrip(roundTrip time.Duration) {
	r.pool.mu.Lock()
	defer r.pool.mu.Unlock()
	h, now := &r.probes, time.Now()
	copy(h.answered[1:], h.answered[:])
	h.answered[0] = primaryProbe{now.Add(-roundTrip), now}
}
