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

// repairChecksums lets a mutated frame reach the checks behind its checksums.
func repairChecksums(frame []byte) {
	var h header
	_, _ = binary.Decode(frame, binary.LittleEndian, &h)
	if h.Length <= uint64(len(frame)-headerSize) {
		binary.LittleEndian.PutUint32(frame[headerSize-8:], computeChecksum(h.Identity, frame[headerSize:][:h.Length]))
	}
	binary.LittleEndian.PutUint32(frame[headerSize-4:], computeChecksum(h.Identity, frame[:headerSize-4]))
}

// FuzzOpen overwrites part of a valid log. Open must neither panic nor hang,
// and a log that it accepts must recover identically a second time.
func FuzzOpen(f *testing.F) {
	const blockCount = 9 + 4 + 4
	for block := range uint8(blockCount) {
		for _, offset := range []uint8{4, 16, 17, 24, 25, 31, 32, 40, 47, 56} {
			f.Add(block, offset, []byte{0xf0}, true)
		}
	}
	f.Fuzz(func(t *testing.T, block, offset uint8, data []byte, repair bool) {
		image := make([]byte, blockCount*blockSize)
		disk := map[string]fixedFile{"log": image[:9*blockSize], "checkpoint.0": image[9*blockSize : 13*blockSize], "checkpoint.1": image[13*blockSize:]}
		disk["commit"] = make(fixedFile, blockSize)
		options := Options{OpenFile: func(path string) (File, error) { return disk[path], nil }}
		original := files{identity: 1, ringSize: minimumRingSize}
		require.NoError(t, errors.Join(original.open(options), original.openCommitFile(options), original.format(),
			original.writeCheckpoint(header{Start: 6 * blockSize, End: 7 * blockSize, Sequence: 1}, []byte("snapshot")),
			original.writeBatch(append(allocateAligned(headerSize), "\x01\x00\x00\x00a\x02\x00\x00\x00bc"...), 6*blockSize),
			original.writeBatch(allocateAligned(headerSize+blockSize), 7*blockSize))) // wraps around
		frame := image[int(block)%blockCount*blockSize:]
		copy(frame[offset:], data)
		if repair {
			repairChecksums(frame)
		}

		recoverRecords := func() (records []record, err error) {
			_, err = Open(options, func([]byte) error { return nil }, func(position Position, data []byte) error {
				records = append(records, record{position, slices.Clone(data)})
				return nil
			})
			return records, err
		}
		first, err := recoverRecords()
		if err != nil {
			require.Regexp(t, "^log (is corrupt|has format version)", err.Error())
			return
		}
		second, err := recoverRecords()
		require.NoError(t, err)
		require.Equal(t, first, second)
	})
}
