package fusefs

import (
	"bytes"
	"crypto/rand"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLargeReadIsOneCallWithTheRightBytes(t *testing.T) {
	first, second := startMounts(t)
	content := make([]byte, 5<<20+123)
	_, _ = rand.Read(content) // never fails
	writeFile(t, second+"/file", string(content))
	descriptor, memory := openFile(t, first+"/file", unix.O_RDONLY), make([]byte, 9<<20)
	for _, size := range []int{256 << 10, 1<<20 - 1, 1 << 20, 1<<20 + 1, 3 << 20, 8 << 20} {
		for _, offset := range []int{0, 7, len(content) - 1<<20, len(content) - 1, len(content), 6 << 20} {
			for _, buffer := range [][]byte{memory[:size], memory[16:][:size]} {
				clear(buffer)
				before, expected := countReadCalls(t, first), content[min(offset, len(content)):min(offset+size, len(content))]
				count, err := unix.Preadv(descriptor, [][]byte{buffer[:100], buffer[100:]}, int64(offset))
				require.NoError(t, err)
				require.True(t, bytes.Equal(expected, buffer[:count]), "size %d, offset %d, count %d", size, offset, count)
				require.Equal(t, 1, countReadCalls(t, first)-before, "size %d, offset %d", size, offset)
			}
		}
	}
}

// A known issue: a write can land between those calls.
func TestReadOfManyBuffersIsSeveralCalls(t *testing.T) {
	first, second := startMounts(t)
	const bufferCount, bufferSize = 1000, 10
	writeFile(t, second+"/file", string(make([]byte, bufferCount*bufferSize)))
	descriptor, buffers := openFile(t, first+"/file", unix.O_RDONLY), make([][]byte, bufferCount)
	for index := range buffers {
		buffers[index] = make([]byte, bufferSize)
	}
	before := countReadCalls(t, first)
	count, err := unix.Preadv(descriptor, buffers, 0)
	require.NoError(t, err)
	require.Equal(t, bufferCount*bufferSize, count)
	require.Greater(t, countReadCalls(t, first)-before, 1)
}

func TestLargeReadSeesEachWriteWholeOrNotAtAll(t *testing.T) {
	first, second := startMounts(t)
	for _, size := range []int{1 << 20, 6 << 20} {
		writeFile(t, second+"/file", string(make([]byte, size)))
		reader, writer := openFile(t, first+"/file", unix.O_RDONLY), openFile(t, second+"/file", unix.O_WRONLY)
		var isDone atomic.Bool
		var group sync.WaitGroup
		group.Go(func() {
			defer isDone.Store(true)
			for value := range byte(100) { // In every state, the first byte equals the last or exceeds it by one.
				for _, offset := range []int{0, size - 1} {
					_, err := unix.Pwrite(writer, []byte{value}, int64(offset))
					assert.NoError(t, err)
				}
			}
		})
		for buffer := make([]byte, size); !isDone.Load() && !t.Failed(); {
			count, err := unix.Pread(reader, buffer, 0)
			assert.NoError(t, err)
			assert.Equal(t, size, count)
			assert.LessOrEqual(t, buffer[0]-buffer[size-1], byte(1), "first byte %d, last byte %d", buffer[0], buffer[size-1])
		}
		group.Wait()
	}
}

// blockPageFaults makes the first access to memory, which is unused, wait until the result is closed. That can be read then.
func blockPageFaults(t *testing.T, memory []byte) *os.File {
	const apiVersion, ioctlAPI, ioctlRegister, modeMissing = 0xaa, 0xc018aa3f, 0xc020aa00, 1 // include/uapi/linux/userfaultfd.h
	descriptor, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno == unix.ENOSYS || errno == unix.EPERM {
		t.Skipf("this needs userfaultfd(2): %v", errno)
	}
	require.Zero(t, errno)
	handshake, registration := [3]uint64{apiVersion}, [4]uint64{uint64(uintptr(unsafe.Pointer(&memory[0]))), uint64(len(memory)), modeMissing}
	_, _, errno = unix.Syscall(unix.SYS_IOCTL, descriptor, ioctlAPI, uintptr(unsafe.Pointer(&handshake)))
	require.Zero(t, errno)
	_, _, errno = unix.Syscall(unix.SYS_IOCTL, descriptor, ioctlRegister, uintptr(unsafe.Pointer(&registration)))
	require.Zero(t, errno)
	return os.NewFile(descriptor, "userfaultfd")
}

func TestLargeReadIsAtomicAcrossAPauseOfItsCaller(t *testing.T) {
	t.Parallel()
	first, second := startMounts(t)
	const size = 3 << 20
	writeFile(t, second+"/file", strings.Repeat("a", size))
	reader := openFile(t, first+"/file", unix.O_RDONLY)
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(buffer)) }()
	faults := blockPageFaults(t, buffer[1<<20:])
	var group sync.WaitGroup
	group.Go(func() {
		defer faults.Close()
		_, err := faults.Read(make([]byte, 32))
		assert.NoError(t, err)
		time.Sleep(3 * time.Second) // in which the mount forgets idle threads
		assert.NoError(t, os.WriteFile(second+"/file", bytes.Repeat([]byte("b"), size), 0o644))
	})
	count, err := unix.Read(reader, buffer)
	group.Wait()
	require.NoError(t, err)
	require.Equal(t, size, count)
	require.Equal(t, size, bytes.Count(buffer, []byte("a")))
}

func TestUnusedTailOfAReadAnswersNoLaterCall(t *testing.T) {
	first, second := startMounts(t)
	const size = 4 << 20
	writeFile(t, second+"/file", string(make([]byte, size)))
	reader := openFile(t, first+"/file", unix.O_RDONLY)
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(buffer)) }()
	require.NoError(t, unix.Mprotect(buffer[1<<20:], unix.PROT_NONE))
	writer := openFile(t, second+"/file", unix.O_WRONLY)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	count, err := unix.Read(reader, buffer)
	require.NoError(t, err)
	require.Equal(t, 1<<20, count)
	var group sync.WaitGroup
	group.Go(func() { _, err = unix.Pwrite(writer, []byte{1}, 1<<20) })
	group.Wait()
	require.NoError(t, err)
	_, err = unix.Read(reader, buffer)
	require.NoError(t, err)
	require.EqualValues(t, 1, buffer[0])
}
