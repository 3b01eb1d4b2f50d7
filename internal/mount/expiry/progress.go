package expiry

import (
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A timeout counts only the time in which the server is not known to make
// progress. See journal/overload.md.
const (
	// TickInterval is the period of a connection's monitor.
	TickInterval = time.Second
	// SilenceTimeout ends a connection whose server leaves a ping unanswered.
	// It outlasts a 10 s server pause, and leaves a call time for a second one.
	SilenceTimeout = 12 * time.Second
	// MaxFrameGap is the longest silence that is not an outage. A client with a
	// waiting call gets a frame at least every two seconds.
	MaxFrameGap = 3 * time.Second
	// maxProgressAge is the longest time without progress that is not a stall. A
	// stall counts toward the timeouts, since the disk was hung meanwhile.
	maxProgressAge = 2500 * time.Millisecond
	// slowDiskStallCount stalls in close succession are the steps of a slow disk,
	// which is making progress. From then on, each restarts every timeout.
	slowDiskStallCount = 3
	// maxProgressGap is the longest such step, and the longest time between queue notices.
	maxProgressGap = 10 * time.Second
	// overloadedSilenceTimeout is SilenceTimeout for an overloaded server, which needs
	// seconds after a pause to reach every connection, and longer to accept them again.
	overloadedSilenceTimeout = 20 * time.Second
	// recoveryTime of progress without an outage restarts every timeout.
	recoveryTime = 10 * time.Second
)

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
func (tr *Tracker) GetProgress() *Progress {
	if progress := tr.progress.Load(); progress != nil {
		return progress
	}
	return &noProgress
}

var noProgress Progress

// Run is progress that no outage has interrupted. Its zero value follows
// an outage. Tracker.mu guards it.
type Run struct {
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

// History is what a connection's progress reports and frames have shown. Tracker.mu guards it.
type History struct {
	OwnDelay   SchedulingDelay
	run        Run
	silenceEnd time.Time // the latest frame that followed more than MaxFrameGap
	// silenceLength is as of the latest frame. A recall ends no silence, since it also arrives while requests cannot.
	silenceLength time.Duration
	// The Offset and Count of the latest report of new progress.
	progressClock, overloadTotal uint64
	lastOverload                 time.Time // the end of the latest step that was mostly overload
}

// AcceptReportLocked handles a report that has just arrived on the connection of history.
func (tr *Tracker) AcceptReportLocked(history *History, report *protocol.Reply, now time.Time) {
	// On the server's clock, since a report's delay varies.
	previous, age := tr.GetProgress().Time, max(0, report.Clock-time.Duration(report.Offset))
	if end := now.Add(-age); report.Offset > history.progressClock && end.After(previous) {
		step := progressStep{end: end, maxLength: maxProgressGap + history.OwnDelay.get(now)}
		if history.progressClock != 0 {
			step.overloadTime = min(time.Duration(report.Count-history.overloadTotal), end.Sub(previous))
		}
		if 2*step.overloadTime > end.Sub(previous) {
			history.lastOverload = end
		}
		if previous.Before(history.silenceEnd) { // the step spans a silence, which only overload excuses
			if step.maxLength = 0; step.overloadTime > 0 {
				step.maxLength = MaxFrameGap
			}
		}
		history.progressClock, history.overloadTotal = report.Offset, report.Count
		tr.addProgressLocked(&history.run, step)
	}
	history.run.isStalled = history.run.isStalled || age > maxProgressAge
}

// GetSilenceTimeout returns how long after lastHeard the connection is replaced.
func (h *History) GetSilenceTimeout(lastHeard time.Time) time.Duration {
	if lastHeard.Sub(h.lastOverload) < recoveryTime {
		return overloadedSilenceTimeout
	}
	return SilenceTimeout
}

// addProgressLocked credits the step, unless it was a stall or an outage.
func (tr *Tracker) addProgressLocked(run *Run, step progressStep) {
	previous := tr.GetProgress()
	next := *previous
	next.Time = step.end
	switch length := step.end.Sub(previous.Time); {
	case run.start.IsZero() || length-step.overloadTime > step.maxLength:
		*run = Run{start: step.end}
		next.Credit += step.overloadTime
	case run.isStalled && (step.overloadTime == 0 || length-step.overloadTime > maxProgressAge):
		next.Credit += step.overloadTime
		if *run = (Run{start: step.end, stallCount: run.stallCount + 1}); run.stallCount >= slowDiskStallCount {
			next.restartTimeouts()
		}
	case step.end.Sub(run.start) >= recoveryTime:
		*run = Run{start: step.end}
		next.Credit += length
		next.restartTimeouts()
	default:
		run.isStalled = false
		next.Credit += length
	}
	tr.progress.Store(&next)
}

// AcceptQueueNoticeLocked counts a notice that the handshake of a connection attempt is still queued.
func (tr *Tracker) AcceptQueueNoticeLocked(queued *Run, now time.Time) {
	tr.addProgressLocked(queued, progressStep{end: now, maxLength: maxProgressGap})
}

// AcceptReplayLocked counts the reply to a replayed write.
func (tr *Tracker) AcceptReplayLocked(replay *Run) {
	tr.addProgressLocked(replay, progressStep{end: time.Now(), maxLength: MaxFrameGap})
}

// HasStarted reports whether r has had any progress.
func (r *Run) HasStarted() bool { return !r.start.IsZero() }

// NewHistory returns the history of a connection whose attempt has had the notices in queued.
func (tr *Tracker) NewHistory(queued *Run) History {
	if !queued.HasStarted() || time.Since(tr.GetProgress().Time) > maxProgressGap {
		return History{silenceEnd: time.Now()} // the first report may name an earlier time
	}
	return History{run: *queued}
}

// NoteFrame takes each frame that has arrived gap after the previous one.
func (h *History) NoteFrame(frame *protocol.Reply, gap time.Duration, now time.Time) {
	if h.silenceLength += gap; h.silenceLength > MaxFrameGap+h.OwnDelay.get(now) {
		h.silenceEnd = now
	}
	if frame.Recall == nil {
		h.silenceLength = 0
	}
}

// IsOverloaded reports whether a lack of CPU time, on either host, may be what delays replies.
func (h *History) IsOverloaded() bool {
	now := time.Now()
	return now.Sub(h.lastOverload) < recoveryTime || h.OwnDelay.get(now) > TickInterval/2
}
