package conformance

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/test/dirpair"
)

// TestRingFilePosition accepts a refusal only where a check says so: each request's entry is intact, and names a descriptor.
func TestRingFilePosition(t *testing.T) {
	dirpair.Run(t, checkRingTransfersAdvancePosition, checkLinkedRingTransfersAdvancePosition, checkRingAppendsAdvancePosition, checkRingAppendBesideCompletedAppend,
		checkRingPositionFollowsSeek, checkRingPositionsOfTwoOpens, checkRingReadOutlastsEntry, checkEmptyRingWriteLosesNothing,
		checkCopyAfterRingWriteOverwritesNothing, checkCopyAfterRingReadRepeatsNothing, checkRingWriteLeavesReusedDescriptor, checkRingWriteWithUnreadablePage,
		checkReusedEntryLendsNoFlag)
}

// TestRingDifferences asserts the results that differ from a local disk's.
func TestRingDifferences(t *testing.T) {
	dirpair.Run(t, checkRegisteredFileAtPositionIsRefused, checkSeekBackAfterRingWriteFails)
}

// checkRegisteredFileAtPositionIsRefused gives the mount no descriptor through which to correct the position.
func checkRegisteredFileAtPositionIsRefused(t *testing.T, p pair) {
	const registerFiles, entryFixedFile = 2, 1 << 0
	a, b := openBoth(t, p, "")
	r, descriptor, data := newRing(t, 8, 0), int32(a), makeBuffer(t, 3)
	_, _, errno := unix.Syscall6(unix.SYS_IO_URING_REGISTER, r.fd, registerFiles, uintptr(unsafe.Pointer(&descriptor)), 1, 0, 0)
	require.Zero(t, errno, "io_uring_register")
	features, err := kernel.Probe()
	require.NoError(t, err)
	result, content := 3, string(data)
	if p.Cluster != nil && !features.AdvancesRingPosition {
		result, content = refused, ""
	}
	require.Equal(t, []int{result}, r.run(makeEntry(ringWrite, entryFixedFile, 0, data, filePosition)))
	requireContent(t, b, content)
}

// checkReusedEntryLendsNoFlag replaces the entry of a pending write by an append of the same data, after another
// client has extended the file. The write's offset is then one that the kernel may have chosen for that append.
func checkReusedEntryLendsNoFlag(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	write(t, a, "000")
	require.NoError(t, getError(unix.Pwrite(b, []byte("111222"), 3)))
	data := makeBuffer(t, 3)
	copy(data, "xxx")
	replacement := makeEntry(ringWrite, 0, open(t, p.A+"/file", unix.O_RDONLY), data, 0)
	replacement.TransferFlags = unix.RWF_APPEND
	require.ElementsMatch(t, []int{1, 3, 1, -int(unix.EBADF)}, runWithReplacedEntry(t, makeEntry(ringWrite, 0, a, data, 3), replacement))
	requireContent(t, b, "000xxx222")
}

// makeVectorEntry returns an entry at the file position with one buffer, as libuv submits it.
func makeVectorEntry(t *testing.T, opcode, flags uint8, fd int, buffer []byte) uring.Entry {
	vector := makeBuffer(t, 16)
	binary.NativeEndian.PutUint64(vector, getAddress(buffer))
	binary.NativeEndian.PutUint64(vector[8:], uint64(len(buffer)))
	return makeEntry(opcode, flags, fd, vector[:1], filePosition)
}

func requirePosition(t *testing.T, fd, expected int) {
	t.Helper()
	require.EqualValues(t, expected, seek(t, fd, 0, io.SeekCurrent))
}

func checkRingTransfersAdvancePosition(t *testing.T, p pair) {
	for _, setupFlags := range []uint32{0, setupPolling} {
		for _, flags := range []uint8{0, entryAsync} {
			for _, size := range []int{6, 2*mebibyte + 1} {
				a, b := openBoth(t, p, "")
				r, data, buffer := newRing(t, 8, setupFlags), makeBuffer(t, 5*size/2), makeBuffer(t, 3*size)
				for part := range slices.Chunk(data, size) {
					require.Equal(t, []int{len(part)}, r.run(makeVectorEntry(t, ringWriteVector, flags, a, part)))
				}
				requirePosition(t, a, len(data))
				requireContent(t, b, string(data))
				a = open(t, p.A+"/file", unix.O_RDONLY)
				for index, count := range []int{size, size, size / 2, 0} {
					require.Equal(t, []int{count}, r.run(makeVectorEntry(t, ringReadVector, flags, a, buffer[index%3*size:][:size])), "read %d of %d bytes", index, size)
				}
				requirePosition(t, a, len(data))
				require.True(t, bytes.HasPrefix(buffer, data), "size %d, flags %#x", size, flags)
			}
		}
	}
}

