package wal_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

const (
	blockSize      = 4096
	sectorSize     = 512
	blockDataSize  = 8 * 492 // without the sectors' trailers
	ringBlockCount = 16
	smallRingSize  = ringBlockCount * blockSize
)

// recovered is what Open passed to its callbacks.
type recovered struct {
	snapshot  []byte
	positions []wal.Position
	records   [][]byte
}

func openLog(options wal.Options) (*wal.Log, *recovered, error) {
	if options.Snapshot == nil {
		options.Snapshot = func() ([]byte, error) { return []byte("snapshot"), nil }
	}
	result := &recovered{}
	log, err := wal.Open(options, func(snapshot []byte) error {
		result.snapshot = snapshot
		return nil
	}, func(position wal.Position, record []byte) error {
		result.positions = append(result.positions, position)
		result.records = append(result.records, slices.Clone(record))
		return nil
	})
	return log, result, err
}

func mustOpenLog(t testing.TB, options wal.Options) (*wal.Log, *recovered) {
	t.Helper()
	log, result, err := openLog(options)
	require.NoError(t, err)
	return log, result
}

func createLog(t testing.TB, options wal.Options) *wal.Log {
	t.Helper()
	require.NoError(t, wal.Create(options))
	log, result := mustOpenLog(t, options)
	require.Empty(t, result.snapshot)
	require.Empty(t, result.records)
	return log
}

func makeMemoryOptions(disk *memdisk.Disk) wal.Options {
	return wal.Options{Size: smallRingSize, OpenFile: disk.OpenFile}
}

func commitRecord(log *wal.Log, record []byte) (wal.Position, error) {
	reservation, err := log.Reserve(len(record), 1)
	if err != nil {
		return 0, err
	}
	defer reservation.Release()
	position := reservation.Append(record)
	return position, log.Flush(position)
}

func mustCommitRecord(t testing.TB, log *wal.Log, record []byte) wal.Position {
	t.Helper()
	position, err := commitRecord(log, record)
	require.NoError(t, err)
	return position
}

func mustReserve(t testing.TB, log *wal.Log, byteCount, recordCount int) *wal.Reservation {
	t.Helper()
	reservation, err := log.Reserve(byteCount, recordCount)
	require.NoError(t, err)
	return reservation
}

// makeRecord returns bytes that depend only on seed and size.
func makeRecord(seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	record := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(record)
	return record
}

func TestRecordsSurviveReopenOnRealFiles(t *testing.T) {
	tmpfsDirectory, err := os.MkdirTemp("/dev/shm", "wal-test") //nolint:usetesting // must be on tmpfs
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, os.RemoveAll(tmpfsDirectory)) })
	for _, directory := range []string{t.TempDir(), tmpfsDirectory} {
		options := wal.Options{Directory: directory, Size: 8 << 20}
		log := createLog(t, options)
		var expected recovered
		for _, size := range []int{0, 1, blockDataSize - 61, blockDataSize - 60, blockDataSize - 59, wal.MaxRecordSize} {
			record := makeRecord(size, size)
			position := mustCommitRecord(t, log, record)
			require.NotZero(t, position)
			require.Greater(t, log.GetDurablePosition(), position)
			expected.records, expected.positions = append(expected.records, record), append(expected.positions, position)
		}
		durable := log.GetDurablePosition()
		require.NoError(t, log.Close())

		log, result := mustOpenLog(t, options)
		require.Equal(t, expected.positions, result.positions)
		require.Equal(t, expected.records, result.records)
		require.Equal(t, durable, log.GetDurablePosition())
		require.NoError(t, log.Checkpoint())
		require.NoError(t, log.Close())

		log, result = mustOpenLog(t, options)
		require.Equal(t, &recovered{snapshot: []byte("snapshot")}, result)
		require.Greater(t, mustCommitRecord(t, log, nil), durable)
		require.NoError(t, log.Close())
	}
}

func TestSnapshotLargerThanItsPreallocatedFile(t *testing.T) {
	snapshot := makeRecord(1, 10*smallRingSize+1)
	options := wal.Options{Directory: t.TempDir(), Size: smallRingSize, Snapshot: func() ([]byte, error) { return snapshot, nil }}
	log := createLog(t, options)
	require.NoError(t, log.Checkpoint())
	require.NoError(t, log.Close())
	log, result := mustOpenLog(t, options)
	require.Equal(t, snapshot, result.snapshot)
	require.NoError(t, log.Close())
}

func TestConcurrentFlushesShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := &memdisk.Disk{}
		log := createLog(t, wal.Options{Size: 1 << 20, OpenFile: disk.OpenFile})
		syncAllowed := make(chan struct{})
		var syncCount, finishedCount atomic.Int32
		disk.Intercept = func(operation memdisk.Operation, path string) error {
			if operation == memdisk.Sync && path == "log" {
				syncCount.Add(1)
				<-syncAllowed
			}
			return nil
		}
		for range 50 {
			go func() {
				_, err := commitRecord(log, []byte("record"))
				assert.NoError(t, err)
				finishedCount.Add(1)
			}()
			synctest.Wait()
		}
		for _, expectedCount := range []int32{1, 50} {
			syncAllowed <- struct{}{}
			synctest.Wait()
			require.Equal(t, expectedCount, finishedCount.Load())
		}
		require.EqualValues(t, 2, syncCount.Load())
	})
}

