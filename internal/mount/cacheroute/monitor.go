package cacheroute

import (
	"errors"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A slow call says nothing about its cache, which may be waiting for the primary, for a disk, or for a congested
// link. Moving such calls would multiply the load that delays them. So a link with a slow call sends a heartbeat,
// which the cache answers by itself, and gives its calls up only if not one byte arrives for a timeout after that.
// That timeout follows the longest recent delay of any link. Hedges are bounded, so they need not wait for it.

const (
	// A dead cache adds minHeartbeatDelay and minTimeout to a call, on an idle network.
	minHeartbeatDelay = 20 * time.Millisecond
	minTimeout        = 50 * time.Millisecond
	maxTimeout        = 8 * time.Second
	// secondTimeout is the least timeout for that long after another link's. Two silent caches are far more
	// often a sudden congestion than two failures, and the calls of every mount would end up at the primary.
	secondTimeout = time.Second
	// closeTimeout of silence replaces a link, before TCP's retransmission backoff can prolong a partition.
	closeTimeout = 12 * time.Second
	// callTimeout moves a call to the primary although its cache answers heartbeats, unless those
	// have shown a slow primary within stallMemory.
	callTimeout, stallMemory = 20 * time.Second, 5 * time.Second
	// maxHeartbeatDelay ends the backoff of the heartbeats for one call.
	maxHeartbeatDelay = 2 * time.Second
	// idleTimeout without a call closes a link.
	idleTimeout = time.Minute
	// trafficSampleInterval is far below the time in which a link reaches its traffic limit.
	trafficSampleInterval = 100 * time.Millisecond
)

var errSilent = errors.New("it has not answered a heartbeat for " + closeTimeout.String())

// monitorState is what a link knows of its cache's health.
type monitorState struct {
	timer      *time.Timer
	checkAt    time.Time // when timer fires
	lastCallAt time.Time
	lastHeard  time.Time
	sampledAt  time.Time // of link.traffic
	heartbeat  *exchange // nil unless one is unanswered
	answeredAt time.Time // of the latest heartbeat
	// isOverdue: the heartbeat is unanswered after getOverdueTimeLocked. Until a frame arrives, the link's calls
	// are hedged, and it gets new ones only as the owner of their chunk.
	isOverdue bool
	// isSilent: the link has timed out, and gets no calls until a frame arrives. The unanswered heartbeat is the probe.
	isSilent bool
	silentAt time.Time // when isSilent was set
}

// getOverdueTimeLocked returns how long a working cache is rarely silent after a heartbeat.
func (l *link) getOverdueTimeLocked() time.Duration { return max(minTimeout, 2*l.roundTrip.mean) }

// getTimeoutLocked returns how long a working cache may be silent after a heartbeat.
func (l *link) getTimeoutLocked(now time.Time) time.Duration {
	return min(max(l.getOverdueTimeLocked(), 2*l.pool.linkDelay.get(now)), maxTimeout)
}

// extendTimeoutLocked returns the time after which the link's calls are given up, if it alone would take timeout.
func (l *link) extendTimeoutLocked(timeout time.Duration, now time.Time) time.Duration {
	if last := l.pool.lastTimeout; last.link != l && now.Sub(last.time) < secondTimeout {
		return max(timeout, secondTimeout)
	}
	return timeout
}

func (l *link) getHeartbeatDelayLocked() time.Duration {
	return min(max(minHeartbeatDelay, l.roundTrip.getUpperBound()), maxTimeout)
}

// startMonitorLocked sends the first heartbeat, which measures the round trip.
func (l *link) startMonitorLocked(now time.Time) {
	l.monitor = monitorState{timer: time.AfterFunc(dialTimeout, l.check), checkAt: now.Add(dialTimeout), lastCallAt: now, lastHeard: now}
	l.sendHeartbeatLocked(nil, now)
}

func (l *link) sendHeartbeatLocked(a *attachment, now time.Time) {
	l.monitor.heartbeat = l.enqueueLocked(&protocol.Request{Op: protocol.OpPing}, a, now)
	go l.stream.Flush()
}

// scheduleCheckLocked makes check run after delay or earlier.
func (l *link) scheduleCheckLocked(delay time.Duration, now time.Time) {
	if state, checkAt := &l.monitor, now.Add(delay); checkAt.Before(state.checkAt) {
		state.checkAt = checkAt
		state.timer.Reset(delay)
	}
}

func (l *link) noteFrameLocked(now time.Time) {
	l.monitor.lastHeard, l.monitor.isOverdue, l.monitor.isSilent = now, false, false
}

func (l *link) check() {
	l.pool.mu.Lock()
	defer l.pool.mu.Unlock()
	if l.isClosed {
		return
	}
	state, now := &l.monitor, time.Now()
	if now.Sub(state.sampledAt) >= trafficSampleInterval {
		l.stream.SampleTraffic(&l.traffic)
		state.sampledAt = now
	}
	if l.traffic.GetMaxSize() >= l.pool.options.MaxTrafficSize || l.attemptCount == 0 && now.Sub(state.lastCallAt) >= idleTimeout {
		l.closeLocked(nil)
		return
	}
	delay := l.checkCallsLocked(now)
	if state.heartbeat != nil {
		delay = l.checkSilenceLocked(now)
	}
	for _, e := range l.exchanges {
		if e.call != nil {
			delay = min(delay, e.call.hedgeLocked(now))
		}
	}
	if !l.isClosed {
		state.checkAt = now.Add(delay)
		state.timer.Reset(delay)
	}
}

// checkCallsLocked sends a heartbeat if a call is slow, and returns the time until the next one may be.
func (l *link) checkCallsLocked(now time.Time) time.Duration {
	state, firstDelay, delay := &l.monitor, l.getHeartbeatDelayLocked(), idleTimeout
	for _, e := range l.exchanges { // in random order, so that each attachment gets heartbeats
		if e.call == nil {
			continue
		}
		heartbeatAt := e.sentAt.Add(firstDelay)
		if age := state.answeredAt.Sub(e.sentAt); age > 0 { // each doubles the age
			heartbeatAt = state.answeredAt.Add(max(firstDelay, min(age, maxHeartbeatDelay)))
		}
		switch {
		case now.Sub(e.sentAt) >= callTimeout && state.answeredAt.Sub(e.attachment.stallSeenAt) > stallMemory:
			e.call.router.counters.TimeoutCount.Add(1)
			e.call.moveToPrimaryLocked()
		case now.Before(heartbeatAt):
			delay = min(delay, heartbeatAt.Sub(now))
		case state.heartbeat == nil:
			l.sendHeartbeatLocked(e.attachment, now)
		}
	}
	return delay
}

// checkSilenceLocked follows an unanswered heartbeat, and returns the time until its next run.
func (l *link) checkSilenceLocked(now time.Time) time.Duration {
	state := &l.monitor
	silence := min(now.Sub(state.heartbeat.sentAt), now.Sub(state.lastHeard))
	if age, isKnown := l.stream.ReadInputAge(); isKnown { // a part of a large frame, or this process is slow to read
		silence = min(silence, age)
	}
	if silence >= closeTimeout {
		l.closeLocked(errSilent)
		return 0
	}
	if timeout := l.getTimeoutLocked(now); !state.isSilent && silence < timeout {
		if overdueTime := min(l.getOverdueTimeLocked(), timeout); silence < overdueTime {
			return overdueTime - silence
		}
		state.isOverdue = true
		l.hedgeCallsLocked(now)
		return timeout - silence
	} else if timeout = l.extendTimeoutLocked(timeout, now); !state.isSilent && silence < timeout {
		l.seekConfirmationLocked(now)
		return timeout - silence
	}
	if !state.isSilent {
		state.isSilent, state.silentAt = true, now
		l.noteTimeoutLocked(now)
	}
	for _, a := range l.attachments { // repeatedly, since another cache may have become usable
		a.failOverCallsLocked(now)
	}
	return min(minOutageTime/idleProbeCount, closeTimeout-silence)
}

func (l *link) noteTimeoutLocked(now time.Time) {
	l.pool.lastTimeout.link, l.pool.lastTimeout.time = l, now
}

// hedgeCallsLocked hedges each call that only this link has, while the credit lasts.
func (l *link) hedgeCallsLocked(now time.Time) {
	for _, e := range l.exchanges {
		if e.call != nil && len(e.call.attempts) == 1 {
			e.call.addHedgeLocked(hedgeCost*getCallCost(e.call.request), now)
		}
	}
}

// seekConfirmationLocked hedges one call of a link that would be given up if another had not been just before.
func (l *link) seekConfirmationLocked(now time.Time) {
	for _, e := range l.exchanges {
		if e.call != nil && e.call.addHedgeLocked(hedgeCost, now) {
			return
		}
	}
}

// confirmFailuresLocked follows the answer to e. If that was prompt, neither congestion nor the primary has caused the
// timeouts before it. They then no longer delay the next, so any number of caches can fail while another works.
func (l *link) confirmFailuresLocked(e *exchange, now time.Time) {
	p, r := l.pool, e.call.router
	if now.Sub(e.sentAt) > minTimeout/stallFactor {
		return
	}
	if r.promptCallSentAt = e.sentAt; p.lastTimeout.link == nil || e.sentAt.Before(p.lastTimeout.time) {
		return
	}
	p.lastTimeout.link, p.lastTimeout.time = nil, time.Time{}
	for _, other := range p.links {
		if other.stream != nil && other.attemptCount > 0 {
			other.monitor.answeredAt = time.Time{} // so the next heartbeat is due
			other.scheduleCheckLocked(0, now)
		}
	}
}

// acceptHeartbeatLocked takes the time for which the cache has waited for a validation by the heartbeat's primary.
func (l *link) acceptHeartbeatLocked(heartbeat *exchange, stallTime time.Duration, now time.Time) {
	l.monitor.heartbeat, l.monitor.answeredAt = nil, now
	if l.attemptCount > 0 {
		l.scheduleCheckLocked(l.getHeartbeatDelayLocked(), now)
	}
	if l.pool.backoffs[l.server] != nil {
		delete(l.pool.backoffs, l.server)
		l.pool.options.Logger.Info("connected to a cache", "cache", l.server)
	}
	if a := heartbeat.attachment; a != nil && a.link == l {
		a.checkStallLocked(stallTime, heartbeat.sentAt, now)
	}
}
