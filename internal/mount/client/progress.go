package client

import (
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A timeout counts only the time in which the server is not known to make
// progress. See journal/overload.md.
const (
	// maxFrameGap is the longest silence that is not an outage. A client with a
	// waiting call gets a frame at least every two seconds.
	maxFrameGap = 3 * time.Second
	// maxProgressAge is the longest time without progress that is not a stall. A
	// stall counts toward the timeouts, since the disk was hung meanwhile.
	maxProgressAge = 2500 * time.Millisecond
	// slowDiskStallCount stalls in close succession are the steps of a slow disk,
	// which is making progress. From then on, each restarts every timeout.
	slowDiskStallCount = 3
	// maxProgressGap is the longest such step, and the longest time between queue notices.
	maxProgressGap = 10 * time.Second
	// overloadedSilenceTimeout is silenceTimeout for an overloaded server, which needs
	// seconds after a pause to reach every connection, and longer to accept them again.
	overloadedSilenceTimeout = 20 * time.Second
	// recoveryTime of progress without an outage restarts every timeout.
	recoveryTime = 10 * time.Second
)

// schedulingDelay measures how late this process runs, by the ticks of
// monitorConnection. A frame that it reads that much later shows no outage.
type schedulingDelay struct {
	lastTick  time.Time
	lastDelay time.Duration
}

func (d *schedulingDelay) noteTick(now time.Time) {
	d.lastTick, d.lastDelay = now, d.getOverdueTime(now)
	noteOwnDelay(d.lastDelay)
}

func (d *schedulingDelay) getOverdueTime(now time.Time) time.Duration {
	if d.lastTick.IsZero() {
		return 0
	}
	return max(0, now.Sub(d.lastTick)-monitorInterval)
}

func (d *schedulingDelay) get(now time.Time) time.Duration {
	return max(d.lastDelay, d.getOverdueTime(now))
}

// Progress is what the server's progress reports have shown so far.
type Progress struct {
	// Credit is the total time that timeouts do not count.
	Credit time.Duration
	// Time is when the server last made progress.
	Time time.Time
	// restartTime is when every timeout last started again, and restartCredit the Credit then.
	restartTime   time.Time
	restartCredit time.Duration
}

func (p *Progress) restartTimeouts() { p.restartTime, p.restartCredit = p.Time, p.Credit }

// PostponeStart returns the time from which a timeout now counts that counted from start at earlier.
// If earlier is nil, no progress postpones it.
func (p *Progress) PostponeStart(start time.Time, earlier *Progress) time.Time {
	if earlier == nil {
		return start
	}
	if p.restartTime.After(start) && p.restartTime.After(earlier.restartTime) {
		return p.restartTime.Add(p.Credit - p.restartCredit)
	}
	return start.Add(max(0, min(p.Credit-earlier.Credit, p.Time.Sub(start))))
}

// GetProgress returns a value that never changes.
func (c *Client) GetProgress() *Progress {
	if progress := c.outage.progress.Load(); progress != nil {
		return progress
	}
	return &noProgress
}

var noProgress Progress

// progressRun is progress that no outage has interrupted. Its zero value follows
// an outage. Client.mu guards it.
type progressRun struct {
	start      time.Time // or the end of its latest stall or restart of the timeouts
	isStalled  bool      // a report has shown no progress for maxProgressAge
	stallCount int       // since the last recoveryTime without one
}

// progressStep is the time from the previous progress to the latest.
type progressStep struct {
	end time.Time
	// maxLength is the length from which the step is an outage.
	maxLength time.Duration
	// overloadTime is the part in which the server was running but overloaded. That
	// delays its frames and calls, so it is no outage, whatever the rest of the step is.
	overloadTime time.Duration
}

// reportHistory is what a connection's progress reports and frames have shown. Client.mu guards it.
type reportHistory struct {
	run        progressRun
	silenceEnd time.Time // the latest frame that followed more than maxFrameGap
	// silenceLength is as of the latest frame. A recall ends no silence, since it also arrives while requests cannot.
	silenceLength time.Duration
	// The Offset and Count of the latest report of new progress.
	progressClock, overloadTotal uint64
	lastOverload                 time.Time // the end of the latest step that was mostly overload
}

// acceptProgressLocked handles a report that has just arrived on connection.
func (c *Client) acceptProgressLocked(connection *connection, report *protocol.Reply) {
	// On the server's clock, since a report's delay varies.
	history, previous, age := &connection.reports, c.GetProgress().Time, max(0, report.Clock-time.Duration(report.Offset))
	if end := c.lastHeard.Add(-age); report.Offset > history.progressClock && end.After(previous) {
		step := progressStep{end: end, maxLength: maxProgressGap + connection.ownDelay.get(c.lastHeard)}
		if history.progressClock != 0 {
			step.overloadTime = min(time.Duration(report.Count-history.overloadTotal), end.Sub(previous))
		}
		if 2*step.overloadTime > end.Sub(previous) {
			history.lastOverload = end
		}
		if previous.Before(history.silenceEnd) { // the step spans a silence, which only overload excuses
			if step.maxLength = 0; step.overloadTime > 0 {
				step.maxLength = maxFrameGap
			}
		}
		history.progressClock, history.overloadTotal = report.Offset, report.Count
		c.addProgressLocked(&history.run, step)
	}
	history.run.isStalled = history.run.isStalled || age > maxProgressAge
}

// getSilenceTimeout returns how long after lastHeard the connection is replaced.
func (h *reportHistory) getSilenceTimeout(lastHeard time.Time) time.Duration {
	if lastHeard.Sub(h.lastOverload) < recoveryTime {
		return overloadedSilenceTimeout
	}
	return silenceTimeout
}

// addProgressLocked credits the step, unless it was a stall or an outage.
func (c *Client) addProgressLocked(run *progressRun, step progressStep) {
	previous := c.GetProgress()
	next := *previous
	next.Time = step.end
	switch length := step.end.Sub(previous.Time); {
	case run.start.IsZero() || length-step.overloadTime > step.maxLength:
		*run = progressRun{start: step.end}
		next.Credit += step.overloadTime
	case run.isStalled && (step.overloadTime == 0 || length-step.overloadTime > maxProgressAge):
		next.Credit += step.overloadTime
		if *run = (progressRun{start: step.end, stallCount: run.stallCount + 1}); run.stallCount >= slowDiskStallCount {
			next.restartTimeouts()
		}
	case step.end.Sub(run.start) >= recoveryTime:
		*run = progressRun{start: step.end}
		next.Credit += length
		next.restartTimeouts()
	default:
		run.isStalled = false
		next.Credit += length
	}
	c.outage.progress.Store(&next)
}

// acceptQueueNotice handles a notice that a connection attempt's handshake is still queued.
func (c *Client) acceptQueueNotice(queued *progressRun) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.outage.ignoresNotices {
		c.lastHeard = time.Now()
		c.addProgressLocked(queued, progressStep{end: c.lastHeard, maxLength: maxProgressGap})
	}
}