func TestReservationPinsTheLog(t *testing.T) {
	options := makeMemoryOptions(&memdisk.Disk{})
	log := createLog(t, options)
	mustCommitRecord(t, log, []byte("truncated"))
	mustReserve(t, log, 6, 1).Append([]byte("pinned"))
	mustCommitRecord(t, log, []byte("later"))
	require.NoError(t, log.Checkpoint())
	require.NoError(t, log.Close())
	_, result := mustOpenLog(t, options)
	require.Equal(t, [][]byte{[]byte("pinned"), []byte("later")}, result.records)
}

func TestReserveWaitsInOrderOfArrival(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := createLog(t, makeMemoryOptions(&memdisk.Disk{}))
		first := mustReserve(t, log, 9*blockSize, 1)
		first.Append(make([]byte, 9*blockSize))
		granted := make(chan *wal.Reservation, 2)
		for _, byteCount := range []int{12 * blockSize, 0} {
			go func() { granted <- mustReserve(t, log, byteCount, 1) }()
			synctest.Wait()
		}
		require.Empty(t, granted, "the small reservation fits, but must not overtake the large one")
		first.Release()
		synctest.Wait()
		require.Len(t, granted, 1)
		large := <-granted
		large.Append(make([]byte, 12*blockSize))
		large.Release()
		(<-granted).Release()
		require.NoError(t, log.Close())
	})
}

func TestBackgroundCheckpointDoesNotStallAppends(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := makeMemoryOptions(&memdisk.Disk{})
		snapshots := make(chan []byte)
		options.Snapshot = func() ([]byte, error) { return <-snapshots, nil }
		log := createLog(t, options)
		for range 12 {
			mustCommitRecord(t, log, nil)
			synctest.Wait()
		}
		snapshots <- []byte("at half of the ring")
		require.NoError(t, log.Close())
		_, result := mustOpenLog(t, options)
		require.Equal(t, "at half of the ring", string(result.snapshot))
		require.Len(t, result.records, 4)
	})
}

func TestFailureIsSticky(t *testing.T) {
	for name, failure := range map[string]struct {
		operation memdisk.Operation
		path      string
	}{
		"log write": {memdisk.Write, "log"}, "log sync": {memdisk.Sync, "log"},
		"checkpoint write": {memdisk.Write, "checkpoint.1"}, "checkpoint sync": {memdisk.Sync, "checkpoint.1"},
		"snapshot": {},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := &memdisk.Disk{}
				options := makeMemoryOptions(disk)
				failures := make(chan error, 10)
				options.OnFailure = func(err error) { failures <- err }
				failed := false
				if name == "snapshot" {
					options.Snapshot = func() ([]byte, error) {
						failed = true
						return nil, unix.EIO
					}
				}
				log := createLog(t, options)
				disk.Intercept = func(operation memdisk.Operation, path string) error {
					assert.False(t, failed, "%s of %s after the failure", operation, path)
					if !failed && operation == failure.operation && path == failure.path {
						failed = true
						return unix.EIO
					}
					return nil
				}
				holder := mustReserve(t, log, 10*blockSize, 2)
				holder.Append([]byte("first"))
				waiterResult := make(chan error)
				go func() {
					_, err := log.Reserve(10*blockSize, 1)
					waiterResult <- err
				}()
				synctest.Wait()

				require.ErrorIs(t, log.Checkpoint(), unix.EIO)
				require.ErrorIs(t, <-waiterResult, unix.EIO)
				position := holder.Append([]byte("second"))
				require.ErrorIs(t, log.Flush(position), unix.EIO)
				require.Less(t, log.GetDurablePosition(), position)
				holder.Release()
				_, err := log.Reserve(1, 1)
				require.ErrorIs(t, err, unix.EIO)
				require.ErrorIs(t, log.Checkpoint(), unix.EIO)
				require.ErrorIs(t, log.Close(), unix.EIO)
				synctest.Wait()
				require.Len(t, failures, 1)
			})
		})
	}
}

func TestFailEndsAWaitForAnAbandonedReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := createLog(t, makeMemoryOptions(&memdisk.Disk{}))
		mustReserve(t, log, 10*blockSize, 1)
		go func() {
			synctest.Wait()
			log.Fail(unix.EIO)
		}()
		_, err := log.Reserve(10*blockSize, 1)
		require.ErrorIs(t, err, unix.EIO)
	})
}

func TestCloseFlushesAndFailsLaterCalls(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	mustReserve(t, log, 8, 1).Append([]byte("buffered"))
	require.NoError(t, log.Close())
	_, err := log.Reserve(1, 1)
	for _, err := range []error{err, log.Flush(math.MaxUint64), log.Checkpoint(), log.Close()} {
		require.ErrorIs(t, err, wal.ErrClosed)
	}
	_, result := mustOpenLog(t, makeMemoryOptions(disk.Crash(memdisk.DropUnsynced, nil)))
	require.Equal(t, [][]byte{[]byte("buffered")}, result.records)
}

