package wal_test

import (
	"math"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

// The callbacks take no lock, so the race detector also checks that they never overlap.
func TestMirrorGetsEachRecordOnceAndInOrder(t *testing.T) {
	var mirrored recovered
	var end wal.Position
	hookCount, partCount := 0, 0
	addPart := func(whole wal.Batch) {
		partCount++
		assert.Equal(t, partCount, hookCount, "BeforeWrite precedes each part")
		assert.GreaterOrEqual(t, whole.Start, end)
		for end = whole.Start; end < whole.End; {
			part := whole.GetSuffix(end).GetPrefix(300)
			end = part.End
			assert.NoError(t, part.ForEachRecord(func(position wal.Position, record []byte) error {
				mirrored.positions, mirrored.records = append(mirrored.positions, position), append(mirrored.records, slices.Clone(record))
				return nil
			}))
		}
	}
	options := wal.Options{Size: 16 << 20, OpenFile: new(memdisk.Disk).OpenFile, MirrorEarly: addPart}
	options.Mirror = func(batch wal.Batch) func() error { addPart(batch); return nil }
	options.BeforeWrite = func() error { hookCount++; return nil }
	log := createLog(t, options)

	reservation := mustReserve(t, log, 5, 1)
	require.NoError(t, log.ShipEarly(reservation.Append([]byte("early"))))
	require.Equal(t, [][]byte{[]byte("early")}, mirrored.records)
	require.Zero(t, log.GetDurablePosition())
	var group sync.WaitGroup
	for writer := range 8 {
		group.Go(func() {
			for index := range 100 {
				reservation := mustReserve(t, log, 500, 1)
				position := reservation.Append(makeRecord(100*writer+index, index*5))
				assert.NoError(t, []func(wal.Position) error{log.ShipEarly, log.ShipEarly, log.Flush}[index%3](position))
				reservation.Release()
			}
		})
	}
	group.Wait()
	require.NoError(t, log.Flush(math.MaxUint64))
	require.Equal(t, log.GetDurablePosition(), end)
	_, result := mustOpenLog(t, options)
	require.Len(t, result.records, 801)
	require.Equal(t, result.positions, mirrored.positions)
	require.Equal(t, result.records, mirrored.records)
}
