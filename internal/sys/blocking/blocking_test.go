package blocking

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepsAreFrequentUntilAPeriodAfterTheirBurst(t *testing.T) {
	var rate sleepRate
	now := time.Duration(0)
	for range 10 * minFrequentCount {
		now += period / 2
		require.False(t, rate.countSleep(now))
	}
	now += period
	for range minFrequentCount - 1 {
		require.False(t, rate.countSleep(now))
	}
	require.True(t, rate.countSleep(now))
	require.True(t, rate.countSleep(now+period))
	require.False(t, rate.countSleep(now+2*period))
}
