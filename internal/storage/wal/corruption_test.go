package wal_test

import (
	"errors"
	"math/bits"
	"os"
	"path/filepath"
	"slices"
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

// writeUnacknowledgedRecord leaves the disk as a crash between the sync of the batch and its commit record would.
func writeUnacknowledgedRecord(t *testing.T, disk *memdisk.Disk, log *wal.Log, record []byte) {
	commitRecord := readBlock(t, disk, "commit", 0)
	mustCommitRecord(t, log, record)
	writeBlock(t, disk, "commit", 0, commitRecord)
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
			for offset := range 170 {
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
	require.Equal(t, 56+2*(56+4+100), detectedCount, "every byte of the file header and of the two live batches")
}

func TestTornTailIsRepairedAndStaysDropped(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	mustCommitRecord(t, log, []byte("kept"))
	writeUnacknowledgedRecord(t, disk, log, makeRecord(0, blockSize))
	lostBlock := readBlock(t, disk, "log", 3)
	writeBlock(t, disk, "log", 3, make([]byte, blockSize))
	writeBlock(t, disk, "log", 4, make([]byte, blockSize)) // the parity block

	_, result := mustOpenLog(t, makeMemoryOptions(disk))
	require.Equal(t, [][]byte{[]byte("kept")}, result.records)

	// A retransmitted request is logged with the same bytes, and torn the other way.
	writeBlock(t, disk, "log", 3, lostBlock)
	_, result = mustOpenLog(t, makeMemoryOptions(disk))
	require.Equal(t, [][]byte{[]byte("kept")}, result.records)
}

func TestOneDamagedBlockOfTheLastBatchIsRestored(t *testing.T) {
	const ringBlockCount = smallRingSize / blockSize
	for _, earlierCount := range []int{1, ringBlockCount - 2} { // the second wraps around
		for _, size := range []int{10, blockSize - 60, 3*blockSize + 100} {
			disk := &memdisk.Disk{}
			log := createLog(t, makeMemoryOptions(disk))
			for range earlierCount {
				mustCommitRecord(t, log, nil)
				require.NoError(t, log.Checkpoint())
			}
			record := makeRecord(1, size)
			mustCommitRecord(t, log, record)
			for block := range (60 + size + blockSize - 1) / blockSize {
				index := 1 + (earlierCount+block)%ringBlockCount
				for name, damage := range map[string]func(*memdisk.Disk){
					"flipped bit at 20": func(damaged *memdisk.Disk) { flipBit(t, damaged, "log", index*blockSize+20) },
					"flipped bit at 65": func(damaged *memdisk.Disk) { flipBit(t, damaged, "log", index*blockSize+65) },
					"zeros":             func(damaged *memdisk.Disk) { writeBlock(t, damaged, "log", index, make([]byte, blockSize)) },
				} {
					damaged := disk.Clone()
					damage(damaged)
					for range 2 { // the first start overwrites the parity block
						_, result := mustOpenLog(t, makeMemoryOptions(damaged))
						require.Equal(t, [][]byte{record}, result.records, "%s in block %d of %d bytes", name, block, size)
					}
				}
			}
		}
	}
}

// Each subset of the last batch's two blocks, its parity block and the commit record is zeroed.
func TestDamageNeverDropsAnAcknowledgedBatch(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	records := [][]byte{[]byte("first"), makeRecord(1, 2*blockSize-100)}
	for _, record := range records {
		mustCommitRecord(t, log, record)
	}
	blocks := []struct {
		path  string
		index int
	}{{"log", 2}, {"log", 3}, {"log", 4}, {"commit", 0}}
	for subset := range uint(1 << len(blocks)) {
		damaged := disk.Crash(memdisk.DropUnsynced, nil)
		for bit, block := range blocks {
			if subset&(1<<bit) != 0 {
				writeBlock(t, damaged, block.path, block.index, make([]byte, blockSize))
			}
		}
		if _, result, err := openLog(makeMemoryOptions(damaged)); err == nil || bits.OnesCount(subset) <= 1 {
			require.NoError(t, err, "subset %04b", subset)
			require.Equal(t, records, result.records, "subset %04b", subset)
		} else {
			require.ErrorIs(t, err, wal.ErrCorrupt, "subset %04b", subset)
		}
	}
}

func TestLogWithoutACommitFileGetsOne(t *testing.T) {
	options := wal.Options{Directory: t.TempDir(), Size: smallRingSize}
	log := createLog(t, options)
	mustCommitRecord(t, log, []byte("of the first release"))
	require.NoError(t, log.Close())
	require.NoError(t, os.Remove(filepath.Join(options.Directory, "commit")))

	log, result := mustOpenLog(t, options)
	require.Equal(t, [][]byte{[]byte("of the first release")}, result.records)
	mustCommitRecord(t, log, []byte("acknowledged"))
	require.NoError(t, log.Close())
	file, err := os.OpenFile(filepath.Join(options.Directory, "log"), os.O_WRONLY|os.O_SYNC, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, 2*blockSize), 2*blockSize) // the batch and the end marker
	require.NoError(t, errors.Join(err, file.Close()))
	_, _, err = openLog(options)
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

// A log of the first release has no commit record.
func TestDamagedBatchBelowALaterBatchIsNotATornTail(t *testing.T) {
	disk := &memdisk.Disk{}
	log := createLog(t, makeMemoryOptions(disk))
	writeUnacknowledgedRecord(t, disk, log, []byte("damaged"))
	writeUnacknowledgedRecord(t, disk, log, []byte("later"))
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

	writeUnacknowledgedRecord(t, disk, createLog(t, makeMemoryOptions(disk)), slices.Concat(make([]byte, blockSize-60), batch))
	require.Equal(t, batch, readBlock(t, disk, "log", 2))
	writeBlock(t, disk, "log", 1, make([]byte, blockSize)) // a torn write
	writeBlock(t, disk, "log", 3, make([]byte, blockSize)) // which lacks its parity block too
	log, result := mustOpenLog(t, makeMemoryOptions(disk))
	require.Empty(t, result.records)

	mustCommitRecord(t, log, []byte("ends at position 4096"))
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
			if (6+laterCount)*blockSize < smallRingSize {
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
