package conformance

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/test/dirpair"
)

// Constants of linux/io_uring.h and linux/aio_abi.h.
const (
	ringReadVector, ringWriteVector, ringRead, ringWrite, ringTruncate = 1, 2, 22, 23, 55
	entryLink, entryAsync                                              = 1 << 2, 1 << 4
	setupPolling                                                       = 1 << 1
	aioRead, aioWrite                                                  = 0, 1

	filePosition = math.MaxUint64
	refused      = -int(unix.EOPNOTSUPP)
)

func TestAsynchronousIO(t *testing.T) {
	dirpair.Run(t, checkRingWritesAtPosition, checkRingReadsAtPosition, checkRingExplicitOffsets, checkRingReadsBeyondEnd,
		checkRingReusedEntry, checkRingPositionBesideExplicitOffset, checkRingVectorAppends, checkRingTruncate, checkAIOExplicitOffsets, checkAsynchronousAppends, checkFailedAsynchronousWriteChangesNothing,
		checkRingAppendsWithReusedEntry, checkRingOffsetsWithReusedEntry, checkRingEntryReusedByEqualAppend, checkRingNoAppendWithReusedEntry)
}

// TestAsynchronousDirectIO takes the faulty path of the kernels that are right without O_DIRECT.
func TestAsynchronousDirectIO(t *testing.T) {
	dirpair.Run(t, checkRingWritesAtPosition, checkRingReadsAtPosition, checkRingExplicitOffsets, checkRingReadsBeyondEnd,
		checkRingReusedEntry, checkRingPositionBesideExplicitOffset, checkFailedAsynchronousWriteChangesNothing,
		checkRingAppendsWithReusedEntry, checkRingOffsetsWithReusedEntry)
}

// openForRing is openBoth, with O_DIRECT on a in TestAsynchronousDirectIO. A local disk would require alignment.
func openForRing(t *testing.T, p pair, content string) (a, b int) {
	dirpair.SkipWithoutAnnotation(t)
	a, b = openBoth(t, p, content)
	if p.Cluster != nil && strings.HasPrefix(t.Name(), "TestAsynchronousDirectIO/") {
		require.NoError(t, getError(unix.FcntlInt(uintptr(a), unix.F_SETFL, unix.O_DIRECT)))
	}
	return a, b
}

// ring is an io_uring instance of the calling goroutine's thread.
type ring struct {
	t          *testing.T
	fd         uintptr
	parameters [30]uint32 // struct io_uring_params
	header     []byte
	entries    []uring.Entry

	afterSubmission func() // if set, run calls it before it waits
}

func newRing(t *testing.T, entryCount, flags uint32) *ring {
	dirpair.SkipWithoutAnnotation(t)
	runtime.LockOSThread()
	r := &ring{t: t}
	r.parameters[2] = flags
	fd, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(entryCount), uintptr(unsafe.Pointer(&r.parameters)), 0)
	require.Zero(t, errno, "io_uring_setup")
	header, err := unix.Mmap(int(fd), 0, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	entries, err := unix.Mmap(int(fd), uring.SubmissionsOffset, pageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, unix.Munmap(header))
		require.NoError(t, unix.Munmap(entries))
		closeFile(t, int(fd))
	})
	r.fd, r.header, r.entries = fd, header, uring.CastEntries(entries)[:entryCount]
	return r
}

// getWord returns the word at index after the offset in parameters[field].
func (r *ring) getWord(field int, index uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.header[r.parameters[field]+4*index]))
}

// run submits the entries, in batches of the ring's size, and returns their results in the order of completion.
func (r *ring) run(entries ...uring.Entry) (results []int) {
	const submissionHead, submissionTail, indexArray, completionHead, completionTail, completions = 10, 11, 16, 20, 21, 25
	const getEventsAndWake = 3
	tail, head := r.getWord(submissionTail, 0), r.getWord(completionHead, 0)
	getQueuedCount := func() uint32 { return tail.Load() - r.getWord(submissionHead, 0).Load() }
	for remaining := entries; len(results) < len(entries); {
		count := min(len(remaining), len(r.entries)-int(getQueuedCount()))
		for offset, entry := range remaining[:count] {
			index := (tail.Load() + uint32(offset)) % uint32(len(r.entries))
			r.entries[index] = entry
			r.getWord(indexArray, index).Store(index)
		}
		remaining = remaining[count:]
		tail.Add(uint32(count)) // at once, or a polling thread would break a link
		if count > 0 && r.afterSubmission != nil {
			_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(count), 0, 0, 0, 0)
			require.Zero(r.t, errno, "io_uring_enter")
			r.afterSubmission()
		}
		_, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, uintptr(getQueuedCount()), uintptr(1-min(len(remaining), 1)), getEventsAndWake, 0, 0)
		require.Contains(r.t, []unix.Errno{0, unix.EINTR}, errno, "io_uring_enter")
		for ; head.Load() != r.getWord(completionTail, 0).Load(); head.Add(1) {
			results = append(results, int(int32(r.getWord(completions, 4*(head.Load()%r.parameters[1])+2).Load())))
		}
	}
	return results
}

