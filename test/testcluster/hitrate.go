package testcluster

import (
	"regexp"
	"time"

	"github.com/stretchr/testify/assert"

	"nelmark.example/nelfs/internal/dev/localcluster"
)

// minHitCount keeps a few calls from passing for a test of the caches.
const minHitCount = 100

var cacheCounterPattern = regexp.MustCompile(`(?m)^nelfs_cache_(hits|forwards|declines)_total\{.*\} (\S+)$`)

// RequireHitRate fails the test at its end unless the caches have answered at least minRate of their calls
// themselves. Caches that forward every call would pass any other check. It samples, since a server may be killed.
func (c *Cluster) RequireHitRate(minRate float64) {
	counts := map[int]map[string]float64{} // by process ID, and then by the kind of counter
	sampleAll := func() {
		for _, server := range c.local.ListServers() {
			if pid, err := server.GetPID(); err == nil {
				if sample := readCacheCounters(server); len(sample) > 0 {
					counts[pid] = sample
				}
			}
		}
	}
	ctx, done := c.t.Context(), make(chan struct{})
	go func() {
		defer close(done)
		for isLast := false; !isLast; sampleAll() {
			select {
			case <-time.After(500 * time.Millisecond):
			case <-ctx.Done():
				isLast = true
			}
		}
	}()
	c.t.Cleanup(func() {
		<-done
		var hitCount, otherCount float64
		for _, sample := range counts {
			hitCount, otherCount = hitCount+sample["hits"], otherCount+sample["forwards"]+sample["declines"]
		}
		c.t.Logf("the caches answered %.0f calls, and passed %.0f on", hitCount, otherCount)
		assert.GreaterOrEqual(c.t, hitCount, max(minHitCount, minRate*(hitCount+otherCount)), "calls that the caches answered")
	})
}

// readCacheCounters returns nothing for a server that is dead or paused.
func readCacheCounters(server localcluster.Node) map[string]float64 {
	return readMetricSums(server, cacheCounterPattern)
}

// ReadHitCount returns the calls that a running server's cache has answered itself.
func (c *Cluster) ReadHitCount(server int) int {
	return int(readCacheCounters(c.local.ListServers()[server])["hits"])
}
