package changejournal

import (
	"bytes"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// makeFile returns two frames, the size of the first, and the changes of the second.
func makeFile() (data []byte, firstSize int, changes *treecopy.Changes) {
	changes = &treecopy.Changes{Unexplained: []protocol.FileID{{Inode: 5, Generation: 6}}}
	changes.AddName(protocol.FileID{Inode: 1, Generation: 2}, "name\xff")
	changes.AddAllocation(protocol.FileID{Inode: 3, Generation: 4}, treecopy.Range{Offset: 1 << 20, End: treecopy.EndOfFile})
	header := fileHeader{protocol.Timestamp{Seconds: 7, Nanoseconds: 8}, true, 9, []period{{9, Baseline{10, 11, 12, 13}, true}}, tree.RepairMark{Value: 15}}
	data = encodeFrame(&frame{formatVersion, header, nil})
	header.periods = []period{{9, Baseline{10, 11, 12, 14}, true}}
	return append(data, encodeFrame(&frame{formatVersion, header, []segment{{periodNumber: 9, end: 14, data: encodeChanges(changes)}}})...), len(data), changes
}

func TestFileOfVersion1IsRead(t *testing.T) {
	const version1 = "0c000000d21901c59b2a79d2010e08010901090a0b0c0d0032000000f0cd41c9e92bb625010e08010901090a0b0c0e01090e2301010201056e616d65ff01010201000001030401808040ffffffffffffffff7f010506"
	_, _, expected := makeFile()
	data, err := hex.DecodeString(version1)
	require.NoError(t, err)
	stored, size, err := decodeFrames(data)
	require.NoError(t, err)
	require.Len(t, data, size)
	require.Equal(t, fileHeader{protocol.Timestamp{Seconds: 7, Nanoseconds: 8}, true, 9, []period{{9, Baseline{10, 11, 12, 14}, true}}, tree.RepairMark{}}, stored.fileHeader)
	actual, err := DecodeSegments([][]byte{stored.segments[0].data})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestCutFileKeepsItsWholeFrames(t *testing.T) {
	data, firstSize, _ := makeFile()
	for cutSize := firstSize; cutSize < len(data); cutSize++ {
		stored, size, err := decodeFrames(data[:cutSize])
		require.NoError(t, err)
		require.Equal(t, firstSize, size)
		require.EqualValues(t, 13, stored.periods[0].End)
	}
}

func TestAnyDamagedByteIsDetected(t *testing.T) {
	data, _, _ := makeFile()
	for offset := range data {
		damaged := bytes.Clone(data)
		damaged[offset] ^= 0x40
		stored, _, err := decodeFrames(damaged)
		require.Error(t, err, "offset %d", offset)
		require.Empty(t, stored.periods)
	}
}

// Otherwise a crash within idleWriteInterval makes the catch-up compare the whole of the last changed file.
func TestIdleFileStoresATimeAfterItsLastChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, segments := journalFile{path: filepath.Join(t.TempDir(), "journal")}, []segment{{data: []byte("change")}}
		writeAndReadBack := func(savedCount int) protocol.Timestamp {
			const coarseClockLag = 4 * time.Millisecond
			header := fileHeader{watchedUntil: makeTimestamp(time.Now().Add(-coarseClockLag)), isWatching: true}
			require.NoError(t, file.write(&header, segments, savedCount, 0))
			data, err := os.ReadFile(file.path)
			require.NoError(t, err)
			stored, _, err := decodeFrames(data)
			require.NoError(t, err)
			return stored.watchedUntil
		}
		changeTime := makeTimestamp(time.Now())
		require.Negative(t, writeAndReadBack(0).Compare(changeTime))
		time.Sleep(time.Millisecond)
		require.Negative(t, writeAndReadBack(1).Compare(changeTime))
		time.Sleep(5 * time.Second)
		storedTime := writeAndReadBack(1)
		require.Positive(t, storedTime.Compare(changeTime))
		time.Sleep(5 * time.Second)
		require.Equal(t, storedTime, writeAndReadBack(1), "an idle file was written within idleWriteInterval")
		time.Sleep(idleWriteInterval)
		require.Positive(t, writeAndReadBack(1).Compare(storedTime))
	})
}

func TestCommonPointNeedsOverlappingBaselinesOfOneCatchUp(t *testing.T) {
	own := []Baseline{{Token: 1, Start: 10, End: 20}, {Token: 2, Start: 30, End: 40}}
	for other, expected := range map[Baseline]Point{
		{Token: 2, Start: 25, End: 35}: {2, 35},
		{Token: 2, Start: 40, End: 50}: {2, 40},
		{Token: 1, Start: 10, End: 10}: {1, 10},
		{Token: 2, Start: 20, End: 29}: {},
		{Token: 2, Start: 41, End: 50}: {},
		{Token: 3, Start: 30, End: 40}: {},
	} {
		require.Equal(t, expected, FindCommonPoint(own, []Baseline{other}), "%+v", other)
	}
}
