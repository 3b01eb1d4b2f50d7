package wal_test

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

// getBlockIndex returns the index, in the file log, of the block that holds position.
func getBlockIndex(position wal.Position) int { return 1 + int(position%smallRingSize/blockSize) }

// getSectorOffset returns the offset, in the file log, of sector number index of the write at start.
func getSectorOffset(start wal.Position, index int) int64 {
	return int64(blockSize + (start+uint64(index*sectorSize))%smallRingSize)
}

func readSector(t *testing.T, disk *memdisk.Disk, offset int64) []byte {
	return readBlock(t, disk, "log", int(offset/blockSize))[offset%blockSize:][:sectorSize]
}

// replaceSectors replaces the sectors of the write at start whose bits are set in subset.
func replaceSectors(t *testing.T, disk *memdisk.Disk, start wal.Position, subset uint64, getSector func(offset int64) []byte) {
	file, err := disk.OpenFile("log")
	require.NoError(t, err)
	for index := range bits.Len64(subset) {
		if offset := getSectorOffset(start, index); subset&(1<<index) != 0 {
			_, err := file.WriteAt(getSector(offset), offset)
			require.NoError(t, err)
		}
	}
}

// tearWrite leaves the write at start as a power loss would: the sectors in lostSubset are as on the disk before.
func tearWrite(t *testing.T, disk, before *memdisk.Disk, start wal.Position, lostSubset uint64) {
	replaceSectors(t, disk, start, lostSubset, func(offset int64) []byte { return readSector(t, before, offset) })
}

func makeZeroSector(int64) []byte { return make([]byte, sectorSize) }

// lastWrite is a log whose last batch has one record, and the disk before that batch.
type lastWrite struct {
	before, after *memdisk.Disk
	start         wal.Position
	sectorCount   int      // without the parity block
	records       [][]byte // since the checkpoint
}

// forEachLastWrite writes batches of 1 and 2 blocks over each kind of older sector.
func forEachLastWrite(t *testing.T, check func(t *testing.T, w lastWrite, subsets []uint64)) {
	for _, c := range []struct {
		name                     string
		earlierCount, blockCount int
		reopens                  bool
	}{
		{"formatted", 0, 1, false}, {"formatted", 0, 2, false}, {"end marker", 0, 1, true}, {"end marker", 0, 2, true},
		{"wrapping around", ringBlockCount - 2, 1, false}, {"wrapping around", ringBlockCount - 2, 2, false}, {"earlier lap", ringBlockCount + 3, 2, false},
	} {
		t.Run(fmt.Sprint(c.name, c.blockCount), func(t *testing.T) {
			t.Parallel()
			w := lastWrite{after: &memdisk.Disk{}, sectorCount: 8 * c.blockCount}
			w.records = [][]byte{[]byte("first"), makeRecord(1, c.blockCount*blockDataSize-60)}
			log := createLog(t, makeMemoryOptions(w.after))
			for range c.earlierCount {
				mustCommitRecord(t, log, nil)
				require.NoError(t, log.Checkpoint())
			}
			if mustCommitRecord(t, log, w.records[0]); c.reopens {
				log, _ = mustOpenLog(t, makeMemoryOptions(w.after))
			}
			w.before, w.start = w.after.Clone(), log.GetDurablePosition()
			mustCommitRecord(t, log, w.records[1])
			require.Equal(t, w.start+uint64(c.blockCount*blockSize), log.GetDurablePosition())
			check(t, w, listSectorSubsets(w.sectorCount+8))
		})
	}
}

// listSectorSubsets returns every run of sectors and its complement, every pair, and random subsets of each density.
func listSectorSubsets(sectorCount int) (subsets []uint64) {
	all, random := uint64(1)<<sectorCount-1, rand.New(rand.NewPCG(1, 0))
	for last := range sectorCount {
		for first := range last + 1 {
			run := uint64(2)<<last - 1<<first
			subsets = append(subsets, run, all&^run, 1<<first|1<<last)
		}
	}
	for range 100 {
		a, b := random.Uint64(), random.Uint64()
		subsets = append(subsets, all&a, all&a&b, all&(a|b))
	}
	slices.Sort(subsets)
	return slices.Compact(subsets)
}

