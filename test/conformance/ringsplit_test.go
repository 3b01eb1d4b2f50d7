package conformance

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

// TestRingSplitWrites covers writes whose later FUSE requests resemble the start of another write.
func TestRingSplitWrites(t *testing.T) {
	dirpair.Run(t, checkRingWriteAcrossPosition, checkRingWriteBesideEntryAtPosition, checkRefusedLaterPartIsNotRepeated)
}

// makeAlignedBuffer returns random bytes that the kernel splits at each multiple of a mebibyte.
func makeAlignedBuffer(t *testing.T, size int) []byte {
	return makeBuffer(t, size+pageSize)[pageSize-100:][:size]
}

// runWithBothOpenModes calls check with an empty file, without and with O_DIRECT on a.
func runWithBothOpenModes(t *testing.T, p pair, check func(t *testing.T, a, b int)) {
	for name, flags := range map[string]int{"default": 0, "O_DIRECT": unix.O_DIRECT} {
		t.Run(name, func(t *testing.T) {
			a, b := openBoth(t, p, "")
			if p.Cluster != nil {
				require.NoError(t, getError(unix.FcntlInt(uintptr(a), unix.F_SETFL, flags)))
			}
			check(t, a, b)
		})
	}
}

func checkRingWriteAcrossPosition(t *testing.T, p pair) {
	runWithBothOpenModes(t, p, func(t *testing.T, a, b int) {
		r, data := newRing(t, 8, 0), makeAlignedBuffer(t, 4*mebibyte)
		write(t, a, string(data[2*mebibyte:]))
		for _, size := range []int{mebibyte, len(data), mebibyte, len(data)} { // the earlier entries stay in the queue
			require.Equal(t, []int{size}, r.run(makeEntry(ringWrite, 0, a, data[:size], 0)))
		}
		requireContent(t, b, string(data))
		require.EqualValues(t, 2*mebibyte, seek(t, a, 0, io.SeekCurrent))
	})
}

// checkRingWriteBesideEntryAtPosition has a completed entry with offset -1 and the data of the later parts.
func checkRingWriteBesideEntryAtPosition(t *testing.T, p pair) {
	runWithBothOpenModes(t, p, func(t *testing.T, a, b int) {
		r, data := newRing(t, 8, 0), makeAlignedBuffer(t, 4*mebibyte)
		clear(data[mebibyte:])
		r.entries[len(r.entries)-1] = makeEntry(ringWrite, 0, a, data[2*mebibyte:], filePosition)
		write(t, a, string(data[2*mebibyte:]))
		require.Equal(t, []int{len(data)}, r.run(makeEntry(ringWrite, 0, a, data, 0)))
		requireContent(t, b, string(data))
		require.EqualValues(t, 2*mebibyte, seek(t, a, 0, io.SeekCurrent))
	})
}

// checkRefusedLaterPartIsNotRepeated overwrites the entry, so the part at the file position may be refused.
func checkRefusedLaterPartIsNotRepeated(t *testing.T, p pair) {
	runWithBothOpenModes(t, p, func(t *testing.T, a, b int) {
		data, expected := makeAlignedBuffer(t, 4*mebibyte), make([]byte, 5*mebibyte)
		write(t, a, string(expected))
		seek(t, a, 3*mebibyte, io.SeekStart)
		var count int
		for _, result := range runWithReplacedEntry(t, makeEntry(ringWrite, 0, a, data, mebibyte), makeEntry(ringRead, 0, -1, data, 0)) {
			count = max(count, result)
		}
		require.Contains(t, []int{2 * mebibyte, len(data)}, count)
		copy(expected[mebibyte:], data[:count])
		requireContent(t, b, string(expected))
	})
}

// TestRingSplitReads covers reads whose later FUSE requests have the offset of a completed entry.
func TestRingSplitReads(t *testing.T) {
	dirpair.Run(t, checkOverlappingRingReads)
}

