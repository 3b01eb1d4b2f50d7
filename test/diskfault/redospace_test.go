package diskfault

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// These tests log more than the 16 MiB reserve can take, and less than starts a checkpoint.
const (
	redoLogSize    = 48 << 20
	redoWriteCount = 20
	redoFreeSize   = 44 << 20
)

// redoFixture is a volume with redoFreeSize bytes free, whose server can be paused at a step.
type redoFixture struct {
	*machine.Machine
	client, writer *machine.Client
	output         machine.File // of writer
	pauseStep      atomic.Pointer[string]
	paused         chan struct{}
	resume         func() // fails the paused step
}

func runWithRedoFixture(t *testing.T, hasUndoReserve bool, test func(*testing.T, *redoFixture)) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			f := &redoFixture{Machine: machine.New(t, fileSystem), paused: make(chan struct{})}
			resumed := make(chan struct{})
			f.resume = sync.OnceFunc(func() { close(resumed) })
			defer f.resume()
			f.Options.LogSize = redoLogSize
			f.Initialize()
			f.InterceptSteps(func(step machine.Step) error {
				if name := f.pauseStep.Load(); name != nil && *name == step.Name && f.pauseStep.CompareAndSwap(name, nil) {
					close(f.paused)
					<-resumed
					return unix.EIO
				}
				return nil
			})
			require.NoError(t, f.Start())
			if !hasUndoReserve {
				require.NoError(t, errors.Join(os.Truncate(filepath.Join(f.Options.StateDirectory, "undo-reserve"), 0), f.Sync()))
			}
			f.client, f.writer = f.NewClient("client"), f.NewClient("writer")
			f.output = f.writer.Open("output", 0)
			shrinkDisk(t, f.Machine, f.client, redoFreeSize)
			test(t, f)
		})
	}
}

// createLargeFile durably takes all but 1 MiB.
func (f *redoFixture) createLargeFile(t *testing.T) machine.File {
	file := f.client.Open("large", 0)
	allocate := file.NewRequest(protocol.OpAllocate)
	allocate.Length = redoFreeSize - 1<<20
	f.client.MustCall(allocate)
	require.NoError(t, f.Sync())
	return file
}

// appendOutput returns the data of the appends that succeeded.
func (f *redoFixture) appendOutput(t *testing.T) []byte {
	data := makeData(protocol.MaxDataSize)
	for count := range redoWriteCount {
		if errno := f.writer.Call(f.output.NewAppend(data)).Errno; errno != 0 {
			require.Equal(t, unix.ENOSPC, errno)
			return bytes.Repeat(data, count)
		}
	}
	return bytes.Repeat(data, redoWriteCount)
}

func (f *redoFixture) cutPower(t *testing.T) {
	f.Disconnect()
	require.NoError(t, f.Image.ShutDown())
	f.resume()
	f.Reboot()
	f.InterceptSteps(nil)
}

func TestRedoFitsAfterAStagedWrite(t *testing.T) {
	runWithRedoFixture(t, false, func(t *testing.T, f *redoFixture) {
		file := f.client.Open("large", 0)
		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Length = 2 << 20
		f.client.MustCall(allocate)
		write := file.NewRequest(protocol.OpWrite)
		write.Data = makeData(2 << 20)
		require.NoError(t, f.client.Stage(write))
		stagePaths, err := filepath.Glob(filepath.Join(f.Options.StateDirectory, "stages", "*"))
		require.NoError(t, err)
		require.Len(t, stagePaths, 1)
		stage, err := os.OpenFile(stagePaths[0], os.O_WRONLY, 0) // it takes the space of a much larger stage
		require.NoError(t, err)
		// XFS keeps 2 MiB of speculative preallocation until the last close, which another test's child delays until its execve.
		require.NoError(t, stage.Truncate(int64(write.Length)))
		require.NoError(t, errors.Join(unix.Fallocate(int(stage.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, redoFreeSize-5<<20), stage.Sync(), stage.Close()))
		f.client.MustCall(write)
		content := f.appendOutput(t)
		f.cutPower(t)

		require.NoFileExists(t, stagePaths[0])
		require.NoError(t, f.Start())
		requireContent(t, f.Machine, "output", content)
	})
}

func TestRedoFitsDuringATruncation(t *testing.T) {
	runWithRedoFixture(t, false, func(t *testing.T, f *redoFixture) {
		truncate := f.client.Number(f.createLargeFile(t).NewRequest(protocol.OpSetAttributes), 0)
		truncate.Change = &protocol.AttributeChange{Mask: protocol.ChangeSize}
		f.pauseStep.Store(new("executed"))
		var group sync.WaitGroup
		group.Go(func() { _, _ = f.client.Send(*truncate) })
		<-f.paused
		content := f.appendOutput(t)
		f.cutPower(t)
		group.Wait()

		require.Len(t, content, redoWriteCount*protocol.MaxDataSize)
		require.NoError(t, f.Start())
		requireContent(t, f.Machine, "output", content)
	})
}

func getDiskFreeSize(t *testing.T, m *machine.Machine) uint64 {
	var usage unix.Statfs_t
	require.NoError(t, errors.Join(m.Sync(), unix.Statfs(m.Image.Mountpoint, &usage)))
	return usage.Bavail * blockSize
}

// Another user of the file system has freed space, and the power loss takes that back.
func TestRedoFitsAfterAnotherProcessFreedSpace(t *testing.T) {
	runWithRedoFixture(t, true, func(t *testing.T, f *redoFixture) {
		content := f.appendOutput(t)
		f.cutPower(t)
		ballast, err := os.Create(filepath.Join(f.Image.Mountpoint, "restored"))
		require.NoError(t, err)
		require.NoError(t, errors.Join(unix.Fallocate(int(ballast.Fd()), 0, 0, int64(getDiskFreeSize(t, f.Machine))-1<<20), ballast.Close()))

		require.NoError(t, f.Start())
		require.Len(t, content, redoWriteCount*protocol.MaxDataSize)
		requireContent(t, f.Machine, "output", content)
	})
}
