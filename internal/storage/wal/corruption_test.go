package wal_test

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

var fileNames = []string{"log", "checkpoint.0", "checkpoint.1"}

func readBlock(t *testing.T, disk *memdisk.Disk, path string, index int) []byte {
	file, err := disk.OpenFile(path)
	require.NoError(t, err)
	block := make([]byte, blockSize)
	_, err = file.ReadAt(block, int64(index*blockSize))
	require.NoError(t, err)
	return block
}

func writeBlock(t *testing.T, disk *memdisk.Disk, path string, index int, block []byte) {
	file, err := disk.OpenFile(path)
	require.NoError(t, err)
	_, err = file.WriteAt(block, int64(index*blockSize))
	require.NoError(t, err)
}

func flipBit(t *testing.T, disk *memdisk.Disk, path string, offset int) {
	block := readBlock(t, disk, path, offset/blockSize)
	block[offset%blockSize] ^= 1 << (offset % 8)
	writeBlock(t, disk, path, offset/blockSize, block)
}

func TestBitFlipInAClosedLogIsDetectedOrHarmless(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	records := [][]byte{makeRecord(0, 100), makeRecord(1, 100), makeRecord(2, 100)}
	for index, record := range records {
		mustCommitRecord(t, log, record)
		if index == 0 {
			require.NoError(t, log.Checkpoint())
		}
	}
	require.NoError(t, log.Close())

	detectedCount := 0
	for _, path := range fileNames {
		for block := range 5 {
			for offset := range sectorSize + 20 {
				damaged := disk.Clone()
				flipBit(t, damaged, path, block*blockSize+offset)
				switch _, result, err := openLog(makeMemoryOptions(damaged)); {
				case err != nil:
					require.ErrorIs(t, err, wal.ErrCorrupt)
					detectedCount++
				case len(result.snapshot) == 0: // from the previous checkpoint
					require.Equal(t, records, result.records)
				default:
					require.Equal(t, "snapshot", string(result.snapshot))
					require.Equal(t, records[1:], result.records)
				}
			}
		}
	}
	require.Equal(t, 56+2*(sectorSize+20), detectedCount, "every byte of the file header and of the two live batches")
}

// requireEachBlockIsRestored damages one block at a time of the last batch, which has only record.
func requireEachBlockIsRestored(t *testing.T, disk *memdisk.Disk, start, end wal.Position, record []byte) {
	for position := start; position < end; position += blockSize {
		index := getBlockIndex(position)
		for name, damage := range map[string]func(*memdisk.Disk){
			"flipped bit at 20": func(damaged *memdisk.Disk) { flipBit(t, damaged, "log", index*blockSize+20) },
			"flipped bit at 65": func(damaged *memdisk.Disk) { flipBit(t, damaged, "log", index*blockSize+65) },
			"zeros":             func(damaged *memdisk.Disk) { writeBlock(t, damaged, "log", index, make([]byte, blockSize)) },
		} {
			damaged := disk.Clone()
			damage(damaged)
			var crashedDisks []*memdisk.Disk
			damaged.Intercept = func(memdisk.Operation, string) error {
				crashedDisks = append(crashedDisks, listCrashedDisks(damaged, rand.New(rand.NewPCG(position, 0)))...)
				return nil
			}
			requireRecord := func(disk *memdisk.Disk) {
				_, result := mustOpenLog(t, makeMemoryOptions(disk))
				require.Equal(t, [][]byte{record}, result.records, "%s at position %d, in a record of %d bytes", name, position, len(record))
			}
			requireRecord(damaged) // it overwrites the parity block
			for _, crashed := range append(crashedDisks, damaged) {
				requireRecord(crashed)
			}
		}
	}
}

func TestOneDamagedBlockOfTheLastBatchIsRestored(t *testing.T) {
	for _, earlierCount := range []int{1, ringBlockCount - 2} { // the second wraps around
		for _, size := range []int{10, blockDataSize - 60, 3*blockSize + 100} {
			disk := &memdisk.Disk{}
			log := createLog(t, makeMemoryOptions(disk))
			for range earlierCount {
				mustCommitRecord(t, log, nil)
				require.NoError(t, log.Checkpoint())
			}
			record := makeRecord(1, size)
			mustCommitRecord(t, log, record)
			requireEachBlockIsRestored(t, disk, uint64(earlierCount*blockSize), log.GetDurablePosition(), record)
		}
	}
}

