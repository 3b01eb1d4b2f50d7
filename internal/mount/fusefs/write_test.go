package fusefs

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

func TestSplitAppendsLandContiguously(t *testing.T) {
	first, second := startMounts(t)
	const roundCount = 8
	for name, shape := range map[string]struct{ partCount, partSize int }{"buffer": {1, 2_500_001}, "vector": {1000, 3}} {
		size := shape.partCount * shape.partSize
		var group sync.WaitGroup
		for index, mount := range []string{first, second, first, second} {
			descriptor := openFile(t, mount+"/"+name, unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND)
			parts := make([][]byte, shape.partCount)
			for part := range parts {
				parts[part] = bytes.Repeat([]byte{'a' + byte(index)}, shape.partSize)
			}
			group.Go(func() {
				for range roundCount {
					count, err := unix.Writev(descriptor, parts)
					assert.NoError(t, err)
					assert.Equal(t, size, count)
				}
			})
		}
		group.Wait()
		content := readFile(t, first+"/"+name)
		require.Equal(t, 4*roundCount*size, len(content))
		for ; content != ""; content = content[size:] {
			require.Equal(t, size, strings.Count(content[:size], content[:1]), "%s: an append was interleaved", name)
		}
	}
}

func TestSplitAppendFromChangingBuffer(t *testing.T) {
	const size, roundCount = 4 << 20, 4
	first, second := startMounts(t)
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(buffer)) }()
	var updater sync.WaitGroup
	var isStopped atomic.Bool
	defer updater.Wait()
	defer isStopped.Store(true)
	updater.Go(func() {
		for counter := uint64(0); !isStopped.Load(); counter++ {
			binary.NativeEndian.PutUint64(buffer, counter)
		}
	})
	descriptor := openFile(t, first+"/file", unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND)
	for range roundCount {
		count, err := unix.Write(descriptor, buffer)
		require.NoError(t, err)
		require.Equal(t, size, count)
	}
	require.EqualValues(t, roundCount*size, statFile(t, second+"/file").Size)
}

// The mount reads the buffer's readable part, which then grows before the kernel's later fragments.
func TestSplitWriteFromGrowingBuffer(t *testing.T) {
	const size = 4 << 20
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Identity: "client"})
	source, err := unix.MemfdCreate("source", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(source)
	buffer := mapFile(t, source, size, unix.PROT_READ)
	for _, readableSize := range []int64{3 << 19, 2 << 20} { // within a fragment, and at its end
		name := fmt.Sprint("/file", readableSize)
		descriptor := openFile(t, cluster.GetMountPath(0, 0)+name, unix.O_CREAT|unix.O_WRONLY)
		require.NoError(t, unix.Ftruncate(source, readableSize))
		var extender sync.WaitGroup
		extender.Go(func() {
			for start, status := time.Now(), (unix.Stat_t{}); status.Size == 0 && time.Since(start) < waitTimeout; {
				assert.NoError(t, unix.Stat(cluster.GetExportPath(0)+name, &status))
			}
			assert.NoError(t, unix.Ftruncate(source, size))
		})
		count, err := unix.Write(descriptor, buffer)
		extender.Wait()
		require.NoError(t, err)
		require.EqualValues(t, count, statFile(t, cluster.GetExportPath(0)+name).Size)
	}
}

// The delays only make a defect show: the count must equal the size with any timing.
func TestSplitWriteFromGrowingBufferAcrossSlowFault(t *testing.T) {
	t.Parallel()
	const size, readableSize = 4 << 20, 2 << 20
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Identity: "client"})
	descriptor := openFile(t, cluster.GetMountPath(0, 0)+"/file", unix.O_CREAT|unix.O_WRONLY)
	buffer, err := unix.Mmap(-1, 0, size, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	defer func() { assert.NoError(t, unix.Munmap(buffer)) }()
	faults := blockPageFaults(t, buffer[readableSize:])
	require.NoError(t, unix.Mprotect(buffer[readableSize:], unix.PROT_NONE))
	cluster.PauseNode("server0")
	var writer sync.WaitGroup
	var count int
	writer.Go(func() { count, err = unix.Write(descriptor, buffer) })
	time.Sleep(time.Second)
	assert.NoError(t, unix.Mprotect(buffer[readableSize:], unix.PROT_READ))
	time.AfterFunc(4*time.Second, func() { faults.Close() }) // after closeIdleThreads has visited the thread
	cluster.ResumeNode("server0")
	writer.Wait()
	require.NoError(t, err)
	require.EqualValues(t, count, statFile(t, cluster.GetMountPath(0, 0)+"/file").Size)
}

