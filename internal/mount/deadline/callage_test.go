package deadline

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAssumedAgeWhileScanIsPending(t *testing.T) {
	const firstStallAge = 9 * time.Second
	for lastStallAge, expectedAge := range map[time.Duration]time.Duration{
		time.Second:   firstStallAge + maxStallDetectionDelay, // It may have been queued all along.
		firstStallAge: maxStallDetectionDelay,
	} {
		calls, now := NewTracker(nil, nil), time.Now()
		require.True(t, calls.noteStallLocked(now.Add(-firstStallAge)))
		for age := firstStallAge; age >= lastStallAge; age -= time.Second {
			require.False(t, calls.noteStallLocked(now.Add(-age)))
		}
		calls.addActiveCount(1, 1)
		calls.noteStallLocked(now)
		require.WithinDuration(t, now.Add(-expectedAge), *calls.findOldestStart(), time.Since(now))
	}
}

func TestScanIsPostponedOnlyWhileProgressKeepsCallsYoung(t *testing.T) {
	for name, test := range map[string]struct {
		credit, assumedAge time.Duration
		isPostponed        bool
	}{
		"progress":             {scanDelay, maxStallDetectionDelay, true},
		"no progress":          {0, scanDelay, false},
		"progress, then stall": {scanDelay, maxStallDetectionDelay + scanDelay, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			calls := NewTracker(nil, nil)
			calls.progress.Credit, calls.unscannedSince = test.credit, time.Now().Add(-test.assumedAge)
			require.Equal(t, test.isPostponed, calls.postponeScan(0), name)
		})
	}
}
