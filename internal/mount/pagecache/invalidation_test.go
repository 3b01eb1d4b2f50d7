package pagecache

import (
	"maps"
	"os"
	"testing"
	"testing/synctest"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
)

func TestRangesBetweenReads(t *testing.T) {
	page := uint64(os.Getpagesize())
	reads := []*fuse.ReadIn{{Offset: 5 * page, Size: 1}, {Offset: 0, Size: uint32(page)}, {Offset: page, Size: uint32(page)}}
	require.Equal(t, []pageRange{{2 * page, 3 * page}, {6 * page, 0}}, getRangesBetween(reads))
}

// Each pass that an invalidation abandons keeps a thread in the kernel.
func TestOnlyNewReadEndsInvalidationPass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		skipped := map[*fuse.ReadIn]struct{}{new(fuse.ReadIn): {}}
		cache, results := &filePages{waiting: maps.Clone(skipped)}, make(chan bool, 1)
		go func() {
			cache.mu.Lock()
			defer cache.mu.Unlock()
			results <- cache.waitForPassLocked(skipped, nil)
		}()
		signalChange := func(change func()) {
			synctest.Wait()
			cache.mu.Lock()
			change()
			cache.signalLocked()
			cache.mu.Unlock()
			synctest.Wait()
		}
		signalChange(func() {}) // as the end of a write does
		require.Empty(t, results)
		signalChange(func() { cache.waiting[new(fuse.ReadIn)] = struct{}{} })
		require.False(t, <-results)
	})
}

func TestFirstPageIsDroppedLast(t *testing.T) {
	page := uint64(os.Getpagesize())
	require.Equal(t, []pageRange{{page, 0}, {0, page}}, moveFirstPageToEnd([]pageRange{{}}))
	require.Equal(t, []pageRange{{2 * page, 0}, {0, page}}, moveFirstPageToEnd([]pageRange{{0, page}, {2 * page, 0}}))
	require.Equal(t, []pageRange{{page, 0}}, moveFirstPageToEnd([]pageRange{{page, 0}}))
}

func TestReadThatAnOpenOvertookIsRepeatedOnce(t *testing.T) {
	var cache filePages
	slowRead := cache.beginVersionedRead()
	require.True(t, cache.endVersionedRead(cache.beginVersionedRead(), 5))
	cache.versions.openCount++
	require.True(t, cache.endVersionedRead(slowRead, 5))
	require.False(t, cache.endVersionedRead(slowRead, 3))
	require.Zero(t, cache.versions.common, "no further open may keep the pages")
}
