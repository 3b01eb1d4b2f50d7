package fusefs

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPagesOfUnchangedFileAreKeptForTheirReadTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := new(pageCache)
		measureWait := func(pageVersion uint64, readTime time.Duration) time.Duration {
			cache.tenure.restart(pageVersion)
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
