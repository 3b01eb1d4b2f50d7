package fusefs

import (
	"bytes"
	"crypto/rand"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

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