func TestLimitsAreEnforced(t *testing.T) {
	require.ErrorContains(t, wal.Create(wal.Options{Directory: t.TempDir(), Size: smallRingSize + 1}), "multiple of 4096")
	log := createLog(t, wal.Options{Size: 4 << 20, OpenFile: new(memdisk.Disk).OpenFile})
	for _, counts := range [][2]int{{4 << 20, 1}, {0, 1024}, {-1, 1}, {1, -1}, {0, math.MaxInt}} {
		_, err := log.Reserve(counts[0], counts[1])
		require.ErrorContains(t, err, "do not fit")
	}
	reservation := mustReserve(t, log, 1, 1)
	require.Panics(t, func() { reservation.Append(make([]byte, 2)) })
	reservation.Release()
	require.Panics(t, func() { reservation.Append(nil) })
	require.Panics(t, func() { mustReserve(t, log, 3<<20, 1).Append(make([]byte, wal.MaxRecordSize+1)) })
}

func TestOpenReturnsCallbackErrors(t *testing.T) {
	options := makeMemoryOptions(&memdisk.Disk{})
	mustCommitRecord(t, createLog(t, options), nil)
	expected := errors.New("callback failed")
	_, err := wal.Open(options, func([]byte) error { return expected }, nil)
	require.ErrorIs(t, err, expected)
	_, err = wal.Open(options, func([]byte) error { return nil }, func(wal.Position, []byte) error { return expected })
	require.ErrorIs(t, err, expected)
}

// Each writer's records carry a counter, and the snapshot holds all counters.
// At any instant, a power loss must leave each counter at least at its last
// acknowledged value, with no gap between the snapshot and the replayed records.
func TestConcurrentWritersSurvivePowerLoss(t *testing.T) {
	const writerCount, recordCount = 8, 250
	var counters, acknowledged [writerCount]atomic.Uint32
	disk := &memdisk.Disk{}
	options := makeMemoryOptions(disk)
	options.Snapshot = func() ([]byte, error) {
		snapshot := make([]byte, writerCount)
		for writer := range counters {
			snapshot[writer] = byte(counters[writer].Load())
		}
		return snapshot, nil
	}
	log := createLog(t, options)
	disk.Intercept = func(memdisk.Operation, string) error {
		var expected, actual [writerCount]byte
		for writer := range expected {
			expected[writer] = byte(acknowledged[writer].Load())
		}
		_, result, err := openLog(makeMemoryOptions(disk.Crash(memdisk.TearUnsynced, rand.New(rand.NewPCG(rand.Uint64(), 0)))))
		assert.NoError(t, err)
		copy(actual[:], result.snapshot)
		for _, record := range result.records {
			writer, counter := record[0], record[1]
			assert.LessOrEqual(t, counter, actual[writer]+1)
			actual[writer] = max(actual[writer], counter)
		}
		for writer := range expected {
			assert.GreaterOrEqual(t, actual[writer], expected[writer])
		}
		return nil
	}
	var group sync.WaitGroup
	for writer := range writerCount {
		group.Go(func() {
			for counter := uint32(1); counter <= recordCount; counter++ {
				record := bytes.Repeat([]byte{byte(writer), byte(counter)}, 1+rand.IntN(blockSize))
				reservation := mustReserve(t, log, len(record), 1)
				position := reservation.Append(record)
				counters[writer].Store(counter)
				reservation.Release()
				assert.NoError(t, log.Flush(position))
				acknowledged[writer].Store(counter)
			}
		})
	}
	group.Wait()
	require.NoError(t, log.Close())
}

func TestCheckpointDoesNotWaitForRecordsAppendedAfterItsSnapshot(t *testing.T) {
	var log *wal.Log
	var position wal.Position
	log = createLog(t, wal.Options{OpenFile: new(memdisk.Disk).OpenFile, Size: smallRingSize, SyncState: func() error {
		position = mustReserve(t, log, 0, 1).Append(nil)
		return nil
	}})
	require.NoError(t, log.Checkpoint())
	require.NotZero(t, position)
	require.Less(t, log.GetDurablePosition(), position)
}

func TestLargeRingHasSmallCheckpointFiles(t *testing.T) {
	require.EqualValues(t, 64<<20, wal.SelectRingSize(500<<30))
	options := wal.Options{Directory: t.TempDir(), Size: wal.SelectRingSize(1 << 40)}
	log := createLog(t, options)
	require.NoError(t, log.Flush(mustReserve(t, log, 6, 1).Append([]byte("record"))))
	require.NoError(t, log.Close())
	for name, expectedSize := range map[string]int64{"log": 256<<20 + 4096, "checkpoint.0": 32 << 20} {
		status, err := os.Stat(filepath.Join(options.Directory, name))
		require.NoError(t, err)
		require.Equal(t, expectedSize, status.Size(), name)
	}
	_, result := mustOpenLog(t, options)
	require.Equal(t, [][]byte{[]byte("record")}, result.records)
}