// makeBuffer returns size random bytes outside the Go heap, which start inside a page.
func makeBuffer(t *testing.T, size int) []byte {
	mapping, err := unix.Mmap(-1, 0, size+100, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	var seed [32]byte
	binary.NativeEndian.PutUint64(seed[:], rand.Uint64())
	require.NoError(t, getError(rand.NewChaCha8(seed).Read(mapping)))
	return mapping[100:]
}

func getAddress(buffer []byte) uint64 { return uint64(uintptr(unsafe.Pointer(&buffer[0]))) }

func makeEntry(opcode, flags uint8, fd int, buffer []byte, offset uint64) uring.Entry {
	return uring.Entry{Opcode: opcode, Flags: flags, FD: int32(fd), Offset: offset, Address: getAddress(buffer), Length: uint32(len(buffer))}
}

// runAIO makes one request of Linux AIO, and returns its count or negated errno.
func runAIO(t *testing.T, opcode uint64, fd int, buffer []byte, offset, flags uint64) int {
	var context uintptr
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&context)), 0)
	require.Zero(t, errno, "io_setup")
	block := makeBuffer(t, 64)
	require.NoError(t, getError(binary.Encode(block, binary.NativeEndian, [8]uint64{1: flags << 32, opcode | uint64(fd)<<32, getAddress(buffer), uint64(len(buffer)), offset})))
	pointer := getAddress(block)
	_, _, errno = unix.Syscall(unix.SYS_IO_SUBMIT, context, 1, uintptr(unsafe.Pointer(&pointer)))
	require.Zero(t, errno, "io_submit")
	var event [4]int64
	for errno = unix.EINTR; errno == unix.EINTR; {
		_, _, errno = unix.Syscall6(unix.SYS_IO_GETEVENTS, context, 1, 1, uintptr(unsafe.Pointer(&event)), 0, 0)
	}
	require.Zero(t, errno, "io_getevents")
	_, _, errno = unix.Syscall(unix.SYS_IO_DESTROY, context, 0, 0)
	require.Zero(t, errno, "io_destroy")
	return int(event[2])
}

// mayRefuse reports whether result is the refusal that only nelfs may give, after which a program falls back.
func mayRefuse(p pair, result int) bool { return p.Cluster != nil && result == refused }

func checkRingWritesAtPosition(t *testing.T, p pair) {
	for _, flags := range []uint8{0, entryAsync} {
		a, b := openForRing(t, p, "")
		r, data := newRing(t, 8, 0), makeBuffer(t, 9)
		require.Equal(t, []int{3}, r.run(makeEntry(ringWrite, flags, a, data[6:], 0)), "an entry with an explicit offset stays in the queue")
		for offset := 0; offset < len(data); offset += 3 {
			result := r.run(makeEntry(ringWrite, flags, a, data[offset:offset+3], filePosition))[0]
			if mayRefuse(p, result) {
				write(t, a, string(data[offset:offset+3]))
			} else {
				require.Equal(t, 3, result)
			}
		}
		requireContent(t, b, string(data))
		require.Equal(t, []int{2}, r.run(makeEntry(ringWrite, flags, a, data[:2], 9)), "an explicit offset that equals the position")
	}
}

// checkRingPositionBesideExplicitOffset submits two requests that the kernel forwards alike.
func checkRingPositionBesideExplicitOffset(t *testing.T, p pair) {
	for _, opcode := range []uint8{ringWrite, ringRead} {
		for _, flags := range []uint8{0, entryAsync, entryLink} {
			a, _ := openForRing(t, p, "123456")
			buffer := makeBuffer(t, 3)
			results := newRing(t, 8, 0).run(makeEntry(opcode, flags, a, buffer, filePosition), makeEntry(opcode, flags&^entryLink, a, buffer, 0))
			if position := seek(t, a, 0, io.SeekCurrent); position != 3 {
				require.True(t, mayRefuse(p, results[0]) && results[1] < 0, "opcode %d, flags %#x: results %v left position %d", opcode, flags, results, position)
			}
		}
	}
}

