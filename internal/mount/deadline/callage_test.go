package deadline

import (
	"testing"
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
