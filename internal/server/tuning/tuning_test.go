package tuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerIsReadBoundOnlyUnderManyRequestsWithFewJobs(t *testing.T) {
	const rate = 4 * minReadBoundRate
	for _, test := range []struct {
		requestRate, jobRate uint64
		begins, continues    bool
	}{
		{rate, rate / 100, true, true},
		{rate, rate / 20, false, true},
		{rate, rate / 10, false, false},
		{minReadBoundRate - 1, 0, false, true},
		{minReadBoundRate/2 - 1, 0, false, false},
	} {
		require.Equal(t, test.begins, isReadBound(test.requestRate, test.jobRate, false), "%+v", test)
		require.Equal(t, test.continues, isReadBound(test.requestRate, test.jobRate, true), "%+v", test)
	}
}
