package crash

import (
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// retainedFile has a synced line, and a deferred append.
type retainedFile struct {
	machine.File
	writer *client.Writer
}

// restartWithRetainedAppends loses one append for each of sizes, to the files "0", "1" and so on. Their client stays offline.
func restartWithRetainedAppends(t *testing.T, sizes ...int) (m *machine.Machine, files []retainedFile, isOffline *atomic.Bool) {
	m, isOffline = machine.New(t, "ext4"), new(atomic.Bool)
	m.Options.LogSize, m.Options.ReplayTimeout = 8<<20, time.Hour
	m.Initialize()
	require.NoError(t, m.Start())
	c := m.NewProductClient("writer", func() bool { return !isOffline.Load() })
	for index := range sizes {
		create := machine.NewRequest(protocol.OpCreate, string(rune('0'+index)))
		create.OpenFlags, create.Mode = unix.O_RDWR|unix.O_CREAT, 0o644
		reply, err := c.Call(create)
		require.NoError(t, err)
		file := retainedFile{machine.GetFile(reply), c.NewWriter()}
		_, err = file.writer.Write(newDeferrableAppend(file.File, "synced\n"))
		require.NoError(t, err)
		require.NoError(t, file.writer.Sync(file.Node, 0, 0))
		files = append(files, file)
	}
	for index, file := range files {
		reply, err := file.writer.Write(newDeferrableAppend(file.File, string(makeData(1, sizes[index]))))
		require.NoError(t, err)
		require.NotNil(t, reply.Deferral)
	}
	isOffline.Store(true)
	m.CutPower()
	require.NoError(t, m.Start())
	return m, files, isOffline
}

// fillReservedBlocks leaves freeSize bytes, even for root.
func fillReservedBlocks(t *testing.T, m *machine.Machine, freeSize int64) {
	filler, err := os.Create(filepath.Join(m.Image.Mountpoint, "filler"))
	require.NoError(t, err)
	defer filler.Close()
	tree.GrowFile(int(filler.Fd()), machine.ImageSize)
	status, err := filler.Stat()
	require.NoError(t, err)
	require.NoError(t, filler.Truncate(status.Size()-freeSize))
	require.NoError(t, filler.Sync())
}

// removeReplayReserves leaves a replay only freeSize bytes.
func removeReplayReserves(t *testing.T, m *machine.Machine, freeSize int64) {
	require.NoError(t, os.Truncate(filepath.Join(m.Options.StateDirectory, "undo-reserve"), 0))
	require.NoError(t, m.Sync())
	fillReservedBlocks(t, m, freeSize)
}

// The full disk stands for a standby that has less space than its primary had.
func TestReplayUsesTheUndoReserve(t *testing.T) {
	t.Parallel()
	sizes := []int{200 << 10, 200 << 10, 10}
	m, files, isOffline := restartWithRetainedAppends(t, sizes...)
	fillReservedBlocks(t, m, 0)
	isOffline.Store(false)
	for _, file := range files {
		require.NoError(t, file.writer.Flush(file.Node, 0, 0))
	}
	m.CutPower()
	require.NoError(t, m.Start())
	reader := m.NewClient("reader")
	for index, size := range sizes {
		require.Equal(t, describeData([]byte("synced\n"+string(makeData(1, size)))), describeData(reader.ReadFile(reader.Open(fmt.Sprint(index), 0))))
	}
}

// The absent writer stays offline until the other mount's calls have returned.
func TestWaitForReplaySpaceDelaysOnlyAllocations(t *testing.T) {
	t.Parallel()
	m, _, isOffline := restartWithRetainedAppends(t, 10)
	require.NoError(t, os.WriteFile(m.GetPath("existing"), []byte("old"), 0o666))
	require.NoError(t, os.Chmod(m.GetPath("existing"), 0o666))
	other := m.NewProductClient("other", nil)
	open := machine.NewRequest(protocol.OpCreate, "existing")
	open.OpenFlags = unix.O_RDWR | unix.O_CREAT
	reply, err := other.Call(open)
	require.NoError(t, err)
	file := machine.GetFile(reply)
	writeByte := func(offset uint64) error {
		write := file.NewRequest(protocol.OpWrite)
		write.Offset, write.Data = offset, []byte("x")
		reply, err := other.Call(write)
		if err != nil {
			return err
		}
		return reply.GetError()
	}
	leaveFreeSpace(t, m.Image.Mountpoint, 4<<20)

	var allocations errgroup.Group
	var finishedCount atomic.Int32
	for index := range uint64(2 * protocol.SlotCount) {
		allocations.Go(func() error {
			defer finishedCount.Add(1)
			return writeByte((index + 1) << 16)
		})
	}
	for start := time.Now(); time.Since(start) < time.Second; { // in which the allocations take all slots
		require.NoError(t, writeByte(0))
	}
	require.Zero(t, finishedCount.Load())
	isOffline.Store(false)
	require.NoError(t, allocations.Wait())
}

func TestFailedReplayLosesOnlyItsFile(t *testing.T) {
	t.Parallel()
	m, files, isOffline := restartWithRetainedAppends(t, 200<<10, 10)
	removeReplayReserves(t, m, 64<<10)
	isOffline.Store(false)
	require.ErrorIs(t, files[0].writer.Flush(files[0].Node, 0, 0), unix.EIO)
	require.NoError(t, files[1].writer.Flush(files[1].Node, 0, 0))
	m.CutPower()
	require.NoError(t, m.Start())
	reader := m.NewClient("reader")
	require.EqualValues(t, len("synced\n"), reader.LookUp("0").Attributes.Size)
	require.EqualValues(t, len("synced\n")+10, reader.LookUp("1").Attributes.Size)
}

func TestOtherClientLeavesSpaceForAReplay(t *testing.T) {
	t.Parallel()
	const size = 200 << 10
	m, files, isOffline := restartWithRetainedAppends(t, size)
	other := m.NewClient("other")
	filler := other.Open("filler", 0)
	leaveFreeSpace(t, m.Image.Mountpoint, 1<<20)
	// Without the wait, the disk is full long before the writer returns.
	time.AfterFunc(time.Second, func() { isOffline.Store(false) })
	allocate := filler.NewRequest(protocol.OpAllocate)
	for allocate.Length = 64 << 10; other.Call(new(*allocate)).Errno == 0; {
		allocate.Offset += allocate.Length
	}
	require.NoError(t, files[0].writer.Flush(files[0].Node, 0, 0))
	require.EqualValues(t, len("synced\n")+size, other.LookUp("0").Attributes.Size)
}

func TestOtherVolumeLeavesSpaceForAReplay(t *testing.T) {
	t.Parallel()
	m, files, isOffline := restartWithRetainedAppends(t, 10)
	other := m.StartSibling().NewClient("other")
	allocate := other.Open("filler", 0).NewRequest(protocol.OpAllocate)
	allocate.Length = 64 << 10
	leaveFreeSpace(t, m.Image.Mountpoint, 4<<20)
	time.AfterFunc(time.Second, func() { isOffline.Store(false) })
	other.MustCall(allocate)
	require.False(t, isOffline.Load(), "the allocation did not wait for the replay")
	require.NoError(t, files[0].writer.Flush(files[0].Node, 0, 0))
}

// Another writer would take it, and the reserve would not last for the following writes.
func TestReplayLeavesNoneOfTheUndoReserveFree(t *testing.T) {
	t.Parallel()
	m, files, isOffline := restartWithRetainedAppends(t, 16<<10)
	fillReservedBlocks(t, m, 0)
	isOffline.Store(false)
	require.NoError(t, files[0].writer.Flush(files[0].Node, 0, 0))
	reserve, err := os.Stat(filepath.Join(m.Options.StateDirectory, "undo-reserve"))
	require.NoError(t, err)
	require.Greater(t, reserve.Size(), m.Options.LogSize-128<<10)
}

// Each client retains up to 32 MiB, and a standby that takes over may have no other space for their replays.
func TestDeferredWritesOfAllClientsFitTheUndoReserve(t *testing.T) {
	t.Parallel()
	const clientCount, reserveSize = 3, 64 << 20
	m := machine.New(t, "ext4")
	m.Options.LogSize = 8 << 20
	m.Initialize()
	var isDiskHung atomic.Bool
	diskFailure := make(chan struct{})
	m.InterceptSteps(func(step machine.Step) error {
		if step.Name == "sync log" && isDiskHung.Load() {
			<-diskFailure
			return unix.EIO
		}
		return nil
	})
	require.NoError(t, m.Start())
	var clients [clientCount]*machine.Client
	var files [clientCount]machine.File
	for index := range clients {
		clients[index] = m.NewClient(fmt.Sprint("writer", index))
		files[index] = clients[index].Open(fmt.Sprint(index), 0)
		clients[index].MustCall(newDeferrableAppend(files[index], "marked"))
	}
	data := string(makeData(1, protocol.MaxDataSize))
	isDiskHung.Store(true)
	time.AfterFunc(3*time.Second, func() { close(diskFailure) })
	for index := 0; ; index++ {
		client := clients[index%clientCount]
		reply, err := client.Send(*client.Number(newDeferrableAppend(files[index%clientCount], data), 0))
		if err != nil {
			break
		}
		require.NoError(t, reply.GetError())
		require.Less(t, (index+1)*len(data), reserveSize, "that many bytes were acknowledged and are not durable")
	}
}
