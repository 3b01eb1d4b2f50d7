package deferral

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

// Only the limiter flushes the log, and some writes end without an outcome.
func TestNoLogWriteSyncsMoreThanTheLimit(t *testing.T) {
	const writerCount, writeCount, size = 20, 50, 1 << 20
	var pendingSize, syncedSize atomic.Uint64
	options := wal.Options{Size: 16 << 20, OpenFile: new(memdisk.Disk).OpenFile, BeforeWrite: func() error {
		size := pendingSize.Swap(0)
		assert.LessOrEqual(t, size, uint64(MaxUnsyncedSize))
		syncedSize.Add(size)
		return nil
	}}
	require.NoError(t, wal.Create(options))
	log, err := wal.Open(options, func([]byte) error { return nil }, nil)
	require.NoError(t, err)
	var limiter PayloadLimiter
	var group sync.WaitGroup
	for range writerCount {
		group.Go(func() {
			for range writeCount {
				assert.NoError(t, limiter.Admit(size, log))
				limiter.End(size, 0)
				assert.NoError(t, limiter.Admit(size, log))
				reservation, err := log.Reserve(0, 1)
				assert.NoError(t, err)
				pendingSize.Add(size)
				limiter.End(size, reservation.Append(nil))
				reservation.Release()
			}
		})
	}
	group.Wait()
	require.GreaterOrEqual(t, syncedSize.Load(), uint64(writerCount*writeCount*size-MaxUnsyncedSize))
}