// checkRingVectorAppends appends records of more buffers than one FUSE request takes.
func checkRingVectorAppends(t *testing.T, p pair) {
	const writerCount, recordCount, bufferCount, bufferSize = 2, 20, 1000, 3
	_, b := openForRing(t, p, "")
	runWorkers(t, p, writerCount, func(index int, directory string) error {
		fd, r := open(t, directory+"/file", unix.O_WRONLY|unix.O_APPEND), newRing(t, 8, 0)
		record, vector := makeBuffer(t, bufferCount*bufferSize), makeBuffer(t, 16*bufferCount)
		copy(record, bytes.Repeat([]byte{byte('a' + index)}, len(record)))
		for offset := 0; offset < len(vector); offset += 16 {
			binary.NativeEndian.PutUint64(vector[offset:], getAddress(record))
			binary.NativeEndian.PutUint64(vector[offset+8:], bufferSize)
		}
		for range recordCount {
			if count := r.run(makeEntry(ringWriteVector, 0, fd, vector[:bufferCount], 0))[0]; count != len(record) {
				return fmt.Errorf("an append of %d bytes gave %d", len(record), count)
			}
		}
		return nil
	})
	requireWholeRecords(t, b, writerCount*recordCount, bufferCount*bufferSize)
}

// requireWholeRecords checks that a file has recordCount runs of size equal bytes.
func requireWholeRecords(t *testing.T, fd, recordCount, size int) {
	content := make([]byte, 2*recordCount*size)
	count, err := unix.Pread(fd, content, 0)
	require.NoError(t, err)
	require.Equal(t, recordCount*size, count)
	for offset := 0; offset < count; offset += size {
		require.Equal(t, size, bytes.Count(content[offset:][:size], content[offset:][:1]), "the record at offset %d", offset)
	}
}

func checkRingReadsAtPosition(t *testing.T, p pair) {
	for _, flags := range []uint8{0, entryAsync} {
		a, _ := openForRing(t, p, "12345678")
		r, buffer := newRing(t, 8, 0), makeBuffer(t, 3)
		for _, expected := range []string{"123", "456", "78", ""} {
			count := r.run(makeEntry(ringRead, flags, a, buffer, filePosition))[0]
			if mayRefuse(p, count) {
				count, _ = unix.Read(a, buffer)
			}
			require.Equal(t, len(expected), count)
			require.Equal(t, expected, string(buffer[:count]))
		}
	}
}

// checkRingReusedEntry overwrites the only queue entry while its request waits for a worker.
func checkRingReusedEntry(t *testing.T, p pair) {
	a, _ := openForRing(t, p, "")
	r, data := newRing(t, 1, 0), makeBuffer(t, 3)
	for index := range 50 {
		results := r.run(makeEntry(ringWrite, entryAsync, a, data, filePosition), uring.Entry{})
		if mayRefuse(p, results[0]+results[1]) {
			write(t, a, string(data))
		}
		require.EqualValues(t, 3*(index+1), seek(t, a, 0, io.SeekCurrent))
	}
}

// checkRingAppendsWithReusedEntry loses RWF_APPEND with the queue entry, while the other mount appends.
func checkRingAppendsWithReusedEntry(t *testing.T, p pair) {
	const recordCount, size = 200, 100
	a, b := openForRing(t, p, strings.Repeat("0", size))
	var appendedCount int
	runWorkers(t, p, 2, func(index int, _ string) error {
		r, record := newRing(t, 1, 0), makeBuffer(t, size)
		copy(record, bytes.Repeat([]byte{byte('a' + index)}, size))
		entry := makeEntry(ringWrite, entryAsync, a, record, 0)
		entry.TransferFlags = unix.RWF_APPEND
		for range recordCount {
			if index == 1 {
				if _, err := unix.Pwritev2(b, [][]byte{record}, 0, unix.RWF_APPEND); err != nil {
					return err
				}
			} else if results := r.run(entry, uring.Entry{}); results[0]+results[1] == size {
				appendedCount++
			} else if !mayRefuse(p, results[0]+results[1]) {
				return fmt.Errorf("an append of %d bytes and a no-op gave %v", size, results)
			}
		}
		return nil
	})
	t.Logf("%d of %d appends succeeded", appendedCount, recordCount)
	requireWholeRecords(t, b, 1+recordCount+appendedCount, size)
}

