package diskfault

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const preallocatedSize = 8 << 20

func createPreallocatedFile(client *machine.Client, name string) machine.File {
	file := client.Open(name, 0)
	allocate := file.NewRequest(protocol.OpAllocate)
	allocate.Mode, allocate.Length = unix.FALLOC_FL_KEEP_SIZE, preallocatedSize
	client.MustCall(allocate)
	return file
}

func getAllocatedSize(t *testing.T, m *machine.Machine, name string) int64 {
	var status unix.Stat_t
	require.NoError(t, unix.Stat(m.GetPath(name), &status))
	return status.Blocks * 512
}

func TestRecoveryKeepsPreallocation(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := createPreallocatedFile(client, "file")
		client.MustCall(file.NewAppend([]byte("first")))
		require.NoError(t, m.Sync())
		overwrite := file.NewRequest(protocol.OpWrite)
		overwrite.Data = []byte("FIRST")
		client.MustCall(overwrite)
		client.Open("other", 0) // flushes the log
		m.CutPower()
		restartServer(t, m, client)
		requireContent(t, m, "file", overwrite.Data)
		require.GreaterOrEqual(t, getAllocatedSize(t, m, "file"), int64(preallocatedSize), "after a repair")

		extension := createPreallocatedFile(client, "new").NewAppend([]byte("first"))
		extension.Flags |= protocol.FlagDeferrable
		client.MustCall(extension)
		require.NotNil(t, client.MustCall(extension).Deferral)
		require.NoError(t, m.Sync())
		m.CutPower()
		require.NoError(t, m.Start())
		requireContent(t, m, "new", extension.Data)
		require.GreaterOrEqual(t, getAllocatedSize(t, m, "new"), int64(preallocatedSize), "after a rollback")
	})
}

func TestFailedCallsKeepPreallocation(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := createPreallocatedFile(client, "file")
		shrinkDisk(t, m, client, 2<<20)
		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Length = machine.ImageSize
		require.Equal(t, unix.ENOSPC, client.Call(allocate).Errno)
		require.EqualValues(t, preallocatedSize, getAllocatedSize(t, m, "file"))
		requireContent(t, m, "file", nil)

		fillDisk(t, m, client, "large")
		const recordSize = 900_000
		for range preallocatedSize / recordSize {
			client.MustCall(file.NewAppend(makeData(recordSize)))
		}
		require.Equal(t, unix.ENOSPC, client.Call(file.NewAppend(makeData(recordSize))).Errno)
		require.GreaterOrEqual(t, getAllocatedSize(t, m, "file"), int64(preallocatedSize))
	})
}

// The server cannot cut a part off such a file again.
func TestAppendOnlyFileGrowsWholeOrNotAtAll(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", unix.O_APPEND)
		backing, err := os.Open(m.GetPath("file"))
		require.NoError(t, err)
		require.NoError(t, errors.Join(tree.SetInodeFlag(int(backing.Fd()), tree.AppendOnlyFlag, true), backing.Close()))
		shrinkDisk(t, m, client, 2<<20)
		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Length = 4 << 20
		require.Equal(t, unix.ENOSPC, client.Call(allocate).Errno)
		requireContent(t, m, "file", nil)

		var content []byte
		for data := makeData(300_000); ; content = append(content, data...) {
			reply := client.Call(file.NewAppend(data))
			if reply.Errno == unix.ENOSPC {
				break
			}
			require.EqualValues(t, len(data), reply.Count)
		}
		require.NotEmpty(t, content)
		requireContent(t, m, "file", content)
	})
}

func TestWriteAcrossTheSizeLimitIsShort(t *testing.T) {
	t.Parallel()
	const maxFileSize = 1<<44 - blockSize // of ext4
	m := startMachine(t, "ext4")
	client := m.NewClient("client")
	write := client.Open("file", 0).NewRequest(protocol.OpWrite)
	write.Offset, write.Data = maxFileSize-5, makeData(10)
	require.EqualValues(t, 5, client.MustCall(write).Count)
	m.CutPower()
	restartServer(t, m, client)
	require.EqualValues(t, maxFileSize, client.LookUp("file").Attributes.Size)
}

func TestFailedExtensionKeepsTheModifyTime(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", 0)
		expected := time.Unix(1_000_000_000, 0)
		require.NoError(t, os.Chtimes(m.GetPath("file"), expected, expected))
		shrinkDisk(t, m, client, 512<<10)
		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Length = protocol.MaxDataSize
		for _, request := range []*protocol.Request{file.NewAppend(makeData(protocol.MaxDataSize)), allocate} {
			require.Equal(t, unix.ENOSPC, client.Call(request).Errno)
			require.Equal(t, expected.Unix(), client.LookUp("file").Attributes.ModifyTime.Seconds, "after a failed %v", request.Op)
		}
	})
}