func TestTornBatchIsDroppedAndNeverRefused(t *testing.T) {
	forEachLastWrite(t, func(t *testing.T, w lastWrite, subsets []uint64) {
		for _, subset := range subsets {
			disk, expected := w.after.Clone(), w.records
			if tearWrite(t, disk, w.before, w.start, subset); subset&(1<<w.sectorCount-1) != 0 {
				expected = expected[:1]
			}
			for range 2 {
				_, result := mustOpenLog(t, makeMemoryOptions(disk))
				require.Equal(t, expected, result.records, "lost sectors %b", subset)
			}
		}
	})
}

// isRepairable reports whether no damaged sector of the data has the index, within its block, of another damaged one.
func isRepairable(subset uint64) bool {
	for index := range 8 {
		if bits.OnesCount64(subset&(0x0101_0101_0101_0101<<index)) > 1 {
			return false
		}
	}
	return true
}

func TestDamageNeverDropsAnAcknowledgedBatch(t *testing.T) {
	forEachLastWrite(t, func(t *testing.T, w lastWrite, subsets []uint64) {
		otherLog := &memdisk.Disk{}
		createLog(t, makeMemoryOptions(otherLog))
		damages := []func(offset int64) []byte{
			makeZeroSector,
			func(offset int64) []byte { return makeRecord(int(offset), sectorSize) },
			func(offset int64) []byte { return readSector(t, otherLog, offset) },
			func(offset int64) []byte { // an older sector with another index
				return readSector(t, w.before, getSectorOffset(uint64(offset), 1))
			},
			func(offset int64) []byte {
				sector := readSector(t, w.after, offset)
				sector[sectorSize-1-offset/sectorSize%32] ^= 0x10 // in the trailer or before it
				return sector
			},
		}
		for index, subset := range subsets {
			disk := w.after.Clone()
			replaceSectors(t, disk, w.start, subset, damages[index%len(damages)])
			for range 2 {
				if _, result, err := openLog(makeMemoryOptions(disk)); isRepairable(subset) {
					require.NoError(t, err, "damaged sectors %b", subset)
					require.Equal(t, w.records, result.records, "damaged sectors %b", subset)
				} else {
					require.ErrorIs(t, err, wal.ErrCorrupt, "damaged sectors %b", subset)
				}
			}
		}
	})
}

// A device may garble the block that it is writing when the power fails.
func TestTornBatchWithOneGarbledBlockIsNeverRefused(t *testing.T) {
	forEachLastWrite(t, func(t *testing.T, w lastWrite, subsets []uint64) {
		for index, subset := range subsets {
			disk := w.after.Clone()
			tearWrite(t, disk, w.before, w.start, subset)
			replaceSectors(t, disk, w.start, 0xff<<(index*8%(w.sectorCount+8)), makeZeroSector)
			_, result := mustOpenLog(t, makeMemoryOptions(disk))
			require.Contains(t, [][][]byte{w.records[:1], w.records}, result.records, "lost sectors %b", subset)
		}
	})
}

// A retransmitted request is logged with the same bytes, and torn the other way.
func TestTwoTornWritesOfOneBatchDoNotCombine(t *testing.T) {
	disk, record := &memdisk.Disk{}, makeRecord(0, 3*blockSize)
	mustCommitRecord(t, createLog(t, makeMemoryOptions(disk)), []byte("kept"))
	for _, lostSubset := range []uint64{0xff << 16, 0xff << 24, 0} {
		log, result := mustOpenLog(t, makeMemoryOptions(disk))
		require.Equal(t, [][]byte{[]byte("kept")}, result.records)
		before := disk.Clone()
		mustCommitRecord(t, log, record)
		tearWrite(t, disk, before, blockSize, lostSubset)
	}
}

// tearLongBatch returns a reopened log that has dropped a batch of 5 blocks at position blockSize.
func tearLongBatch(t *testing.T, lostSubset uint64) (*memdisk.Disk, *wal.Log) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	mustCommitRecord(t, log, []byte("kept"))
	before := disk.Clone()
	mustCommitRecord(t, log, makeRecord(0, 4*blockSize))
	tearWrite(t, disk, before, blockSize, lostSubset)
	log, result := mustOpenLog(t, makeMemoryOptions(disk))
	require.Equal(t, [][]byte{[]byte("kept")}, result.records)
	return disk, log
}