// checkRingOffsetsWithReusedEntry requires that no write of a file's only writer is refused, even beside stat calls.
func checkRingOffsetsWithReusedEntry(t *testing.T, p pair) {
	for size, roundCount := range map[int]int{100: 50, mebibyte + 1: 2} {
		a, b := openForRing(t, p, "")
		var isDone atomic.Bool
		var group errgroup.Group
		group.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				err = cmp.Or(unix.Fstat(a, new(unix.Stat_t)), unix.Stat(p.A+"/file", new(unix.Stat_t)))
			}
			return err
		})
		t.Cleanup(func() { isDone.Store(true) })
		r, data := newRing(t, 1, 0), makeBuffer(t, 9*size)
		clear(data[:size]) // offset 0 is the file position, which some kernels make ambiguous
		writeBlocks := func(indexes ...int) {
			var entries []uring.Entry
			for _, index := range indexes {
				entries = append(entries, makeEntry(ringWrite, entryAsync, a, data[index*size:][:size], uint64(index*size)))
			}
			require.Equal(t, slices.Repeat([]int{size}, len(indexes)), r.run(entries...), "blocks %v", indexes)
		}
		for range roundCount {
			require.NoError(t, unix.Ftruncate(a, int64(size)))
			writeBlocks(1, 2, 2, 5, 3, 4, 1)
			require.NoError(t, unix.Fallocate(a, 0, 0, int64(8*size)))
			writeBlocks(6, 7, 8)
		}
		isDone.Store(true)
		require.NoError(t, group.Wait())
		requireContent(t, b, string(data))
	}
}

// runWithReplacedEntry holds entry back until replacement has overwritten it in the queue. Two further results are 1.
func runWithReplacedEntry(t *testing.T, entry, replacement uring.Entry) []int {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer closeFile(t, pipe[0])
	defer closeFile(t, pipe[1])
	token := makeBuffer(t, 1)
	return newRing(t, 2, 0).run(makeEntry(ringRead, entryLink, pipe[0], token, filePosition), entry, makeEntry(ringWrite, 0, pipe[1], token, filePosition), replacement)
}

// requireOverwriteOrRefusal replaces entry, a write of "xxx" at offset 3 of a file with "000111222". replacement must fail with EBADF.
func requireOverwriteOrRefusal(t *testing.T, reader int, entry, replacement uring.Entry) {
	results := runWithReplacedEntry(t, entry, replacement)
	result, content := 3, "000xxx222"
	if slices.Contains(results, refused) { // also the result of RWF_NOAPPEND before Linux 6.9
		result, content = refused, "000111222"
	}
	require.ElementsMatch(t, []int{1, result, 1, -int(unix.EBADF)}, results)
	requireContent(t, reader, content)
}

func checkRingEntryReusedByEqualAppend(t *testing.T, p pair) {
	a, b := openForRing(t, p, "000111222")
	data := makeBuffer(t, 3)
	copy(data, "xxx")
	replacement := makeEntry(ringWrite, 0, open(t, p.A+"/file", unix.O_RDONLY), data, 0)
	replacement.TransferFlags = unix.RWF_APPEND
	requireOverwriteOrRefusal(t, b, makeEntry(ringWrite, 0, a, data, 3), replacement)
}

func checkRingNoAppendWithReusedEntry(t *testing.T, p pair) {
	a, b := openForRing(t, p, "000")
	require.NoError(t, getError(unix.FcntlInt(uintptr(a), unix.F_SETFL, unix.O_APPEND)))
	require.NoError(t, getError(unix.Pwrite(b, []byte("111222"), 3)))
	entry := makeEntry(ringWrite, 0, a, append(makeBuffer(t, 3)[:0], "xxx"...), 3)
	entry.TransferFlags = unix.RWF_NOAPPEND
	requireOverwriteOrRefusal(t, b, entry, uring.Entry{Opcode: ringRead, FD: -1})
}

var transferSizes = []int{6, 5000, mebibyte - 100, mebibyte, 3*mebibyte + 1}

