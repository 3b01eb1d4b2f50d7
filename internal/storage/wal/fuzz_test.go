package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// fixedFile is a File that cannot grow.
type fixedFile []byte

func (f fixedFile) ReadAt(data []byte, offset int64) (int, error) {
	return bytes.NewReader(f).ReadAt(data, offset)
}

func (f fixedFile) WriteAt(data []byte, offset int64) (int, error) {
	if copy(f[offset:], data) < len(data) {
		return 0, io.ErrShortWrite
	}
	return len(data), nil
}

func (fixedFile) Sync() error  { return nil }
func (fixedFile) Close() error { return nil }

const fuzzedBlockCount = 9 + 4 + 4

// fuzzedLog is a log with the smallest ring, whose files are parts of one image.
type fuzzedLog struct {
	files
	image   []byte
	options Options
}

func newFuzzedLog(t *testing.T) *fuzzedLog {
	l := &fuzzedLog{files: files{ringFormat: ringFormat{identity: 1, ringSize: minimumRingSize}}, image: make([]byte, fuzzedBlockCount*blockSize)}
	disk := map[string]fixedFile{"log": l.image[:9*blockSize], "checkpoint.0": l.image[9*blockSize : 13*blockSize], "checkpoint.1": l.image[13*blockSize:]}
	l.options = Options{OpenFile: func(path string) (File, error) { return disk[path], nil }}
	require.NoError(t, errors.Join(l.open(l.options), l.format(),
		l.writeCheckpoint(header{Start: 6 * blockSize, End: 7 * blockSize, Sequence: 1}, []byte("snapshot"))))
	return l
}

// recoverRecords requires that a log which Open accepts recovers identically a second time.
func (l *fuzzedLog) recoverRecords(t *testing.T) ([]record, error) {
	var results [2][]record
	for index := range results {
		_, err := Open(l.options, func([]byte) error { return nil }, func(position Position, data []byte) error {
			results[index] = append(results[index], record{position, slices.Clone(data)})
			return nil
		})
		if err != nil && index == 0 {
			return nil, err
		}
		require.NoError(t, err)
	}
	require.Equal(t, results[0], results[1])
	return results[0], nil
}

// repairChecksums lets a mutated frame reach the checks behind its checksums.
func repairChecksums(frame []byte) {
	var h header
	_, _ = binary.Decode(frame, binary.LittleEndian, &h)
	if h.Length <= uint64(len(frame)-headerSize) {
		binary.LittleEndian.PutUint32(frame[headerSize-8:], computeChecksum(h.Identity, frame[headerSize:][:h.Length]))
	}
	binary.LittleEndian.PutUint32(frame[headerSize-4:], computeChecksum(h.Identity, frame[:headerSize-4]))
}

// FuzzOpen overwrites part of a valid log of either version. Open must neither panic nor hang.
func FuzzOpen(f *testing.F) {
	for block := range uint8(fuzzedBlockCount) {
		for _, offset := range []uint16{4, 16, 17, 24, 25, 31, 32, 40, 47, 56, 492, 494, 500, 504, 507} {
			f.Add(block, offset, []byte{0xf0}, true, false)
			f.Add(block, offset, []byte{0xf0}, true, true)
		}
	}
	f.Add(uint8(3), uint16(500), []byte{0xff, 0xff, 0xff, 0xff}, true, false) // the last opening
	f.Fuzz(func(t *testing.T, block uint8, offset uint16, data []byte, repair, isVersion1 bool) {
		l := newFuzzedLog(t)
		for index, payload := range [][]byte{[]byte("\x01\x00\x00\x00a\x02\x00\x00\x00bc"), make([]byte, blockSize)} { // the second wraps around
			start := uint64(6+index) * blockSize
			if !isVersion1 {
				require.NoError(t, l.writeBatch([][]byte{payload}, start))
				continue
			}
			frame := makePaddedFrame(batchMagic, header{Identity: l.identity, Start: start, End: start + uint64(1+index)*blockSize}, payload)
			require.NoError(t, l.writeRing(append(frame, version1Ring{ringImage{ringFormat: l.ringFormat}}.computeParity(frame, start)...), start))
			l.image[4] = 1
			repairChecksums(l.image)
		}
		block %= fuzzedBlockCount
		frame := l.image[int(block)*blockSize:]
		if copy(frame[offset%blockSize:], data); repair {
			repairChecksums(frame)
		}
		for index := 0; repair && !isVersion1 && 1 <= block && block <= 8 && index < blockSize; index += sectorSize {
			binary.LittleEndian.PutUint32(frame[index+sectorSize-4:], l.computeSectorChecksum(frame[index:], uint64(int(block-1)*blockSize+index)))
		}
		if _, err := l.recoverRecords(t); err != nil {
			require.Regexp(t, "^log (is corrupt|has format version)", err.Error())
		}
	})
}

// FuzzTearAndDamage writes batches and loses some sectors of each, with an Open after each torn
// one. It then damages any sectors of the ring. Open must refuse the log or return every record that it
// returned before or that was acknowledged, and no record that it has dropped. Without damage it must not refuse.
func FuzzTearAndDamage(f *testing.F) {
	for _, damagedSubset := range []uint64{0, 0xff << 56, 0xff, 0xffff, 0xff<<56 | 0xff, 1<<56 | 2} {
		for _, lostSubset := range []uint32{0, 1, 0xff00, 0xff_0000, 0xffff_fffe} {
			f.Add(uint8(2), lostSubset, uint8(2), ^lostSubset, damagedSubset)
			f.Add(uint8(2), lostSubset, uint8(0), uint32(0), damagedSubset)
		}
	}
	f.Fuzz(func(t *testing.T, firstSize uint8, firstLostSubset uint32, secondSize uint8, secondLostSubset uint32, damagedSubset uint64) {
		l := newFuzzedLog(t)
		ring, end := l.image[blockSize:9*blockSize], uint64(6*blockSize)
		var expected []record
		writeBatch := func(size int, lostSubset uint32) {
			before, data := slices.Clone(ring), makeFuzzedRecord(size)
			frame := append(binary.LittleEndian.AppendUint32(make([]byte, headerSize), uint32(size)), data...)
			require.NoError(t, l.writeBatch([][]byte{frame[headerSize:]}, end))
			for index := range uint64(32) {
				if offset := (end + index*sectorSize) % minimumRingSize; lostSubset&(1<<index) != 0 {
					copy(ring[offset:][:sectorSize], before[offset:])
				}
			}
			if batchSize := getBatchSize(len(frame)); uint64(lostSubset)&(1<<(batchSize/sectorSize)-1) == 0 {
				expected, end = append(expected, record{end + headerSize, data}), end+batchSize
			}
			if lostSubset != 0 {
				records, err := l.recoverRecords(t)
				require.NoError(t, err)
				require.Equal(t, expected, records)
				l.opening += 2 // recoverRecords opens twice
			}
		}
		writeBatch(1, 0)
		writeBatch(1+int(firstSize%3)*blockSize, firstLostSubset)
		writeBatch(1+int(secondSize%2)*blockSize, secondLostSubset)
		for index := range 64 {
			if damagedSubset&(1<<index) != 0 {
				clear(ring[index*sectorSize:][:sectorSize])
			}
		}
		if records, err := l.recoverRecords(t); err == nil || damagedSubset == 0 {
			require.NoError(t, err)
			require.Equal(t, expected, records)
		} else {
			require.ErrorIs(t, err, ErrCorrupt)
		}
	})
}

func makeFuzzedRecord(size int) []byte {
	return bytes.Repeat([]byte{byte(size >> 12), 1, 2}, size)[:size]
}
