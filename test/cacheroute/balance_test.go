package cacheroute_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/cacheroute"
)

// Each mount makes its calls one after the other, and a third of the caches are several times as slow as the others.
func TestSlowCachesMakeNoTail(t *testing.T) {
	const mountCount, callCount, serviceTime = 150, 200, time.Millisecond
	slowdowns := []int{1, 1, 1, 1, 1, 1, 1, 1, 2, 3, 3, 4}
	runTest(t, len(slowdowns), func(t *testing.T, f *fixture) {
		var totalRate float64
		for index, name := range f.advertised {
			f.change(func(s *server) { s.serviceTime = time.Duration(slowdowns[index]) * serviceTime }, name)
			totalRate += 1 / (time.Duration(slowdowns[index]) * serviceTime).Seconds()
		}
		var mounts []*mount
		for range mountCount {
			mounts = append(mounts, f.startMount(f.newPool(cacheroute.Options{})))
		}
		var group sync.WaitGroup
		ratios, start, limit := make([]float64, mountCount), time.Now(), mountCount*callCount/totalRate
		for index, m := range mounts {
			group.Go(func() {
				for range callCount {
					m.callAndRelease(newLookup())
				}
				ratios[index] = time.Since(start).Seconds() / limit
			})
		}
		group.Wait()
		slices.Sort(ratios)
		t.Logf("simulated time over the limit: 50%% %.2f, 90%% %.2f, last %.2f", ratios[mountCount/2], ratios[mountCount*9/10], ratios[mountCount-1])
		require.Less(t, ratios[mountCount-1], 1.25)
	})
}
