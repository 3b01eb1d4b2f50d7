package wal_test

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
)

const version1Identity = 0x0123_4567_89ab_cdef

// version1Writer writes format version 1, in the order of its releases. test/format has logs that those releases wrote.
type version1Writer struct {
	t                *testing.T
	disk             *memdisk.Disk
	hasCommitRecords bool // false for the first release
	end              wal.Position
	sequence         uint64
}

func makeVersion1Frame(magic string, start, end, sequence uint64, payload []byte) []byte {
	computeChecksum := func(data []byte) uint32 {
		return crc32.Update(version1Identity>>32^version1Identity&(1<<32-1), crc32.MakeTable(crc32.Castagnoli), data)
	}
	frame := binary.LittleEndian.AppendUint32([]byte(magic), 1)
	for _, field := range []uint64{version1Identity, start, end, sequence, uint64(len(payload))} {
		frame = binary.LittleEndian.AppendUint64(frame, field)
	}
	frame = binary.LittleEndian.AppendUint32(frame, computeChecksum(payload))
	frame = append(binary.LittleEndian.AppendUint32(frame, computeChecksum(frame)), payload...)
	return append(frame, make([]byte, -len(frame)&(blockSize-1))...)
}

func createVersion1Log(t *testing.T, hasCommitRecords bool) *version1Writer {
	w := &version1Writer{t: t, disk: &memdisk.Disk{}, hasCommitRecords: hasCommitRecords}
	w.writeDurably("checkpoint.0", append(makeVersion1Frame("NCKP", 0, 0, 0, nil), make([]byte, smallRingSize/2-blockSize)...))
	w.writeDurably("checkpoint.1", make([]byte, smallRingSize/2))
	w.writeDurably("log", append(makeVersion1Frame("NLOG", 0, smallRingSize, 0, nil), make([]byte, smallRingSize)...))
	w.writeCommitRecord()
	return w
}

func (w *version1Writer) syncFile(path string) {
	file, err := w.disk.OpenFile(path)
	require.NoError(w.t, err)
	require.NoError(w.t, file.Sync())
}

func (w *version1Writer) writeDurably(path string, data []byte) {
	writeBlock(w.t, w.disk, path, 0, data)
	w.syncFile(path)
}

func (w *version1Writer) writeCommitRecord() {
	if w.hasCommitRecords {
		w.writeDurably("commit", makeVersion1Frame("NCMT", 0, w.end, 0, nil))
	}
}

func (w *version1Writer) writeAtEnd(blocks []byte) {
	for index := range len(blocks) / blockSize {
		writeBlock(w.t, w.disk, "log", getBlockIndex(w.end+uint64(index*blockSize)), blocks[index*blockSize:][:blockSize])
	}
	w.syncFile("log")
}

func (w *version1Writer) writeBatch(record []byte) {
	payload := append(binary.LittleEndian.AppendUint32(nil, uint32(len(record))), record...)
	end := w.end + uint64(56+len(payload)+blockSize-1)/blockSize*blockSize
	frame, parity := makeVersion1Frame("NBAT", w.end, end, 0, payload), make([]byte, blockSize)
	mask := sha256.Sum256(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, version1Identity), w.end))
	copy(parity, mask[:])
	for block := range slices.Chunk(frame, blockSize) {
		subtle.XORBytes(parity, parity, block)
	}
	w.writeAtEnd(append(frame, parity...))
	w.end = end
	w.writeCommitRecord()
}

func (w *version1Writer) writeEndMarker() {
	w.writeAtEnd(makeVersion1Frame("NBAT", w.end, w.end+blockSize, 0, nil))
}

func (w *version1Writer) writeCheckpoint(snapshot []byte) {
	w.sequence++
	w.writeDurably(fmt.Sprint("checkpoint.", w.sequence%2), makeVersion1Frame("NCKP", w.end, w.end, w.sequence, snapshot))
}

// listVersion1CrashPoints passes through the ring once, and then closes the log.
func listVersion1CrashPoints(t *testing.T, random *rand.Rand, hasCommitRecords bool) (points []crashPoint) {
	w := createVersion1Log(t, hasCommitRecords)
	var h history
	addPoint := func(memdisk.Operation, string) error {
		points = append(points, crashPoint{w.disk.Clone(), h.clone()})
		return nil
	}
	w.disk.Intercept = addPoint
	for w.end <= smallRingSize {
		record := makeRecord(random.Int(), random.IntN(3*blockSize-60))
		h.records, h.positions = append(h.records, record), append(h.positions, w.end+56)
		w.writeBatch(record)
		if h.durableCount, h.durable = len(h.records), w.end; len(h.records)%4 == 0 {
			w.writeCheckpoint(makeSnapshot(len(h.records)))
		}
	}
	w.writeEndMarker()
	_ = addPoint("", "")
	return points
}

// The earlier release crashes at every write and sync, and then the migration does.
func TestCrashAtEveryStepOfTheMigration(t *testing.T) {
	for _, hasCommitRecords := range []bool{false, true} {
		t.Run(fmt.Sprint("commit records ", hasCommitRecords), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(1, 0))
				points, recoveryCount := listVersion1CrashPoints(t, random, hasCommitRecords), 0
				for _, point := range points {
					for _, disk := range listCrashedDisks(point.disk, random) {
						recoveryCount += enumerateCrashes(t, random, crashPoint{disk, point.history}, 1)
					}
				}
				recoveryCount += enumerateCrashes(t, random, points[len(points)/2], 1, 1)
				t.Log(recoveryCount, "recoveries")
			})
		})
	}
}

func getFormatVersion(t *testing.T, disk *memdisk.Disk) uint32 {
	return binary.LittleEndian.Uint32(readBlock(t, disk, "log", 0)[4:])
}