// checkLinkedRingTransfersAdvancePosition starts each request before the mount can correct the position.
func checkLinkedRingTransfersAdvancePosition(t *testing.T, p pair) {
	const entryCount = 16
	for _, size := range []int{3, mebibyte + 1} {
		a, b := openBoth(t, p, "")
		data, buffer := makeBuffer(t, entryCount*size), makeBuffer(t, entryCount*size)
		transferAll := func(opcode uint8, memory []byte) {
			var entries []uring.Entry
			for part := range slices.Chunk(memory, size) {
				entries = append(entries, makeEntry(opcode, entryLink, a, part, filePosition))
			}
			require.Equal(t, slices.Repeat([]int{size}, entryCount), newRing(t, entryCount, 0).run(entries...))
			requirePosition(t, a, len(memory))
		}
		transferAll(ringWrite, data)
		requireContent(t, b, string(data))
		a = open(t, p.A+"/file", unix.O_RDONLY)
		transferAll(ringRead, buffer)
		require.True(t, bytes.Equal(data, buffer), "size %d", size)
	}
}

func checkRingAppendsAdvancePosition(t *testing.T, p pair) {
	for _, size := range []int{3, 2 * mebibyte} {
		_, b := openBoth(t, p, "12")
		a, r, data := open(t, p.A+"/file", unix.O_WRONLY|unix.O_APPEND), newRing(t, 8, 0), makeBuffer(t, 3*size)
		for offset := 0; offset < len(data); offset += size {
			require.Equal(t, []int{size}, r.run(makeVectorEntry(t, ringWriteVector, 0, a, data[offset:][:size])))
			requirePosition(t, a, 2+offset+size)
		}
		requireContent(t, b, "12"+string(data))
	}
}

// checkRingAppendBesideCompletedAppend may be refused, since the kernel forwards both appends alike.
func checkRingAppendBesideCompletedAppend(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	r, data := newRing(t, 8, 0), makeBuffer(t, 8)
	runAppend := func(record []byte, offset uint64) int {
		entry := makeEntry(ringWrite, 0, a, record, offset)
		entry.TransferFlags = unix.RWF_APPEND
		return r.run(entry)[0]
	}
	require.Equal(t, 4, runAppend(data[:4], 0))
	if result := runAppend(data[4:], filePosition); mayRefuse(p, result) {
		requireContent(t, b, string(data[:4]))
	} else {
		require.Equal(t, 4, result)
		requirePosition(t, a, len(data))
	}
}

// checkRingPositionFollowsSeek returns to the offset that the kernel stores by mistake.
func checkRingPositionFollowsSeek(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", strings.Repeat("abc-", 50), 0o644)
	a, r, buffer := open(t, p.A+"/file", unix.O_RDONLY), newRing(t, 8, 0), makeBuffer(t, 3)
	for range 50 {
		require.Equal(t, []int{3}, r.run(makeEntry(ringRead, 0, a, buffer, filePosition)))
		seek(t, a, -3, io.SeekCurrent)
		require.Equal(t, []int{3}, r.run(makeEntry(ringRead, 0, a, buffer, filePosition)))
		require.Equal(t, "abc", string(buffer))
		require.NoError(t, getError(unix.Read(a, buffer[:1])))
		require.Equal(t, "-", string(buffer[:1]))
	}
}

// checkSeekBackAfterRingWriteFails leaves the position as an empty splice can, without any request.
func checkSeekBackAfterRingWriteFails(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	r, data := newRing(t, 8, 0), makeBuffer(t, 3)
	require.Equal(t, []int{3}, r.run(makeEntry(ringWrite, 0, a, data, filePosition)))
	seek(t, a, 0, io.SeekStart)
	var expected error
	if p.Cluster != nil && !dirpair.ProbeKernel(t).AdvancesRingPosition {
		expected = unix.EIO
		require.Equal(t, []int{-int(unix.EIO)}, r.run(makeEntry(ringWrite, 0, a, makeBuffer(t, 3), filePosition)))
	}
	require.Equal(t, expected, getError(unix.Write(a, data)))
	require.NoError(t, getError(unix.Pwrite(a, data, 0)))
	requireContent(t, b, string(data))
}

func checkRingPositionsOfTwoOpens(t *testing.T, p pair) {
	first, _ := openBoth(t, p, "123456")
	second, r, buffer := open(t, p.A+"/file", unix.O_RDONLY), newRing(t, 8, 0), makeBuffer(t, 2)
	for _, expected := range []string{"12", "34", "56"} {
		for _, fd := range []int{second, first} {
			require.Equal(t, []int{2}, r.run(makeEntry(ringRead, 0, fd, buffer, filePosition)))
			require.Equal(t, expected, string(buffer))
		}
	}
}

// checkRingReadOutlastsEntry overwrites the only queue entry after the read's first attempt.
func checkRingReadOutlastsEntry(t *testing.T, p pair) {
	a, _ := openBoth(t, p, "123456")
	r, buffer := newRing(t, 1, 0), makeBuffer(t, 2)
	for _, expected := range []string{"12", "34", "56"} {
		require.ElementsMatch(t, []int{2, 0}, r.run(makeEntry(ringRead, 0, a, buffer, filePosition), uring.Entry{}))
		require.Equal(t, expected, string(buffer))
	}
}