func TestSplitWriteStopsAtUnreadablePage(t *testing.T) {
	first, second := startMounts(t)
	const readableSize = 3 << 20
	buffer, err := unix.Mmap(-1, 0, 4<<20, unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	require.NoError(t, err)
	require.NoError(t, unix.Mprotect(buffer[readableSize:], unix.PROT_NONE))
	descriptor := openFile(t, first+"/file", unix.O_CREAT|unix.O_WRONLY|unix.O_APPEND)
	for round := range 2 {
		count, err := unix.Write(descriptor, buffer)
		require.NoError(t, err)
		require.Equal(t, readableSize, count)
		require.EqualValues(t, (round+1)*readableSize, statFile(t, second+"/file").Size)
	}
	require.NoError(t, unix.Munmap(buffer))
}

func TestSplitWriteObeysFileSizeLimit(t *testing.T) {
	first, second := startMounts(t)
	output, err := exec.Command("prlimit", "--fsize=3000000", "dd", "if=/dev/zero", "of="+first+"/file", "bs=8M", "count=1").CombinedOutput()
	require.Error(t, err, "%s", output)
	require.EqualValues(t, 3000000, statFile(t, second+"/file").Size)
}

func TestAppendFlagsOfOneCall(t *testing.T) {
	first, second := startMounts(t)
	plain, appending := openFile(t, first+"/file", unix.O_CREAT|unix.O_WRONLY), openFile(t, first+"/file", unix.O_WRONLY|unix.O_APPEND)
	writeFile(t, second+"/file", "remote")
	_, err := unix.Pwritev2(plain, [][]byte{[]byte("+end")}, 0, unix.RWF_APPEND)
	require.NoError(t, err)
	_, err = unix.Pwritev2(appending, [][]byte{[]byte("R")}, 0, unix.RWF_NOAPPEND)
	require.NoError(t, err)
	require.Equal(t, "Remote+end", readFile(t, second+"/file"))
}

func TestHandleFailsAfterWriteWithUnknownOutcome(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	descriptor, err := unix.Open(cluster.GetMountPath(0, 0)+"/file", unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
	require.NoError(t, err)
	cluster.PauseNode("server0")
	_, err = unix.Write(descriptor, make([]byte, 1<<20))
	require.ErrorIs(t, err, unix.ETIMEDOUT)
	cluster.ResumeNode("server0")
	waitUntil(t, "the server answers", func() bool { return unix.Fstat(descriptor, new(unix.Stat_t)) == nil })
	_, err = unix.Write(descriptor, []byte("later"))
	require.ErrorIs(t, err, unix.EIO)
	require.ErrorIs(t, unix.Fsync(descriptor), unix.EIO)
	require.ErrorIs(t, unix.Close(descriptor), unix.EIO)
}

// A killed thread sends no further request of its write, so the first must give the kernel the whole size.
func TestKilledSplitWriteIsWholeInCachedSize(t *testing.T) {
	const size = 8 << 20
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Identity: "client"})
	path := cluster.GetMountPath(0, 0) + "/file"
	reader := openFile(t, path, unix.O_RDONLY|unix.O_CREAT)
	command := exec.Command("dd", fmt.Sprint("bs=", size), "iflag=fullblock", "conv=notrunc", "of="+path)
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = input.Write(make([]byte, size-1)) // it has opened the file once it reads
	require.NoError(t, err)
	cluster.PauseNode("server0")
	_, err = input.Write([]byte{0})
	assert.NoError(t, err)
	assert.Eventually(t, func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", command.Process.Pid))
		return bytes.HasPrefix(call, fmt.Append(nil, unix.SYS_WRITE, " "))
	}, waitTimeout, waitInterval)
	assert.NoError(t, command.Process.Kill())
	cluster.ResumeNode("server0")
	require.ErrorContains(t, command.Wait(), "killed")
	// The write is absent if the mount had not received its request yet.
	require.EqualValues(t, statFile(t, cluster.GetExportPath(0)+"/file").Size, readCachedSize(t, reader))
}
