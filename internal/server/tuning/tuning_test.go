package tuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerIsReadBoundOnlyUnderManyRequestsWithFewJobsAndIdleTime(t *testing.T) {
	const loopCount = 2
	const minRate, rate = loopCount * minReadBoundRate, 4 * loopCount * minReadBoundRate
	for _, test := range []struct {
		load              Load
		begins, continues bool
	}{
		{Load{requestCount: rate, JobCount: rate / 100, backlogCount: rate / 2}, true, true},
		{Load{requestCount: rate, JobCount: rate / 20}, false, true},
		{Load{requestCount: rate, JobCount: rate / 10}, false, false},
		{Load{requestCount: rate, backlogCount: rate * 2 / 3}, false, true},
		{Load{requestCount: rate, backlogCount: rate * 4 / 5}, false, false},
		{Load{requestCount: minRate - 1}, false, true},
		{Load{requestCount: minRate/2 - 1}, false, false},
	} {
		require.Equal(t, test.begins, test.load.isReadBound(loopCount, false), "%+v", test)
		require.Equal(t, test.continues, test.load.isReadBound(loopCount, true), "%+v", test)
	}
}