func checkOverlappingRingReads(t *testing.T, p pair) {
	type blockRange struct{ index, count int }
	cases := []struct {
		flags  uint8
		ranges []blockRange
	}{
		{0, []blockRange{{2, 1}, {1, 4}, {1, 1}, {1, 4}, {5, 1}, {3, 4}}},
		{entryAsync, []blockRange{{4, 4}, {3, 4}, {4, 4}, {3, 4}, {4, 4}, {5, 1}, {1, 4}, {5, 1}}},
	}
	runWithBothOpenModes(t, p, func(t *testing.T, a, _ int) {
		data, buffer := makeAlignedBuffer(t, 5*mebibyte+12345), makeAlignedBuffer(t, 4*mebibyte)
		write(t, a, string(data))
		for _, c := range cases {
			t.Run(fmt.Sprint("flags=", c.flags), func(t *testing.T) {
				r := newRing(t, 8, 0)
				for _, blocks := range c.ranges {
					offset, size := blocks.index*mebibyte, blocks.count*mebibyte
					expected := data[offset:min(offset+size, len(data))]
					clear(buffer)
					require.Equal(t, []int{len(expected)}, r.run(makeEntry(ringRead, c.flags, a, buffer[:size], uint64(offset))), "blocks %v", blocks)
					require.True(t, bytes.HasPrefix(buffer, expected), "blocks %v", blocks)
				}
			})
		}
	})
}

// TestRingSplitAmbiguity covers requests that follow a transfer whose size is uncertain: the queue has two entries with its offset.
func TestRingSplitAmbiguity(t *testing.T) {
	dirpair.Run(t, checkRingAppendAfterUncertainWrite, checkRepetitiveRingAppendIsSentOnce, checkUncertainLaterPartIsNotShifted)
}

// checkRingAppendAfterUncertainWrite appends where a later part of the write would start.
// At offset -1, a request that loses its append flag is refused, which needs no race with another client.
func checkRingAppendAfterUncertainWrite(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	r, data, record := newRing(t, 8, 0), makeAlignedBuffer(t, 2*mebibyte), makeBuffer(t, 100)
	clear(record)
	r.entries[len(r.entries)-1] = makeEntry(ringWrite, 0, a, data, 0)
	require.Equal(t, []int{mebibyte}, r.run(makeEntry(ringWrite, 0, a, data[:mebibyte], 0)))
	entry := makeEntry(ringWrite, 0, a, record, filePosition)
	entry.TransferFlags = unix.RWF_APPEND
	require.Equal(t, []int{len(record)}, r.run(entry))
	requireContent(t, b, string(data[:mebibyte])+string(record))
	requirePosition(t, a, mebibyte+len(record))
}

// checkRepetitiveRingAppendIsSentOnce appends two equal parts, of which the first may be a later part of the write.
func checkRepetitiveRingAppendIsSentOnce(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	r, zeros := newRing(t, 8, 0), makeAlignedBuffer(t, 2*mebibyte)
	clear(zeros)
	r.entries[len(r.entries)-1] = makeEntry(ringWrite, 0, a, zeros, 0)
	require.Equal(t, []int{mebibyte}, r.run(makeEntry(ringWrite, 0, a, zeros[:mebibyte], 0)))
	entry := makeEntry(ringWrite, 0, a, zeros, 0)
	entry.TransferFlags = unix.RWF_APPEND
	require.Equal(t, []int{len(zeros)}, r.run(entry))
	var status unix.Stat_t
	require.NoError(t, unix.Fstat(b, &status))
	require.EqualValues(t, 3*mebibyte, status.Size)
}

// checkUncertainLaterPartIsNotShifted has a later part at the first offset of a completed request at offset -1. The count may be short.
func checkUncertainLaterPartIsNotShifted(t *testing.T, p pair) {
	cases := []struct {
		opcode   uint8
		position int
	}{{ringRead, 2 * mebibyte}, {ringWrite, 2 * mebibyte}, {ringRead, mebibyte}, {ringWrite, mebibyte}}
	for _, c := range cases {
		a, b := openBoth(t, p, "")
		opcode := c.opcode
		r, content, buffer := newRing(t, 8, 0), makeAlignedBuffer(t, 5*mebibyte), makeAlignedBuffer(t, 3*mebibyte)
		write(t, a, string(content))
		seek(t, a, mebibyte, io.SeekStart)
		require.Equal(t, []int{mebibyte}, r.run(makeEntry(opcode, 0, a, buffer[mebibyte:2*mebibyte], filePosition)))
		require.Equal(t, []int{mebibyte}, r.run(makeEntry(opcode, 0, a, buffer[:mebibyte], 0)))
		seek(t, a, int64(c.position), io.SeekStart)
		count := r.run(makeEntry(opcode, 0, a, buffer, 0))[0]
		require.Contains(t, []int{mebibyte, len(buffer)}, count)
		if opcode == ringWrite {
			copy(content, buffer[:max(count, 2*mebibyte)])
		}
		require.True(t, bytes.HasPrefix(content, buffer[:count]), "opcode %d", opcode)
		requireContent(t, b, string(content))
		requirePosition(t, a, c.position)
	}
}
