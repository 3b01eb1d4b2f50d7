package pagecache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPagesOfUnchangedFileAreKeptForTheirReadTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &filePages{ownership: ownershipInterval{hasClaimed: true}}
		measureWait := func(pageVersion uint64, readTime time.Duration) time.Duration {
			cache.ownership.restart(pageVersion, maxOwnershipTime)
			cache.timeRead(func() { time.Sleep(readTime) })
			start := time.Now()
			cache.waitForOwnershipEnd()
			return time.Since(start)
		}
		const readTime = 20 * time.Millisecond
		require.Equal(t, minOwnershipTime, measureWait(1, readTime))
		require.Equal(t, nextFaultTime+ownershipReadFactor*readTime, measureWait(1, readTime))
		require.Equal(t, maxOwnershipTime/2, measureWait(1, maxOwnershipTime/2))
		require.Equal(t, minOwnershipTime, measureWait(2, readTime), "a writer must not wait")
	})
}

func TestClaimThatWaitedForSeveralOwnersGetsNoExtension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := &filePages{ownership: ownershipInterval{hasClaimed: true, pageVersion: 1}}
		cache.ownership.restart(1, 2*maxOwnershipTime)
		cache.timeRead(func() { time.Sleep(maxOwnershipTime / 2) })
		start := time.Now()
		cache.waitForOwnershipEnd()
		require.Equal(t, minOwnershipTime, time.Since(start))
	})
}

func TestRecallWaitsForReplyToFirstClaim(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, start := new(filePages), time.Now()
		cache.waitForOwnershipEnd()
		require.Zero(t, time.Since(start))
		cache.ownership.hasClaimed = true
		cache.waitForOwnershipEnd()
		require.Equal(t, minOwnershipTime, time.Since(start))
	})
}
