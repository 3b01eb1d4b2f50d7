package fusefs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPagesOfUnchangedFileAreKeptForTheirReadTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &pageCache{tenure: tenure{hasClaimed: true}}
		measureWait := func(pageVersion uint64, readTime time.Duration) time.Duration {
			cache.tenure.restart(pageVersion, maxTenure)
			cache.timeRead(func() { time.Sleep(readTime) })
			start := time.Now()
			cache.waitForTenure()
			return time.Since(start)
		}
		const readTime = 20 * time.Millisecond
		require.Equal(t, ownershipTime, measureWait(1, readTime))
		require.Equal(t, nextFaultTime+tenureUseFactor*readTime, measureWait(1, readTime))
		require.Equal(t, maxTenure/2, measureWait(1, maxTenure/2))
		require.Equal(t, ownershipTime, measureWait(2, readTime), "a writer must not wait")
	})
}

func TestClaimThatWaitedForSeveralTenuresGetsNoExtension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &pageCache{tenure: tenure{hasClaimed: true, pageVersion: 1}}
		cache.tenure.restart(1, 2*maxTenure)
		cache.timeRead(func() { time.Sleep(maxTenure / 2) })
		start := time.Now()
		cache.waitForTenure()
		require.Equal(t, ownershipTime, time.Since(start))
	})
}

func TestRecallWaitsForReplyToFirstClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, start := new(pageCache), time.Now()
		cache.waitForTenure()
		require.Zero(t, time.Since(start))
		cache.tenure.hasClaimed = true
		cache.waitForTenure()
		require.Equal(t, ownershipTime, time.Since(start))
	})
}