func TestDamagedBatchBelowALaterBatchIsNotATornTail(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	mustCommitRecord(t, log, []byte("damaged"))
	mustCommitRecord(t, log, []byte("later"))
	flipBit(t, disk, "log", blockSize+60)
	_, _, err := openLog(makeMemoryOptions(disk))
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

func TestDamagedBatchBelowACheckpointIsNotATornTail(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	position := mustReserve(t, log, 6, 1).Append([]byte("pinned"))
	require.NoError(t, log.Checkpoint())
	flipBit(t, disk, "log", blockSize+int(position))
	flipBit(t, disk, "log", 2*blockSize+int(position)) // in the parity block
	_, _, err := openLog(makeMemoryOptions(disk))
	require.ErrorIs(t, err, wal.ErrCorrupt)
	require.ErrorContains(t, err, "the batch at position 0 (offset 4096 of log) is damaged")
}

func TestRecordBytesCannotPassAsABatch(t *testing.T) {
	otherDisk, disk := &memdisk.Disk{}, &memdisk.Disk{}
	otherLog := createLog(t, makeMemoryOptions(otherDisk))
	mustCommitRecord(t, otherLog, nil)
	mustCommitRecord(t, otherLog, []byte("batch of another log, valid for position 4096"))
	batch := readBlock(t, otherDisk, "log", 2)

	log := createLog(t, makeMemoryOptions(disk))
	before, record := disk.Clone(), makeRecord(0, blockDataSize-60)
	for index := range 8 {
		record = append(record, batch[index*sectorSize:][:blockDataSize/8]...)
	}
	mustCommitRecord(t, log, record)
	require.Equal(t, batch[:blockDataSize/8], readBlock(t, disk, "log", 2)[:blockDataSize/8])
	tearWrite(t, disk, before, 0, 0xff_00ff) // the first block and the parity block
	log, result := mustOpenLog(t, makeMemoryOptions(disk))
	require.Empty(t, result.records)

	mustCommitRecord(t, log, []byte("ends at position 4096"))
	writeBlock(t, disk, "log", 2, batch) // with the other log's trailers too
	_, result = mustOpenLog(t, makeMemoryOptions(disk))
	require.Equal(t, [][]byte{[]byte("ends at position 4096")}, result.records)
}

func TestDamagedNewestCheckpointNeedsItsPredecessorsLog(t *testing.T) {
	for _, offset := range []int{20, 58} { // in the header, in the snapshot
		for laterCount := range 14 {
			disk := &memdisk.Disk{}
			log := createLog(t, makeMemoryOptions(disk))
			for range 6 {
				mustCommitRecord(t, log, nil)
			}
			require.NoError(t, log.Checkpoint())
			mustReserve(t, log, 0, 0) // prevents further checkpoints
			for range laterCount {
				mustCommitRecord(t, log, nil)
			}
			flipBit(t, disk, "checkpoint.1", offset)
			_, result, err := openLog(makeMemoryOptions(disk))
			if 6+laterCount+2 <= ringBlockCount { // with room for the end marker
				require.NoError(t, err)
				require.Len(t, result.records, 6+laterCount)
			} else {
				require.ErrorIs(t, err, wal.ErrCorrupt)
				require.ErrorContains(t, err, "checkpoint.1 is damaged")
			}
		}
	}
}

func TestMissingTruncatedOrForeignFileIsCorruption(t *testing.T) {
	damages := map[string]func(path string) error{
		"missing":   os.Remove,
		"empty":     func(path string) error { return os.Truncate(path, 0) },
		"truncated": func(path string) error { return os.Truncate(path, smallRingSize/2-1) },
	}
	for _, name := range fileNames {
		for description, damage := range damages {
			options := wal.Options{Directory: t.TempDir(), Size: smallRingSize}
			require.NoError(t, wal.Create(options))
			require.NoError(t, damage(filepath.Join(options.Directory, name)))
			_, _, err := openLog(options)
			require.ErrorIs(t, err, wal.ErrCorrupt, "%s %s", description, name)
			require.ErrorContains(t, err, name)
		}
	}
	options, otherOptions := wal.Options{Directory: t.TempDir(), Size: smallRingSize}, wal.Options{Directory: t.TempDir(), Size: smallRingSize}
	require.NoError(t, wal.Create(options))
	require.NoError(t, wal.Create(otherOptions))
	require.NoError(t, os.Rename(filepath.Join(otherOptions.Directory, "log"), filepath.Join(options.Directory, "log")))
	_, _, err := openLog(options)
	require.ErrorIs(t, err, wal.ErrCorrupt)
	require.ErrorContains(t, err, "belong to another log")
}
