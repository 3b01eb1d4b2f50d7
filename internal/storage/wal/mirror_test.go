package wal_test

import (
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

// The callbacks take no lock, so the race detector also checks that they never overlap.
func TestMirrorGetsEachRecordOnceAndInOrder(t *testing.T) {
	for _, sizeStep := range []int{5, 400} { // the second gives batches several segments
		t.Run(fmt.Sprint(sizeStep), func(t *testing.T) { checkMirroredRecords(t, sizeStep) })
	}
}

func checkMirroredRecords(t *testing.T, sizeStep int) {
	var mirrored recovered
	var end wal.Position
	addPart := func(whole wal.Batch) {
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
	options := wal.Options{Size: 48 << 20, OpenFile: new(memdisk.Disk).OpenFile, MirrorEarly: addPart}
	options.Mirror = func(batch wal.Batch) func() error { addPart(batch); return nil }
	log := createLog(t, options)

	reservation := mustReserve(t, log, 5, 1)
	require.NoError(t, log.ShipEarly(reservation.Append([]byte("early"))))
	require.Equal(t, [][]byte{[]byte("early")}, mirrored.records)
	require.Zero(t, log.GetDurablePosition())
	var group sync.WaitGroup
	for writer := range 8 {
		group.Go(func() {
			for index := range 100 {
				reservation := mustReserve(t, log, 100*sizeStep, 1)
				position := reservation.Append(makeRecord(100*writer+index, index*sizeStep))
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

// startMirroredFlushes starts count flushes of one record each, and returns once all are written. Each waits for its mirrorResult.
func startMirroredFlushes(t *testing.T, count int) (_ *wal.Log, mirrorResults, flushResults []chan error) {
	waiting := make(chan chan error)
	log := createLog(t, wal.Options{OpenFile: new(memdisk.Disk).OpenFile, Size: 1 << 20, Mirror: func(wal.Batch) func() error {
		return func() error {
			result := make(chan error)
			waiting <- result
			return <-result
		}
	}})
	for range count {
		position, result := mustReserve(t, log, 0, 1).Append(nil), make(chan error, 2)
		for range cap(result) { // one runs the flush, and the other waits for it
			go func() { result <- log.Flush(position) }()
		}
		mirrorResults, flushResults = append(mirrorResults, <-waiting), append(flushResults, result)
	}
	return log, mirrorResults, flushResults
}

func TestBatchesOverlapAndBecomeDurableInOrder(t *testing.T) {
	log, mirrorResults, flushResults := startMirroredFlushes(t, 3)
	mirrorResults[2] <- nil
	mirrorResults[0] <- nil
	require.NoError(t, errors.Join(<-flushResults[0], <-flushResults[0]))
	firstEnd := log.GetDurablePosition()
	require.Never(t, func() bool { return len(flushResults[1])+len(flushResults[2]) > 0 }, 50*time.Millisecond, time.Millisecond)
	mirrorResults[1] <- nil
	require.NoError(t, errors.Join(<-flushResults[1], <-flushResults[1], <-flushResults[2], <-flushResults[2]))
	require.Equal(t, 3*firstEnd, log.GetDurablePosition())
}

func TestFailureOfTheMirrorFailsTheLaterBatches(t *testing.T) {
	log, mirrorResults, flushResults := startMirroredFlushes(t, 2)
	mirrorResults[1] <- nil
	mirrorResults[0] <- io.ErrClosedPipe
	for _, result := range slices.Concat(flushResults, flushResults) {
		require.ErrorIs(t, <-result, io.ErrClosedPipe)
	}
	require.Zero(t, log.GetDurablePosition())
}