// Earlier releases refuse a log by its version, and would misread a ring with sectors of version 2.
func TestRingOfVersion1IsUnchangedUntilItsVersionIsReplaced(t *testing.T) {
	w := createVersion1Log(t, true)
	w.writeBatch([]byte("record"))
	readRing := func(disk *memdisk.Disk) (ring []byte) {
		for index := range ringBlockCount {
			ring = append(ring, readBlock(t, disk, "log", 1+index)...)
		}
		return ring
	}
	original := readRing(w.disk)
	w.disk.Intercept = func(_ memdisk.Operation, path string) error {
		assert.NotEqual(t, "commit", path)
		if getFormatVersion(t, w.disk.Crash(memdisk.DropUnsynced, nil)) == 1 {
			assert.True(t, bytes.Equal(original, readRing(w.disk)), "the ring has changed")
		}
		return nil
	}
	log, _ := mustOpenLog(t, makeMemoryOptions(w.disk))
	require.NoError(t, log.Close())
	require.EqualValues(t, 1, getFormatVersion(t, w.disk))

	log, result := mustOpenLog(t, makeMemoryOptions(w.disk))
	require.Equal(t, [][]byte{[]byte("record")}, result.records)
	require.Greater(t, mustCommitRecord(t, log, nil), w.end)
	require.EqualValues(t, 2, getFormatVersion(t, w.disk.Crash(memdisk.DropUnsynced, nil)))
}

func TestOneDamagedCheckpointIsHarmlessAfterTheMigration(t *testing.T) {
	w := createVersion1Log(t, true)
	w.writeBatch([]byte("record"))
	log, _ := mustOpenLog(t, makeMemoryOptions(w.disk))
	mustCommitRecord(t, log, []byte("later"))
	for _, path := range fileNames[1:] {
		damaged := w.disk.Clone()
		flipBit(t, damaged, path, 20)
		_, result := mustOpenLog(t, makeMemoryOptions(damaged))
		require.Equal(t, "snapshot", string(result.snapshot))
		require.Equal(t, [][]byte{[]byte("later")}, result.records)
	}
}

func TestFailedMigrationIsRepeated(t *testing.T) {
	for failedStep := 0; ; failedStep++ {
		w, stepCount := createVersion1Log(t, true), 0
		w.writeBatch([]byte("record"))
		log, _ := mustOpenLog(t, makeMemoryOptions(w.disk))
		w.disk.Intercept = func(memdisk.Operation, string) error {
			if stepCount++; stepCount == failedStep+1 {
				return unix.EIO
			}
			return nil
		}
		_, err := log.Reserve(0, 1)
		if err == nil {
			require.Equal(t, 10, failedStep, "a write and a sync of both checkpoints, of the ring, and twice of the file header")
			return
		}
		require.ErrorIs(t, err, unix.EIO)
		require.ErrorIs(t, log.Close(), unix.EIO)
		log, result := mustOpenLog(t, makeMemoryOptions(w.disk))
		require.Equal(t, string(result.snapshot) != "snapshot", len(result.records) == 1)
		require.Greater(t, mustCommitRecord(t, log, nil), w.end)
	}
}

func TestOneDamagedBlockOfTheLastBatchOfVersion1IsRestored(t *testing.T) {
	for _, earlierCount := range []int{1, ringBlockCount - 2} { // the second wraps around
		for _, size := range []int{10, blockSize - 60, 3*blockSize + 100} {
			w := createVersion1Log(t, true)
			for range earlierCount {
				w.writeBatch(nil)
				w.writeCheckpoint(nil)
			}
			record := makeRecord(1, size)
			w.writeBatch(record)
			requireEachBlockIsRestored(t, w.disk, uint64(earlierCount*blockSize), w.end, record)
		}
	}
}

// Each subset of the last batch's two blocks, its parity block and the commit record is zeroed.
func TestDamageNeverDropsAnAcknowledgedBatchOfVersion1(t *testing.T) {
	w := createVersion1Log(t, true)
	records := [][]byte{[]byte("first"), makeRecord(1, 2*blockSize-100)}
	for _, record := range records {
		w.writeBatch(record)
	}
	blocks := []struct {
		path  string
		index int
	}{{"log", 2}, {"log", 3}, {"log", 4}, {"commit", 0}}
	for subset := range uint(1 << len(blocks)) {
		damaged := w.disk.Clone()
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

func TestDamagedBatchOfVersion1BelowALaterBatchIsNotATornTail(t *testing.T) {
	w := createVersion1Log(t, false)
	w.writeBatch([]byte("damaged"))
	w.writeBatch([]byte("later"))
	flipBit(t, w.disk, "log", blockSize+60)
	_, _, err := openLog(makeMemoryOptions(w.disk))
	require.ErrorIs(t, err, wal.ErrCorrupt)
}

func TestBatchOfAnotherLogCannotPassInVersion1(t *testing.T) {
	w := createVersion1Log(t, false)
	w.writeBatch([]byte("first"))
	frame := makeVersion1Frame("NBAT", w.end, w.end+blockSize, 0, []byte("\x00\x00\x00\x00"))
	// Swapping the halves of the identity keeps the checksums' seed.
	binary.LittleEndian.PutUint64(frame[8:], bits.RotateLeft64(version1Identity, 32))
	binary.LittleEndian.PutUint32(frame[52:], crc32.Update(version1Identity>>32^version1Identity&(1<<32-1), crc32.MakeTable(crc32.Castagnoli), frame[:52]))
	w.writeAtEnd(frame)
	_, result := mustOpenLog(t, makeMemoryOptions(w.disk))
	require.Equal(t, [][]byte{[]byte("first")}, result.records)
}
