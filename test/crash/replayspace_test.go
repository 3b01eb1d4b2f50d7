package crash

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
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
		require.NoError(t, file.writer.Sync(file.Node, 0))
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

func TestFailedReplayLosesOnlyItsFile(t *testing.T) {
	t.Parallel()
	m, files, isOffline := restartWithRetainedAppends(t, 200<<10, 10)
	leaveFreeSpace(t, m.Image.Mountpoint, 64<<10)
	isOffline.Store(false)
	require.ErrorIs(t, files[0].writer.Flush(files[0].Node, 0), unix.EIO)
	require.NoError(t, files[1].writer.Flush(files[1].Node, 0))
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
	require.NoError(t, files[0].writer.Flush(files[0].Node, 0))
	require.EqualValues(t, len("synced\n")+size, other.LookUp("0").Attributes.Size)
}
