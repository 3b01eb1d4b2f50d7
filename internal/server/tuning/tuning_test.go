package tuning

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerIsReadBoundOnlyUnderManyRequestsWithFewJobs(t *testing.T) {
	const loopCount = 2
	const minRate, rate = loopCount * minReadBoundRate, 4 * loopCount * minReadBoundRate
	for _, test := range []struct {
		load              Load
		begins, continues bool
	}{
		{Load{requestCount: rate, JobCount: rate / 100}, true, true},
		{Load{requestCount: rate, JobCount: rate / 20}, false, true},
		{Load{requestCount: rate, JobCount: rate / 10}, false, false},
		{Load{requestCount: minRate - 1}, false, true},
		{Load{requestCount: minRate/2 - 1}, false, false},
	} {
		require.Equal(t, test.begins, test.load.isReadBound(loopCount, false), "%+v", test)
		require.Equal(t, test.continues, test.load.isReadBound(loopCount, true), "%+v", test)
	}
}

func TestServerIsJobBoundOnlyWithManyCPUsAndMostlyJobs(t *testing.T) {
	const minRate = minJobBoundCPUCount * minJobBoundRate
	for _, test := range []struct {
		load              Load
		begins, continues bool
	}{
		{Load{requestCount: 2 * minRate, JobCount: minRate}, true, true},
		{Load{requestCount: 3 * minRate, JobCount: minRate}, false, true},
		{Load{requestCount: 10 * minRate, JobCount: minRate}, false, false},
		{Load{requestCount: minRate, JobCount: minRate - 1}, false, true},
		{Load{requestCount: minRate, JobCount: minRate/2 - 1}, false, false},
	} {
		require.Equal(t, test.begins, test.load.isJobBound(minJobBoundCPUCount, false), "%+v", test)
		require.Equal(t, test.continues, test.load.isJobBound(minJobBoundCPUCount, true), "%+v", test)
		require.False(t, test.load.isJobBound(minJobBoundCPUCount-1, true), "%+v", test)
	}
}

func TestHeadroomFollowsTheRequestRateAndTheScannedMemory(t *testing.T) {
	const mebibyte = 1 << 20
	for _, test := range []struct {
		requestRate, liveSize, scannedSize uint64
		expectedPercent                    int
	}{
		{0, 16 * mebibyte, 8 * mebibyte, 200},
		{0, 100 * mebibyte, 8 * mebibyte, defaultGCPercent},
		{0, 768 * mebibyte, 800 * mebibyte, defaultGCPercent},
		{0, 512 * mebibyte, 8 * mebibyte, 25},
		{0, 8192 * mebibyte, 8 * mebibyte, minGCPercent},
		{250_000, 512 * mebibyte, 8 * mebibyte, 200},
		{250_000, 16 * mebibyte, 8 * mebibyte, maxGCPercent},
	} {
		require.Equal(t, test.expectedPercent, computeGCPercent(test.requestRate, test.liveSize, test.scannedSize), "%+v", test)
	}
}
