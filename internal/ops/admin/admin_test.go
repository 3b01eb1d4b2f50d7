package admin

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullTallyKeepsItsKeysAndItsSum(t *testing.T) {
	const otherKey = -1
	loads := tally[int]{}
	for key := range 10 * maxKeyCount {
		loads.addBounded(key, otherKey, Load{CallCount: 1})
		loads.addBounded(0, otherKey, Load{CallCount: 1})
	}
	require.Len(t, loads, maxKeyCount+1)
	require.EqualValues(t, 10*maxKeyCount+1, loads[0].CallCount)
	require.EqualValues(t, 9*maxKeyCount, loads[otherKey].CallCount)
}

func TestSlowAnswerIsNoClockOffset(t *testing.T) {
	start := time.Now()
	result := answer[struct{}]{sentAt: start, received: start.Add(5 * time.Second)}
	for remote, expected := range map[time.Duration]time.Duration{-2 * time.Second: -2 * time.Second, 0: 0, 4 * time.Second: 0, 8 * time.Second: 3 * time.Second} {
		require.Equal(t, expected, result.getClockOffset(start.Add(remote)))
	}
}