func TestRestOfATornBatchDoesNotHideDamageToItsSuccessor(t *testing.T) {
	disk, log := tearLongBatch(t, 0xff<<32)
	mustCommitRecord(t, log, []byte("acknowledged"))
	replaceSectors(t, disk, blockSize, 0xffff, makeZeroSector)
	_, _, err := openLog(makeMemoryOptions(disk))
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

func TestDamagedEndMarkerDoesNotReviveATornBatch(t *testing.T) {
	for _, subset := range []uint64{0xff, 0xff00} {
		disk, _ := tearLongBatch(t, subset)
		replaceSectors(t, disk, blockSize, subset, makeZeroSector)
		_, result := mustOpenLog(t, makeMemoryOptions(disk))
		require.Equal(t, [][]byte{[]byte("kept")}, result.records)
	}
}

// The device has lost a flushed write, and has kept a later one.
func TestOlderSectorBelowALaterWriteIsNotATornTail(t *testing.T) {
	for name, writeLater := range map[string]func(*wal.Log, *memdisk.Disk){
		"batch":      func(log *wal.Log, _ *memdisk.Disk) { mustCommitRecord(t, log, nil) },
		"close":      func(log *wal.Log, _ *memdisk.Disk) { require.NoError(t, log.Close()) },
		"open":       func(_ *wal.Log, disk *memdisk.Disk) { mustOpenLog(t, makeMemoryOptions(disk)) },
		"checkpoint": func(log *wal.Log, _ *memdisk.Disk) { require.NoError(t, log.Checkpoint()) },
	} {
		disk := &memdisk.Disk{}
		log := createLog(t, makeMemoryOptions(disk))
		before := disk.Clone()
		require.NoError(t, log.Flush(mustReserve(t, log, 6, 1).Append([]byte("pinned"))))
		writeLater(log, disk)
		tearWrite(t, disk, before, 0, 0xff)
		_, _, err := openLog(makeMemoryOptions(disk))
		require.ErrorIs(t, err, wal.ErrCorrupt, name)
		require.ErrorContains(t, err, "the batch at position 0 (offset 4096 of log) is damaged", name)
	}
}

func TestOperatorCanDiscardOnlyADamagedLastBatch(t *testing.T) {
	disk := &memdisk.Disk{}
	options := makeMemoryOptions(disk)
	options.Directory = t.TempDir()
	options.OpenFile = func(path string) (wal.File, error) { return disk.OpenFile(filepath.Base(path)) }
	discardPath := filepath.Join(options.Directory, "discard-batch-4096")
	log := createLog(t, options)
	mustCommitRecord(t, log, []byte("kept"))
	for _, hasLaterBatch := range []bool{false, true} {
		if mustCommitRecord(t, log, []byte("damaged")); hasLaterBatch {
			mustCommitRecord(t, log, []byte("later"))
		}
		replaceSectors(t, disk, blockSize, 0xffff, makeZeroSector)
		_, _, err := openLog(options)
		require.ErrorIs(t, err, wal.ErrCorrupt)
		require.NoError(t, os.WriteFile(discardPath, nil, 0o600))
		if hasLaterBatch {
			_, _, err = openLog(options)
			require.ErrorIs(t, err, wal.ErrCorrupt)
			return
		}
		require.ErrorContains(t, err, "creating the file discard-batch-4096 drops only that batch")
		var result *recovered
		log, result = mustOpenLog(t, options)
		require.Equal(t, [][]byte{[]byte("kept")}, result.records)
		require.NoFileExists(t, discardPath)
	}
}

func TestCommitIsOneWriteAndOneSync(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	var operations []string
	disk.Intercept = func(operation memdisk.Operation, path string) error {
		operations = append(operations, fmt.Sprint(operation, " ", path))
		return nil
	}
	mustCommitRecord(t, log, makeRecord(0, 2*blockSize))
	require.Equal(t, []string{"write log", "sync log"}, operations)
}
