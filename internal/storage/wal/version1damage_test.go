package wal_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/wal"
)

// These are the tests of corruption_test.go for the reader of format version 1, which has its own code.

func TestBitFlipInAClosedLogOfVersion1IsDetectedOrHarmless(t *testing.T) {
	for _, hasCommitRecords := range []bool{false, true} {
		w, records := createVersion1Log(t, hasCommitRecords), [][]byte{makeRecord(0, 100), makeRecord(1, 100), makeRecord(2, 100)}
		w.writeBatch(records[0])
		w.writeCheckpoint([]byte("snapshot"))
		w.writeBatch(records[1])
		w.writeBatch(records[2])
		w.writeEndMarker()
		detectedCount := 0
		for _, path := range fileNames {
			for block := range 5 {
				for offset := range 170 {
					damaged := w.disk.Clone()
					flipBit(t, damaged, path, block*blockSize+offset)
					switch _, result, err := openLog(makeMemoryOptions(damaged)); {
					case err != nil:
						require.ErrorIs(t, err, wal.ErrCorrupt)
						detectedCount++
					case len(result.snapshot) > 0:
						require.Equal(t, "snapshot", string(result.snapshot))
						require.Equal(t, records[1:], result.records)
					default: // from the older checkpoint
						require.Equal(t, records, result.records)
					}
				}
			}
		}
		require.Equal(t, 56+2*(56+4+100), detectedCount, "every byte of the file header and of the two live batches")
	}
}

func TestTornTailOfVersion1StaysDroppedAfterTheMigration(t *testing.T) {
	w := createVersion1Log(t, true)
	w.writeBatch([]byte("kept"))
	w.hasCommitRecords = false // the power fails before the next commit record
	w.writeBatch(makeRecord(0, blockSize))
	lostBlock := readBlock(t, w.disk, "log", 3)
	replaceSectors(t, w.disk, 2*blockSize, 0xffff, makeZeroSector) // with the parity block
	log, result := mustOpenLog(t, makeMemoryOptions(w.disk))
	require.Equal(t, [][]byte{[]byte("kept")}, result.records)

	require.NoError(t, log.Checkpoint())
	writeBlock(t, w.disk, "log", 3, lostBlock)
	log, result = mustOpenLog(t, makeMemoryOptions(w.disk))
	require.Empty(t, result.records)
	require.EqualValues(t, blockSize, log.GetDurablePosition())
}

// A log of the first release has no commit record.
func TestDamagedBatchOfVersion1BelowACheckpointIsNotATornTail(t *testing.T) {
	w := createVersion1Log(t, false)
	w.writeBatch([]byte("pinned"))
	w.writeDurably("checkpoint.1", makeVersion1Frame("NCKP", 0, w.end, 1, []byte("snapshot")))
	flipBit(t, w.disk, "log", blockSize+60)
	_, result := mustOpenLog(t, makeMemoryOptions(w.disk))
	require.Equal(t, [][]byte{[]byte("pinned")}, result.records)

	flipBit(t, w.disk, "log", 2*blockSize+60) // in the parity block
	_, _, err := openLog(makeMemoryOptions(w.disk))
	require.ErrorIs(t, err, wal.ErrCorrupt)
	require.ErrorContains(t, err, "the batch at position 0 (offset 4096 of log) is damaged")
}

// A ring of version 1 holds one block more than a ring of version 2.
func TestDamagedNewestCheckpointOfVersion1NeedsItsPredecessorsLog(t *testing.T) {
	for _, offset := range []int{20, 58} { // in the header, in the snapshot
		for laterCount := range 14 {
			w := createVersion1Log(t, true)
			for index := range 6 + laterCount {
				if w.writeBatch(nil); index == 5 {
					w.writeCheckpoint([]byte("snapshot"))
				}
			}
			flipBit(t, w.disk, "checkpoint.1", offset)
			log, result, err := openLog(makeMemoryOptions(w.disk))
			if 6+laterCount >= ringBlockCount {
				require.ErrorIs(t, err, wal.ErrCorrupt)
				require.ErrorContains(t, err, "checkpoint.1 is damaged")
				continue
			}
			require.NoError(t, err)
			require.Len(t, result.records, 6+laterCount)
			require.Greater(t, mustCommitRecord(t, log, nil), w.end)
		}
	}
}

func TestMigratedLogOfTheFirstReleaseRefusesADamagedLastBatch(t *testing.T) {
	w := createVersion1Log(t, false)
	w.writeBatch([]byte("of the first release"))
	log, result := mustOpenLog(t, makeMemoryOptions(w.disk))
	require.Equal(t, [][]byte{[]byte("of the first release")}, result.records)
	mustCommitRecord(t, log, []byte("acknowledged"))
	require.NoError(t, log.Close())
	replaceSectors(t, w.disk, w.end, 0xff_ffff, makeZeroSector) // the batch and the end marker
	_, _, err := openLog(makeMemoryOptions(w.disk))
	require.ErrorIs(t, err, wal.ErrCorrupt)
}