func TestAllocationBeyondTheAvailableSpaceTakesNone(t *testing.T) {
	t.Parallel()
	m := startMachine(t, "ext4")
	client := m.NewClient("client")
	file := createPreallocatedFile(client, "file")
	usage := client.MustCall(machine.NewRequest(protocol.OpGetUsage, "")).Usage
	allocate := file.NewRequest(protocol.OpAllocate)
	allocate.Length = preallocatedSize + (usage.AvailableBlockCount+usage.FreeBlockCount)/2*usage.BlockSize
	require.Equal(t, unix.ENOSPC, client.Call(allocate).Errno)
	require.EqualValues(t, preallocatedSize, getAllocatedSize(t, m, "file"))
}

// checkFailedAllocations requires that a fallocate, which adjust may change, fails and leaves each kind of file as it was.
func checkFailedAllocations(t *testing.T, m *machine.Machine, expectedErrno unix.Errno, adjust func(_ *machine.Client, _ *protocol.Request, allocatedSize uint64)) {
	client := m.NewClient("client")
	files := map[string]machine.File{
		"preallocated": createPreallocatedFile(client, "preallocated"), "append-only": client.Open("append-only", unix.O_APPEND),
		"sparse": client.Open("sparse", 0), "plain": client.Open("plain", 0),
	}
	for _, file := range files {
		client.MustCall(file.NewAppend([]byte("data")))
	}
	require.NoError(t, os.Truncate(m.GetPath("sparse"), 1<<20+100))
	backing, err := os.Open(m.GetPath("append-only"))
	require.NoError(t, err)
	require.NoError(t, errors.Join(tree.SetInodeFlag(int(backing.Fd()), tree.AppendOnlyFlag, true), backing.Close()))
	require.NoError(t, m.Sync())

	for name, file := range files {
		content, err := os.ReadFile(m.GetPath(name))
		require.NoError(t, err)
		expected := client.LookUp(name).Attributes
		for _, mode := range []uint32{0, unix.FALLOC_FL_KEEP_SIZE} {
			allocate := file.NewRequest(protocol.OpAllocate)
			allocate.Mode, allocate.Length = mode, 4*preallocatedSize
			adjust(client, allocate, expected.BlockCount*512)
			require.Equal(t, expectedErrno, client.Call(allocate).Errno)
			actual := client.LookUp(name).Attributes
			// ext4 keeps the index block of an extent tree that has grown.
			require.Contains(t, []uint64{0, blockSize / 512}, actual.BlockCount-expected.BlockCount, "%s with mode %d", name, mode)
			require.Equal(t, expected.ModifyTime, actual.ModifyTime, "%s with mode %d", name, mode)
			requireContent(t, m, name, content)
		}
	}
	require.Equal(t, unix.EPERM, client.Call(machine.NewRequest(protocol.OpUnlink, "append-only")).Errno)
}

// Root's call fits in the free space, but not beside the blocks that ext4 keeps for itself.
func TestAllocationThatBarelyFailsTakesNoBlocks(t *testing.T) {
	t.Parallel()
	checkFailedAllocations(t, startMachine(t, "ext4"), unix.ENOSPC, func(client *machine.Client, allocate *protocol.Request, allocatedSize uint64) {
		usage := client.MustCall(machine.NewRequest(protocol.OpGetUsage, "")).Usage
		allocate.Caller, allocate.Length = protocol.Credentials{}, allocatedSize+usage.FreeBlockCount*usage.BlockSize-1<<20
	})
}

// The write fails beyond its file's blocks, while another client takes every block that becomes free.
func TestUndoKeepsPreallocationOnAContendedDisk(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client, other := m.NewClient("client"), m.NewClient("other")
		file := client.Open("file", 0)
		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Length = preallocatedSize
		client.MustCall(allocate)
		shrinkDisk(t, m, client, 2<<20)
		filler, _ := fillDisk(t, m, other, "filler")
		var isDone atomic.Bool
		var group sync.WaitGroup
		group.Go(func() {
			for !isDone.Load() {
				_, err := other.Send(*other.Number(filler.NewAppend(makeData(64<<10)), 0))
				assert.NoError(t, err)
			}
		})
		defer group.Wait()
		defer isDone.Store(true)

		write := file.NewRequest(protocol.OpWrite)
		for range 5 {
			write.Data = makeData(2 * preallocatedSize)
			require.Equal(t, unix.ENOSPC, client.Call(client.SetInPlace(write)).Errno)
			requireContent(t, m, "file", make([]byte, preallocatedSize))
			require.GreaterOrEqual(t, getAllocatedSize(t, m, "file"), int64(preallocatedSize))
		}
	})
}
