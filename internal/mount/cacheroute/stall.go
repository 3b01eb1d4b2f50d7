package cacheroute

import (
	"slices"
	"time"
)

// A cache that waits for a validation is cut off from the primary, or the primary is slow or paused. Only in the first
// case do its calls move. That needs a stall far longer than any recent call, during which the primary has answered this mount.

const (
	// minStallTime is the least wait for a validation that counts as a stall.
	minStallTime = minHeartbeatDelay / 2
	// stallFactor times the primary's own round trip is a stall that the primary does not explain.
	stallFactor = 4
	// stallProbeInterval separates the heartbeats that ask whether a cache is still cut off.
	stallProbeInterval = 250 * time.Millisecond
)

func (l *link) getStallTimeoutLocked(now time.Time) time.Duration {
	return min(max(l.getTimeoutLocked(now), 2*l.pool.roundTrip.get(now)), maxTimeout)
}

// checkStallLocked follows a heartbeat. The stall began no later than stallTime before now, and lasted at least until heartbeatSentAt.
func (a *attachment) checkStallLocked(stallTime time.Duration, heartbeatSentAt, now time.Time) {
	if stallTime < minStallTime {
		a.isCutOff = false
		return
	}
	a.stallSeenAt = now
	probe, timeout := a.router.probe, a.link.extendTimeoutLocked(a.link.getStallTimeoutLocked(now), now)
	isWithinStall := now.Sub(probe.sentAt) <= stallTime && !probe.answeredAt.IsZero() && probe.answeredAt.Before(heartbeatSentAt)
	switch {
	case a.isCutOff:
		a.failOverCallsLocked(now)
	case stallTime < timeout/3: // the next heartbeat comes too early for a verdict
	case slices.ContainsFunc(a.router.advertised, func(other *attachment) bool { return other.isCutOff }): // two stalls are the primary's
	case !isWithinStall:
		a.router.startProbeLocked(now)
	case stallTime >= max(timeout, stallFactor*probe.answeredAt.Sub(probe.sentAt)):
		a.isCutOff = true
		a.link.noteTimeoutLocked(now)
		a.failOverCallsLocked(now)
	}
}

// probeCutOffLocked follows each call that has passed the attachment over.
func (a *attachment) probeCutOffLocked(now time.Time) {
	if a.isCutOff && a.link.monitor.heartbeat == nil && now.Sub(a.stallSeenAt) >= stallProbeInterval {
		a.link.sendHeartbeatLocked(a, now)
		a.link.scheduleCheckLocked(minTimeout, now)
	}
}

// primaryProbe is a ping on the main connection. answeredAt is zero while it is unanswered.
type primaryProbe struct{ sentAt, answeredAt time.Time }

// startProbeLocked keeps probes to a stallFactor-th of the time, so a slow primary gets few.
func (r *Router) startProbeLocked(now time.Time) {
	if last := r.probe; !last.sentAt.IsZero() && (last.answeredAt.IsZero() || now.Sub(last.sentAt) < stallFactor*last.answeredAt.Sub(last.sentAt)) {
		return
	}
	r.probe = primaryProbe{sentAt: now}
	go func() {
		if r.primary.Ping() == nil {
			r.pool.mu.Lock()
			defer r.pool.mu.Unlock()
			r.probe.answeredAt = time.Now()
		}
	}()
}
