package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/mirroring"
)

// loadModel is a catch-up under callers that never rest. Its rates are in units of treecopy.Changes.Count a second.
type loadModel struct {
	outstandingCount     float64 // the units of one call of each caller
	demandRate, copyRate float64
	roundOverhead        time.Duration
}

// run returns how long the catch-up takes, and the longest that it delays a call.
func (m loadModel) run(t *testing.T) (total, longestDelay time.Duration) {
	const maxRoundTime, maxStalledDelay = 3.0, 10 * time.Second
	var start time.Time
	pacer, round := newRoundPacer(start), roundResult{end: start}
	request := RoundRequest{MutationLimit: pacer.limit}
	backlog, remaining := m.demandRate*2, 0.0
	for {
		total = round.end.Sub(start)
		require.Less(t, total, time.Hour, "the catch-up does not end")
		maxDelay, timeout := mirroring.MaxCopyDelay, stalledPauseTimeout
		if request.IsStalled {
			maxDelay = maxStalledDelay
		}
		admittedRate := min(m.demandRate, max(float64(request.MutationLimit), m.outstandingCount/maxDelay.Seconds()))
		delay := time.Duration((m.outstandingCount/admittedRate - m.outstandingCount/m.demandRate) * float64(time.Second))
		if !request.IsStalled {
			timeout = min(max(maxTotalDelay-delay, minPauseTimeout), pauseTimeout)
		}
		copied := 0.0
		copyChanges := func() {
			count := min(remaining, maxRoundTime*m.copyRate)
			if copied, remaining = copied+count, remaining-count; remaining == 0 {
				round.copiedCount, round.copyingCount = round.copiedCount+round.copyingCount, 0
			}
		}
		if copyChanges(); remaining == 0 { // as in Copier.RunRound
			round.copyingCount, remaining, backlog = int(backlog), backlog, 0
			copyChanges()
		}
		duration := m.roundOverhead + time.Duration(copied/m.copyRate*float64(time.Second))
		if request.Pauses {
			delay += min(duration, timeout)
		}
		if longestDelay = max(longestDelay, delay); request.Pauses && duration <= timeout {
			return total + duration, longestDelay
		}
		backlog += admittedRate * duration.Seconds()
		round.start, round.end, round.isBehind, round.hasPaused = round.end, round.end.Add(duration), remaining > 0, request.Pauses
		request = pacer.planRound(round)
	}
}

func TestPacedCatchUpEndsAndDelaysCallsOnlyAsMuchAsItsRateRequires(t *testing.T) {
	const target = 2 * time.Second
	for name, test := range map[string]struct {
		loadModel
		maxTotal, maxDelay time.Duration
	}{
		"light load":                {loadModel{100, 1000, 20000, time.Millisecond}, time.Second, shortRound},
		"4,000 callers":             {loadModel{4000, 20000, 6000, 10 * time.Millisecond}, time.Minute, target},
		"eight writers of 64 MiB":   {loadModel{8 * 256, 4000, 2400, 10 * time.Millisecond}, time.Minute / 2, target},
		"128 callers, slow standby": {loadModel{128, 2000, 300, 20 * time.Millisecond}, 2 * time.Minute, target},
		"long rounds":               {loadModel{4000, 20000, 20000, time.Second}, 2 * time.Minute, 2 * target},
		// One call of each caller takes the copy 2 s, so no limit that ends it can keep the target.
		"4,000 callers, slow standby": {loadModel{4000, 8000, 2000, 20 * time.Millisecond}, 3 * time.Minute, 4 * time.Second},
	} {
		total, delay := test.run(t)
		t.Logf("%s: in sync after %v, longest delay %v", name, total, delay)
		assert.LessOrEqual(t, total, test.maxTotal, name)
		assert.Less(t, delay, test.maxDelay, name)
	}
}

func TestStalledCatchUpWithUnevenRoundsHoldsLargeWritesBack(t *testing.T) {
	var start time.Time
	pacer, round := newRoundPacer(start), roundResult{end: start}
	for index := 0; round.end.Sub(start) < 2*stallTimeout; index++ {
		duration := []time.Duration{2000 * time.Millisecond, 1600 * time.Millisecond}[index%2]
		round.start, round.end, round.copiedCount = round.end, round.end.Add(duration), round.copiedCount+3*256
		request := pacer.planRound(round)
		require.False(t, request.Pauses, "these rounds are neither short nor steady")
		require.Equal(t, request.IsStalled, request.PreparesPause)
	}
	require.True(t, pacer.planRound(round).PreparesPause)
	round.isBehind = true
	require.False(t, pacer.planRound(round).PreparesPause, "a long copy must not stop large writes")
}
