package replica

import (
	"time"

	"golang.org/x/time/rate"
)

const (
	// shortRound is a round after which the next may hold mutations back.
	shortRound = 250 * time.Millisecond
	// Under a limit, the primary admits limitShare of the rate at which the standby copies. So the rounds shrink by that
	// factor, and a call waits 1/limitShare times as long as the copy of the calls ahead of it takes.
	limitShare = 0.75
	// behindLimitShare replaces it while a round cannot copy all changes. No pause adds to the wait then.
	behindLimitShare = 0.5
	// minMutationLimit is per second.
	minMutationLimit = 100
	// If rounds stay long under a limit, a pause is tried after each pauseInterval. On a
	// busy machine the calls slow the rounds down whatever the limit, and a pause ends that.
	pauseInterval  = 10 * time.Second
	minSteadyCount = 3
	// After stallTimeout under a limit, the primary enforces it even if a call then waits for over 2 s.
	stallTimeout = 30 * time.Second
)

// roundResult describes a round that has not attached the standby.
type roundResult struct {
	start, end time.Time
	// copiedCount and copyingCount are the result of treecopy.Copier.CountChanges.
	copiedCount, copyingCount int
	isScanning, isBehind      bool
	hasPaused                 bool // or may have waited for the running mutations in vain
}

// roundPacer chooses the limit on mutations for each round of a catch-up, and when to pause them. It does no I/O.
type roundPacer struct {
	limit            rate.Limit
	limitedSince     time.Time // void while limit is rate.Inf
	pausedAt         time.Time // or the end of the scan
	previousDuration time.Duration
	steadyCount      int // of consecutive rounds that were no shorter than the previous one
	// The current measurement of the copy's rate began at sampleStart, when copiedCount was sampleCount.
	sampleStart time.Time
	sampleCount int
}

func newRoundPacer(now time.Time) *roundPacer {
	return &roundPacer{limit: rate.Inf, pausedAt: now, previousDuration: time.Hour, sampleStart: now}
}

// planRound returns the request, without its Number, that follows round.
func (p *roundPacer) planRound(round roundResult) RoundRequest {
	duration := round.end.Sub(round.start)
	p.updateLimit(round, duration)
	if p.steadyCount++; duration < p.previousDuration*9/10 || round.isBehind {
		p.steadyCount = 0
	}
	if p.previousDuration = duration; round.hasPaused || round.isScanning {
		p.pausedAt = round.end
	}
	isLimited := p.limit != rate.Inf
	request := RoundRequest{MutationLimit: p.limit, IsStalled: isLimited && round.end.Sub(p.limitedSince) > stallTimeout}
	isShort := duration < shortRound || isLimited && duration < pauseTimeout/2
	// A longer pause is the last resort, for rounds that the limit does not shorten.
	isOverdue := isLimited && p.steadyCount >= minSteadyCount && (round.end.Sub(p.pausedAt) > pauseInterval || request.IsStalled && duration < stalledPauseTimeout*3/4)
	request.Pauses = !round.isScanning && !round.isBehind && !round.hasPaused && (isShort || isOverdue)
	// Rounds of a few large writes vary too much to be steady, and under a limit they need not become short.
	request.PreparesPause = request.IsStalled && !round.isScanning && !round.isBehind
	return request
}

// noteCheckpoint keeps the longer round after a checkpoint from starting a limit.
func (p *roundPacer) noteCheckpoint() { p.previousDuration = time.Hour }

func (p *roundPacer) updateLimit(round roundResult, duration time.Duration) {
	isLimited, count := p.limit != rate.Inf, round.copiedCount-p.sampleCount
	share := limitShare
	if round.isBehind {
		share = behindLimitShare
	}
	getLimit := func(count int) rate.Limit {
		return rate.Limit(share * float64(count) / round.end.Sub(p.sampleStart).Seconds())
	}
	isConverging := duration < shortRound || !isLimited && duration < p.previousDuration*3/4
	limit := p.limit
	switch {
	case round.isBehind && count == 0: // the rate is at most that of a copy which would end now
		limit = min(limit, getLimit(round.copyingCount))
	case round.isScanning && !round.isBehind:
		limit = rate.Inf
	case round.isBehind || !isConverging:
		limit = getLimit(count)
	case isLimited: // a short round shows the load, and not the rate of the copy
		return
	}
	if isLimited {
		limit = max(limit, p.limit/2) // one slow checkpoint must not make the calls wait much longer
	} else {
		p.limitedSince = round.end
	}
	if p.limit = max(limit, minMutationLimit); count > 0 || !round.isBehind {
		p.sampleStart, p.sampleCount = round.end, round.copiedCount
	}
}
