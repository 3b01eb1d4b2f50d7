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
	r, stallStart := a.router, now.Add(-stallTime)
	probe, timeout := r.probes.answered[0], a.link.extendTimeoutLocked(a.link.getStallTimeoutLocked(now), now)
	isWithinStall := !probe.sentAt.Before(stallStart) && probe.answeredAt.Before(heartbeatSentAt)
	isOnlyStall := !slices.ContainsFunc(r.advertised, func(other *attachment) bool { // two are usually the primary's
		return other.isCutOff && other.cutOffAt.After(r.promptCallSentAt)
	})
	switch {
	case a.isCutOff:
	case r.probes.showsIdlePrimary(stallStart, now),
		isOnlyStall && isWithinStall && stallTime >= max(timeout, stallFactor*probe.getRoundTrip()):
		a.isCutOff, a.cutOffAt = true, stallStart
		a.link.noteTimeoutLocked(now)
	case stallTime >= min(timeout, minOutageTime)/3: // otherwise the next heartbeat comes too early for a verdict
		r.startProbeLocked(now)
	}
	if a.isCutOff {
		a.failOverCallsLocked(now)
	} else if !isOnlyStall && stallTime >= a.link.getStallTimeoutLocked(now) {
		a.link.seekConfirmationLocked(now)
	}
}

// probeCutOffLocked follows each call that has passed the attachment over.
func (a *attachment) probeCutOffLocked(now time.Time) {
	if a.isCutOff && a.link.monitor.heartbeat == nil && now.Sub(a.stallSeenAt) >= stallProbeInterval {
		a.link.sendHeartbeatLocked(a, now)
		a.link.scheduleCheckLocked(minTimeout, now)
	}
}
