package wal_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

var seedCount = flag.Uint64("seeds", 2, "workloads in TestCrashAtEveryWriteAndSync, of about 10,000 recoveries each")

// history is what the user of a log knows at one instant. The application
// under test counts its records, and its snapshot holds that count.
type history struct {
	records       [][]byte
	positions     []wal.Position
	releasedCount int // records below the oldest reservation
	durableCount  int // records that were acknowledged or recovered
	durable       wal.Position
}

func (h history) clone() history {
	h.records, h.positions = slices.Clone(h.records), slices.Clone(h.positions)
	return h
}

// makeSnapshot spans up to 10 blocks, which exceeds the preallocated 8.
func makeSnapshot(recordCount int) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(recordCount)), makeRecord(recordCount, recordCount*7919%(10*blockSize))...)
}

// crashPoint is the state just before one write or sync.
type crashPoint struct {
	disk    *memdisk.Disk
	history history
}

// run is the life of one process: recovery, then a workload.
type run struct {
	t           *testing.T
	log         *wal.Log
	history     history
	crashPoints []crashPoint
}

// startRun opens the log, and checks what it recovers against before.
func startRun(t *testing.T, disk *memdisk.Disk, before history) *run {
	r := &run{t: t, history: before.clone()}
	disk.Intercept = func(memdisk.Operation, string) error {
		r.crashPoints = append(r.crashPoints, crashPoint{disk.Clone(), r.history.clone()})
		return nil
	}
	options := makeMemoryOptions(disk)
	options.Snapshot = func() ([]byte, error) { return makeSnapshot(r.history.releasedCount), nil }
	log, result := mustOpenLog(t, options)

	count := 0
	if len(result.snapshot) > 0 {
		count = int(binary.LittleEndian.Uint32(result.snapshot))
		require.Equal(t, makeSnapshot(count), result.snapshot)
	}
	if len(result.records) > 0 {
		first := slices.Index(before.positions, result.positions[0])
		require.True(t, 0 <= first && first <= count, "replay starts at record %d after a snapshot of %d records", first, count)
		end := first + len(result.records)
		require.True(t, count <= end && end <= len(before.records), "replay ends at record %d; the snapshot has %d of %d", end, count, len(before.records))
		require.Equal(t, before.positions[first:end], result.positions)
		require.Equal(t, before.records[first:end], result.records)
		count = end
	}
	require.GreaterOrEqual(t, count, before.durableCount, "a durable record was lost")
	require.GreaterOrEqual(t, log.GetDurablePosition(), before.durable)
	if count > 0 {
		require.Greater(t, log.GetDurablePosition(), before.positions[count-1], "the snapshot reflects a record that the log lost")
	}
	// From here on, no crash may lose a recovered record or revive a dropped one.
	r.log, r.history = log, history{r.history.records[:count], r.history.positions[:count], count, count, log.GetDurablePosition()}
	return r
}

// runWorkload waits for background checkpoints after each call, so that the
// crash points depend only on random.
func (r *run) runWorkload(random *rand.Rand, stepCount int) {
	h := &r.history
	for range stepCount {
		recordCount := 1 + random.IntN(3)
		reservation := mustReserve(r.t, r.log, recordCount*2*blockSize, recordCount)
		synctest.Wait()
		for range recordCount {
			record := makeRecord(random.Int(), random.IntN(2*blockSize)>>random.IntN(3))
			h.records, h.positions = append(h.records, record), append(h.positions, reservation.Append(record))
			switch random.IntN(8) {
			case 0:
				require.NoError(r.t, r.log.Checkpoint())
			case 1, 2, 3:
				require.NoError(r.t, r.log.Flush(h.positions[len(h.positions)-1]))
				h.durableCount = len(h.records)
			}
			synctest.Wait()
			h.durable = r.log.GetDurablePosition()
		}
		h.releasedCount = len(h.records)
		reservation.Release()
		synctest.Wait()
	}
	require.NoError(r.t, r.log.Close())
}

func listCrashedDisks(disk *memdisk.Disk, random *rand.Rand) []*memdisk.Disk {
	disks := []*memdisk.Disk{disk.Clone()} // the process dies, and the power stays on
	for _, mode := range memdisk.CrashModes {
		disks = append(disks, disk.Crash(mode, random))
	}
	return disks
}

// enumerateCrashes runs stepCounts[0] steps, and continues from each crash
// point with the remaining stepCounts. It returns the number of recoveries.
func enumerateCrashes(t *testing.T, random *rand.Rand, start crashPoint, stepCounts ...int) int {
	r := startRun(t, start.disk, start.history)
	if len(stepCounts) == 0 {
		return 1
	}
	r.runWorkload(random, stepCounts[0])
	recoveryCount := 1
	for _, point := range r.crashPoints {
		for _, disk := range listCrashedDisks(point.disk, random) {
			recoveryCount += enumerateCrashes(t, random, crashPoint{disk, point.history}, stepCounts[1:]...)
		}
	}
	return recoveryCount
}

func TestCrashAtEveryWriteAndSync(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				disk := &memdisk.Disk{}
				require.NoError(t, wal.Create(makeMemoryOptions(disk)))
				start := crashPoint{disk: disk.Crash(memdisk.DropUnsynced, nil)}
				t.Log(enumerateCrashes(t, rand.New(rand.NewPCG(seed, 0)), start, 20, 1), "recoveries")
			})
		})
	}
}

func TestCrashDuringCreateLeavesAnEmptyOrRefusedLog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	disk := &memdisk.Disk{}
	disk.Intercept = func(memdisk.Operation, string) error {
		for _, mode := range memdisk.CrashModes {
			options := makeMemoryOptions(disk.Crash(mode, random))
			if _, result, err := openLog(options); err == nil {
				require.Empty(t, result.records)
			} else {
				require.ErrorIs(t, err, wal.ErrCorrupt)
				createLog(t, options)
			}
		}
		return nil
	}
	require.NoError(t, wal.Create(makeMemoryOptions(disk)))
}

func TestCheckpointFlushesRecordsAppendedDuringTheSnapshot(t *testing.T) {
	disk := &memdisk.Disk{}
	options := makeMemoryOptions(disk)
	var reservation *wal.Reservation
	options.Snapshot = func() ([]byte, error) {
		reservation.Append([]byte("record"))
		return []byte("reflects the record"), nil
	}
	log := createLog(t, options)
	reservation = mustReserve(t, log, 6, 1)
	require.NoError(t, log.Checkpoint())
	_, result := mustOpenLog(t, makeMemoryOptions(disk.Crash(memdisk.DropUnsynced, nil)))
	require.Equal(t, "reflects the record", string(result.snapshot))
	require.Equal(t, [][]byte{[]byte("record")}, result.records)
}