func checkRingExplicitOffsets(t *testing.T, p pair) {
	for _, r := range []*ring{newRing(t, 2, 0), newRing(t, 8, setupPolling)} {
		for _, size := range transferSizes {
			a, b := openForRing(t, p, "")
			data, buffer := makeBuffer(t, 2*size), makeBuffer(t, 2*size)
			for _, offset := range []int{0, size} {
				require.Equal(t, []int{size, size}, r.run(makeEntry(ringWrite, entryLink, a, data[offset:][:size], uint64(offset)),
					makeEntry(ringRead, 0, a, buffer[offset:][:size], uint64(offset))))
			}
			require.True(t, bytes.Equal(data, buffer), "size %d", size)
			requireContent(t, b, string(data))
		}
	}
}

func checkRingReadsBeyondEnd(t *testing.T, p pair) {
	for _, r := range []*ring{newRing(t, 2, 0), newRing(t, 8, setupPolling)} {
		for _, size := range transferSizes {
			data := makeBuffer(t, size)
			a, _ := openForRing(t, p, string(data))
			for _, flags := range []uint8{0, entryAsync} {
				first, second, vector := makeBuffer(t, 3*size), makeBuffer(t, 3*size), makeBuffer(t, 16)
				binary.NativeEndian.PutUint64(vector, getAddress(second))
				binary.NativeEndian.PutUint64(vector[8:], uint64(len(second)))
				require.Equal(t, []int{size, size}, r.run(makeEntry(ringRead, flags, a, first, 0), makeEntry(ringReadVector, flags, a, vector[:1], 0)), "flags %#x", flags)
				require.True(t, bytes.HasPrefix(first, data) && bytes.HasPrefix(second, data), "size %d, flags %#x", size, flags)
			}
		}
	}
}

func checkRingTruncate(t *testing.T, p pair) {
	a, b := openForRing(t, p, "123456")
	result := newRing(t, 8, 0).run(uring.Entry{Opcode: ringTruncate, FD: int32(a), Offset: 2})[0]
	expected := map[int]string{0: "12", -int(unix.EINVAL): "123456"} // Linux 6.9 added the opcode
	require.Contains(t, expected, result)
	requireContent(t, b, expected[result])
}

func checkAIOExplicitOffsets(t *testing.T, p pair) {
	for _, size := range transferSizes {
		a, b := openForRing(t, p, "12")
		data, buffer := makeBuffer(t, size), makeBuffer(t, 3*size)
		require.Equal(t, size, runAIO(t, aioWrite, a, data, 1, 0))
		requireContent(t, b, "1"+string(data))
		require.Equal(t, size, runAIO(t, aioRead, a, buffer, 1, 0))
		require.True(t, bytes.HasPrefix(buffer, data), "size %d", size)
	}
}

// checkAsynchronousAppends appends through both mounts and both interfaces at once, with RWF_APPEND.
func checkAsynchronousAppends(t *testing.T, p pair) {
	const writerCount, recordCount = 4, 6
	for _, size := range []int{100, 2 * mebibyte} {
		_, b := openForRing(t, p, "")
		runWorkers(t, p, writerCount, func(index int, directory string) error {
			fd, r, record := open(t, directory+"/file", unix.O_WRONLY), newRing(t, 8, 0), makeBuffer(t, size)
			copy(record, bytes.Repeat([]byte{byte('a' + index)}, size))
			entry := makeEntry(ringWrite, 0, fd, record, 0)
			entry.TransferFlags = unix.RWF_APPEND
			for range recordCount {
				var count int
				if index < writerCount/2 {
					count = r.run(entry)[0]
				} else {
					count = runAIO(t, aioWrite, fd, record, 0, unix.RWF_APPEND)
				}
				if count != size {
					return unix.Errno(-count)
				}
			}
			return nil
		})
		requireWholeRecords(t, b, writerCount*recordCount, size)
	}
}

// checkFailedAsynchronousWriteChangesNothing detects a truncation by its mtime. It would cut off a concurrent append.
func checkFailedAsynchronousWriteChangesNothing(t *testing.T, p pair) {
	a, b := openForRing(t, p, "123")
	unreadable, err := unix.Mmap(-1, 0, pageSize, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	before := fstat(t, b).Mtim
	dirpair.WaitForClockTick()
	require.Equal(t, -int(unix.EFAULT), runAIO(t, aioWrite, a, unreadable, 3, 0))
	require.Equal(t, []int{-int(unix.EFAULT)}, newRing(t, 8, 0).run(makeEntry(ringWrite, 0, a, unreadable, 3)))
	if p.Cluster != nil { // a local disk sets the mtime before it copies
		require.Equal(t, before, fstat(t, b).Mtim)
	}
	requireContent(t, b, "123")
	require.NoError(t, unix.Munmap(unreadable))
}
