package conformance

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestAppend(t *testing.T) {
	dirpair.Run(t, checkAppendUsesCurrentEnd, checkAppendFlagPerCall, checkSmallAppendsAreContiguous,
		checkLargeAppendsAreContiguous, checkManyIovecAppendsAreContiguous, checkPageStraddlingIovecAppendsAreContiguous,
		checkFullRequestAppendsNeedNoSuccessor, checkFollowerSeesOnlyWrittenBytes)
}

func checkAppendUsesCurrentEnd(t *testing.T, p pair) {
	a := open(t, p.A+"/log", unix.O_RDWR|unix.O_CREAT|unix.O_APPEND)
	b := open(t, p.B+"/log", unix.O_RDWR|unix.O_APPEND)
	write(t, a, "one ")
	require.EqualValues(t, 4, seek(t, a, 0, io.SeekCurrent))
	write(t, b, "two ")
	writeAt(t, a, "three", 0) // Linux ignores the offset.
	requireContent(t, b, "one two three")
	require.NoError(t, unix.Ftruncate(b, 2))
	write(t, a, "ly")
	requireContent(t, b, "only")
	require.EqualValues(t, 4, fstat(t, a).Size)
}

func checkAppendFlagPerCall(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	write(t, b, "first")
	require.NoError(t, getError(unix.FcntlInt(uintptr(a), unix.F_SETFL, unix.O_APPEND)))
	write(t, a, " second")
	require.NoError(t, getError(unix.FcntlInt(uintptr(a), unix.F_SETFL, 0)))
	writeAt(t, a, "F", 0)
	requireContent(t, b, "First second")
}

// requireContiguousAppends lets four writers append records that consist of one
// letter and end in a newline. split divides a record into iovecs.
func requireContiguousAppends(t *testing.T, p pair, recordCount, recordSize int, split func(record []byte) [][]byte) {
	const writerCount = 4
	runWorkers(t, p, writerCount, func(index int, directory string) error {
		file, err := os.OpenFile(directory+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		defer file.Close()
		iovecs := split(append(bytes.Repeat([]byte{byte('a' + index)}, recordSize-1), '\n'))
		for range recordCount {
			if count, err := unix.Writev(int(file.Fd()), iovecs); count != recordSize {
				return fmt.Errorf("writev returned %d, expected %d: %w", count, recordSize, err)
			}
		}
		return nil
	})
	content, err := os.ReadFile(p.B + "/log")
	require.NoError(t, err)
	require.Equal(t, writerCount*recordCount*recordSize, len(content))
	counts := map[byte]int{}
	for record := range slices.Chunk(content, recordSize) {
		require.Equal(t, recordSize-1, bytes.Count(record, record[:1]), "a record of %d bytes is interleaved with another", recordSize)
		counts[record[0]]++
	}
	require.Equal(t, map[byte]int{'a': recordCount, 'b': recordCount, 'c': recordCount, 'd': recordCount}, counts)
	require.NoError(t, unix.Unlink(p.A+"/log"))
}

func keepWhole(record []byte) [][]byte { return [][]byte{record} }

func checkSmallAppendsAreContiguous(t *testing.T, p pair) {
	requireContiguousAppends(t, p, 100, 37, keepWhole)
	requireContiguousAppends(t, p, 20, 128<<10+1, keepWhole)
}

// The kernel splits a write after 256 page fragments.
func checkLargeAppendsAreContiguous(t *testing.T, p pair) {
	for _, size := range []int{mebibyte, mebibyte + 1, 2 * mebibyte, 5*mebibyte + 123} {
		requireContiguousAppends(t, p, 3, size, keepWhole)
	}
	requireContiguousAppends(t, p, 3, mebibyte, func(record []byte) [][]byte {
		return [][]byte{slices.Concat(make([]byte, pageSize-1), record)[pageSize-1:]}
	})
}

func checkManyIovecAppendsAreContiguous(t *testing.T, p pair) {
	for _, size := range []int{256, 257, 1024} {
		requireContiguousAppends(t, p, 20, size, func(record []byte) [][]byte { return slices.Collect(slices.Chunk(record, 1)) })
	}
}

func checkPageStraddlingIovecAppendsAreContiguous(t *testing.T, p pair) {
	const iovecCount = 129
	requireContiguousAppends(t, p, 20, 2*iovecCount, func(record []byte) (iovecs [][]byte) {
		pages := make([]byte, (iovecCount+1)*pageSize) // Large allocations are page-aligned.
		for index := range iovecCount {
			iovec := pages[(index+1)*pageSize-1:][:2]
			copy(iovec, record[2*index:])
			iovecs = append(iovecs, iovec)
		}
		return iovecs
	})
}

// A request of the maximum size may be the last one of its write.
func checkFullRequestAppendsNeedNoSuccessor(t *testing.T, p pair) {
	a := open(t, p.A+"/log", unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
	b := open(t, p.B+"/log", unix.O_RDONLY)
	content := ""
	for _, size := range []int{mebibyte, 2 * mebibyte, mebibyte - pageSize + 1, 256} {
		write(t, a, makeRandomData(size))
		content += makeRandomData(size)
		requireContent(t, b, content)
	}
}

func checkFollowerSeesOnlyWrittenBytes(t *testing.T, p pair) {
	const recordCount, recordSize = 200, 5000
	a, b := openBoth(t, p, "")
	writer := dirpair.StartProcess(t, root)
	result := writer.Start(func() (err error) {
		for index := 0; index < recordCount && err == nil; index++ {
			_, err = unix.Write(a, bytes.Repeat([]byte{'x'}, recordSize))
		}
		return err
	})
	deadline := time.Now().Add(hangTimeout)
	for offset := int64(0); offset < recordCount*recordSize; {
		require.True(t, time.Now().Before(deadline), "the file stopped growing at %d bytes", offset)
		size := fstat(t, b).Size
		data := readAt(t, b, recordCount*recordSize, offset)
		require.Equal(t, len(data), strings.Count(data, "x"), "bytes that nobody wrote after offset %d", offset)
		offset += int64(len(data))
		require.GreaterOrEqual(t, offset, size, "st_size was ahead of the data")
	}
	require.NoError(t, receiveResult(t, result))
}