// checkEmptyRingWriteLosesNothing races a request that the mount does not see with the correction of the position.
func checkEmptyRingWriteLosesNothing(t *testing.T, p pair) {
	a, b := openBoth(t, p, "")
	r, expected := newRing(t, 8, 0), ""
	for range 200 {
		data := makeBuffer(t, 3)
		entry := makeEntry(ringWrite, 0, a, data, filePosition)
		result := r.run(entry)[0]
		if p.Cluster != nil && result == -int(unix.EIO) {
			t.Logf("the position was lost at offset %d", len(expected))
			seek(t, a, 0, io.SeekEnd)
			continue
		}
		require.Equal(t, 3, result)
		entry.Length = 0
		require.Equal(t, []int{0}, r.run(entry))
		expected += string(data)
	}
	requireContent(t, b, expected)
}

// copyAtPositions calls sendfile, splice or copy_file_range, which take no f_pos_lock.
var copyAtPositions = []func(t *testing.T, target, source, size int) (int, error){
	func(_ *testing.T, target, source, size int) (int, error) {
		return unix.Sendfile(target, source, nil, size)
	},
	func(_ *testing.T, target, source, size int) (int, error) {
		return unix.CopyFileRange(source, nil, target, nil, size, 0)
	},
	func(t *testing.T, target, source, size int) (int, error) {
		var pipe [2]int
		require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
		defer closeFile(t, pipe[0])
		defer closeFile(t, pipe[1])
		count, err := unix.Splice(source, nil, pipe[1], nil, size, 0)
		if err == nil {
			count, err = unix.Splice(pipe[0], nil, target, nil, int(count), 0)
		}
		return int(count), err
	},
}

func checkCopyAfterRingWriteOverwritesNothing(t *testing.T, p pair) {
	writeFile(t, p.A+"/source", "body", 0o644)
	r, header := newRing(t, 8, 0), makeBuffer(t, 6)
	for index, copyData := range slices.Repeat(copyAtPositions, 10) {
		name := fmt.Sprint("/target", index)
		writeFile(t, p.A+name, "", 0o644)
		a, b, source := open(t, p.A+name, unix.O_RDWR), open(t, p.B+name, unix.O_RDONLY), open(t, p.A+"/source", unix.O_RDONLY)
		require.Equal(t, []int{6}, r.run(makeEntry(ringWrite, 0, a, header, filePosition)))
		expected := string(header) + "body"
		if _, err := copyData(t, a, source, 4); p.Cluster != nil && errors.Is(err, unix.EINVAL) {
			expected = string(header)
		} else {
			require.NoError(t, err)
		}
		requireContent(t, b, expected)
	}
}

func checkCopyAfterRingReadRepeatsNothing(t *testing.T, p pair) {
	r, header := newRing(t, 8, 0), makeBuffer(t, 6)
	for index, copyData := range slices.Repeat(copyAtPositions, 5) {
		sourcePath, targetPath := fmt.Sprint(p.A, "/source", index), fmt.Sprint(p.A, "/target", index)
		writeFile(t, sourcePath, "HEADERbody", 0o644)
		writeFile(t, targetPath, "", 0o644)
		source, target := open(t, sourcePath, unix.O_RDONLY), open(t, targetPath, unix.O_RDWR)
		require.Equal(t, []int{6}, r.run(makeEntry(ringRead, 0, source, header, filePosition)))
		expected := "body"
		if _, err := copyData(t, target, source, 4); p.Cluster != nil && errors.Is(err, unix.EINVAL) {
			expected = ""
		} else {
			require.NoError(t, err)
		}
		requireContent(t, target, expected)
	}
}

// checkRingWriteLeavesReusedDescriptor gives a pending write's descriptor number to another open of its file.
func checkRingWriteLeavesReusedDescriptor(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o644)
	r, data, other := newRing(t, 8, 0), makeBuffer(t, 6), open(t, p.A+"/file", unix.O_RDWR)
	for range 20 {
		descriptor := open(t, p.A+"/file", unix.O_RDWR)
		r.afterSubmission = func() { require.NoError(t, unix.Dup3(other, descriptor, unix.O_CLOEXEC)) }
		result := r.run(makeEntry(ringWrite, 0, descriptor, data, filePosition))[0]
		require.True(t, result == len(data) || mayRefuse(p, result), "result %d", result)
		requirePosition(t, other, 0)
	}
}

// checkRingWriteWithUnreadablePage is a short write, after which the kernel stores no position.
func checkRingWriteWithUnreadablePage(t *testing.T, p pair) {
	a, _ := openBoth(t, p, "")
	r, data := newRing(t, 8, 0), makeBuffer(t, mebibyte+3*pageSize)
	readableSize := mebibyte + 2*pageSize - int(getAddress(data))%pageSize
	require.NoError(t, unix.Mprotect(data[readableSize:][:pageSize], unix.PROT_NONE))
	require.InDelta(t, readableSize, r.run(makeEntry(ringWrite, 0, a, data, filePosition))[0], mebibyte)
	seek(t, a, 0, io.SeekStart) // a store that the mount has given up waiting for would make this position fail
	write(t, a, "x")
}