// endQueueProgress returns the history with which the attempt's connection starts. Further
// notices count only after a Welcome: or else clients that the server
// refuses could keep each other queued, and never time out.
func (c *Client) endQueueProgress(queued *progressRun) reportHistory {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.outage.ignoresNotices = c.outage.ignoresNotices || !queued.start.IsZero()
	if queued.start.IsZero() || time.Since(c.GetProgress().Time) > maxProgressGap {
		return reportHistory{silenceEnd: time.Now()} // the first report may name an earlier time
	}
	return reportHistory{run: *queued}
}

// getCommonDeadlineLocked returns a deadline that is valid for every unanswered mutation, or zero.
func (c *Client) getCommonDeadlineLocked(connection *connection) time.Duration {
	var earliest *call
	for _, pending := range c.calls {
		if !pending.request.Op.IsMutation() || pending.isBound { // a detached one is never executed
			continue
		}
		if pending.isAbandoned {
			return 0
		}
		if earliest == nil || pending.timeout.updateExpiryLocked().Before(earliest.timeout.updateExpiryLocked()) {
			earliest = pending
		}
	}
	if earliest == nil {
		return 0
	}
	return connection.getDeadlineLocked(earliest)
}

// resendLateLocked repeats a mutation that the server read only after its
// deadline. New calls wait until the server has read it, or else a full queue
// could make it late every time.
func (c *Client) resendLateLocked(pending *call) {
	c.resendLocked(pending)
	c.delayNewCallsLocked()
}

// resendLocked sends an answered call again, with a new tag.
func (c *Client) resendLocked(pending *call) {
	delete(c.calls, pending.request.Tag)
	c.registerLocked(pending)
	c.connection.enqueueLocked(pending)
	go c.connection.stream.Flush()
}

// delayNewCallsLocked makes new calls wait until the server has read the requests that were sent.
func (c *Client) delayNewCallsLocked() {
	c.outage.barrier.Store(c.startBoundCallLocked(c.connection, &protocol.Request{Op: protocol.OpPing}))
}

// waitForResentCalls returns false if timeout expires first.
func (c *Client) waitForResentCalls(timeout *callTimeout) bool {
	for ping := c.outage.barrier.Load(); ping != nil && !isClosed(ping.done); ping = c.outage.barrier.Load() {
		if !timeout.waitFor(ping.done) {
			return false
		}
	}
	return true
}
