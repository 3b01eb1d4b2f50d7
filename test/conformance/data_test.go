package conformance

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestData(t *testing.T) {
	dirpair.Run(t, checkLargeTransfers, checkLargeOffsets, checkHoles, checkAllocation, checkPunchedAndZeroedRanges,
		checkTruncationZeroes, checkCopyFileRange, checkSendfileIsCurrent, checkSplice)
}

func checkLargeTransfers(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	content := makeRandomData(9*mebibyte + 1)
	writeAt(t, a, content, 0)
	requireContent(t, b, content)
	buffer := make([]byte, 3000)
	count, err := unix.Preadv(b, slices.Collect(slices.Chunk(buffer, 3)), 5)
	require.NoError(t, err)
	require.Equal(t, content[5:3005], string(buffer[:count]))
}

func checkLargeOffsets(t *testing.T, p pair) {
	const offset = 1<<40 + 1
	a, b := openBoth(t, p, "")
	writeAt(t, a, "data", offset)
	require.EqualValues(t, offset+4, fstat(t, b).Size)
	require.Equal(t, "\x00data", readAt(t, b, 100, offset-1))
	require.Empty(t, readAt(t, b, 100, 1<<62))
}

func checkHoles(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	require.NoError(t, unix.Ftruncate(a, 64*mebibyte))
	require.Zero(t, fstat(t, b).Blocks)
	require.Equal(t, unix.ENXIO, getError(unix.Seek(b, 0, unix.SEEK_DATA)))
	for _, offset := range []int64{32 * mebibyte, 100 * mebibyte} {
		writeAt(t, a, makeRandomData(mebibyte), offset)
		require.Equal(t, offset, seek(t, b, offset-mebibyte, unix.SEEK_DATA))
		require.Equal(t, offset+mebibyte, seek(t, b, offset, unix.SEEK_HOLE))
	}
	require.InDelta(t, 2*mebibyte, fstat(t, b).Blocks*512, mebibyte/2)
	require.Equal(t, unix.ENXIO, getError(unix.Seek(b, 101*mebibyte, unix.SEEK_HOLE)))

	store(t, mapFile(t, b, pageSize, unix.MAP_SHARED), "not yet written back")
	require.Zero(t, seek(t, b, 0, unix.SEEK_DATA))
}

func checkAllocation(t *testing.T, p pair) {
	a, b := openBoth(t, p, "data")
	require.NoError(t, unix.Fallocate(a, unix.FALLOC_FL_KEEP_SIZE, 0, mebibyte))
	require.GreaterOrEqual(t, fstat(t, b).Blocks*512, int64(mebibyte))
	requireContent(t, b, "data")
	require.NoError(t, unix.Fallocate(a, 0, 2, 8))
	requireContent(t, b, "data"+makeZeros(6))
	// B's size is not the end of the range.
	writeAt(t, a, "end", 20)
	require.NoError(t, unix.Fallocate(b, 0, 0, 15))
	require.EqualValues(t, 23, seek(t, b, 0, io.SeekEnd))
}

func checkPunchedAndZeroedRanges(t *testing.T, p pair) {
	content := makeRandomData(3 * mebibyte)
	a, b := openBoth(t, p, content)
	require.NoError(t, unix.Fallocate(a, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, mebibyte-1, mebibyte+2))
	require.EqualValues(t, mebibyte, seek(t, b, 0, unix.SEEK_HOLE))
	require.InDelta(t, 2*mebibyte, fstat(t, b).Blocks*512, mebibyte/2)
	require.NoError(t, unix.Fallocate(a, unix.FALLOC_FL_ZERO_RANGE, 3*mebibyte-5, 10))
	requireContent(t, b, content[:mebibyte-1]+makeZeros(mebibyte+2)+content[2*mebibyte+1:3*mebibyte-5]+makeZeros(10))
}

func checkTruncationZeroes(t *testing.T, p pair) {
	a, b := openBoth(t, p, strings.Repeat("x", 2*pageSize))
	require.NoError(t, errors.Join(unix.Ftruncate(a, 1), unix.Ftruncate(b, pageSize+1)))
	requireContent(t, a, "x"+makeZeros(pageSize))
}

// copyAll calls copyPart until it reports the end of the source.
func copyAll(t *testing.T, copyPart func() (int, error)) {
	t.Helper()
	for {
		count, err := copyPart()
		require.NoError(t, err)
		if count == 0 {
			return
		}
	}
}

func copyFileRange(t *testing.T, source, destination int) {
	t.Helper()
	copyAll(t, func() (int, error) { return unix.CopyFileRange(source, nil, destination, nil, 1<<30, 0) })
}

func checkCopyFileRange(t *testing.T, p pair) {
	content := makeRandomData(3*mebibyte + 5)
	a, b := openBoth(t, p, content)
	copyFileRange(t, b, open(t, p.B+"/copy", unix.O_WRONLY|unix.O_CREAT))
	requireFile(t, p.A+"/copy", content)

	writeAt(t, a, "new", 1)
	sourceOffset, destinationOffset := int64(1), int64(100)
	require.NoError(t, getError(unix.CopyFileRange(b, &sourceOffset, b, &destinationOffset, 3, 0)))
	require.Equal(t, content[99:100]+"new"+content[103:104], readAt(t, a, 5, 99))
}

func checkSendfileIsCurrent(t *testing.T, p pair) {
	a, b := openBoth(t, p, "one")
	destination := open(t, p.B+"/copy", unix.O_WRONLY|unix.O_CREAT)
	for _, content := range []string{"old", "new", makeRandomData(mebibyte + 1)} {
		writeAt(t, a, content, 0)
		seek(t, destination, 0, io.SeekStart)
		var offset int64
		copyAll(t, func() (int, error) { return unix.Sendfile(destination, b, &offset, 1<<30) })
		requireFile(t, p.A+"/copy", content)
	}
}

func checkSplice(t *testing.T, p pair) {
	runAs(t, alice, func() {
		a, b := openBoth(t, p, "one")
		var pipe [2]int
		require.NoError(t, unix.Pipe(pipe[:]))
		for _, content := range []string{"old", "new", "longer"} {
			write(t, pipe[1], content)
			require.NoError(t, getError(unix.Splice(pipe[0], nil, a, new(int64), len(content), 0)))
			require.NoError(t, getError(unix.Splice(b, new(int64), pipe[1], nil, 100, 0)))
			require.Equal(t, content, read(t, pipe[0]))
		}
	})
}

// read returns the result of one read from a pipe or socket.
func read(t *testing.T, fd int) string {
	t.Helper()
	buffer := make([]byte, pageSize)
	count, err := unix.Read(fd, buffer)
	require.NoError(t, err)
	return string(buffer[:count])
}
