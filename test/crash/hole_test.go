package crash

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// A power loss after a truncation can leave old bytes beyond the end, in the last
// block. A write beyond the end zeroes them only in the page cache, and its new
// size can reach the disk first.
func TestHoleHasNoOldDataAfterPowerLoss(t *testing.T) {
	const truncatedSize, writeOffset = 100, 8 << 20
	for _, fileSystem := range machine.FileSystems {
		for _, hasOutcome := range []bool{true, false} {
			t.Run(fmt.Sprint(fileSystem, "/outcome=", hasOutcome), func(t *testing.T) {
				m := machine.New(t, fileSystem)
				m.Options.FlushDelay, m.Options.SyncInterval = time.Hour, time.Hour
				m.Initialize()
				injector := newInjector(t, m, keepMetadata, newRandom(t))
				require.NoError(t, m.Start())
				client, data := m.NewClient("client"), makeData(1, 4096)
				file := client.Open("file", 0)
				flushLog := func() { client.MustCall(newLockRequest(file, protocol.OpLock, protocol.WriteLock)) }
				restartServer := func() {
					injector.finishCrash()
					injector = newInjector(t, m, keepMetadata, newRandom(t))
					require.NoError(t, m.Start())
					client.Resume()
				}
				client.MustCall(file.NewAppend(data))
				restartServer()
				truncate := file.NewRequest(protocol.OpSetAttributes)
				truncate.Change = &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: truncatedSize}
				client.MustCall(truncate)
				flushLog()
				restartServer()

				write := file.NewRequest(protocol.OpWrite)
				write.Offset, write.Data = writeOffset, data
				client.MustCall(write)
				if hasOutcome {
					flushLog()
				}
				exported, err := os.Open(m.GetPath("file"))
				require.NoError(t, err)
				require.NoError(t, writeBackPage(exported, writeOffset))
				require.NoError(t, exported.Close())
				injector.finishCrash()

				require.NoError(t, m.Start())
				actual, err := os.ReadFile(m.GetPath("file"))
				require.NoError(t, err)
				expected := slices.Concat(data[:truncatedSize], make([]byte, writeOffset-truncatedSize), data)
				require.Equal(t, describeData(expected), describeData(actual))
			})
		}
	}
}

// Undoing an in-place write frees preallocated blocks, and must allocate them again.
// The zero byte at the end of the image's first extent is a gap that has its block.
func TestUndoKeepsPreallocatedSpace(t *testing.T) {
	const partSize = protocol.MaxDataSize
	for _, fileSystem := range machine.FileSystems {
		for _, allocateMode := range []uint32{0, unix.FALLOC_FL_KEEP_SIZE} {
			t.Run(fmt.Sprint(fileSystem, "/mode=", allocateMode), func(t *testing.T) {
				m, injector := startEmptyVolume(t, fileSystem, killProcess)
				client := m.NewClient("client")
				file := client.Open("file", 0)
				for range 2 {
					client.MustCall(file.NewAppend(append(makeData(1, partSize-1), 0)))
				}
				allocate := file.NewRequest(protocol.OpAllocate)
				allocate.Mode, allocate.Length = allocateMode, 3*partSize
				client.MustCall(allocate)

				injector.setTrigger(func(step machine.Step) bool { return step.Name == "part-written" })
				write := file.NewRequest(protocol.OpWrite)
				write.Data = makeData(2, 3*partSize)
				_, err := client.Send(*client.Number(client.SetInPlace(write), 0))
				require.Error(t, err)
				injector.finishCrash()

				require.NoError(t, m.Start())
				var status unix.Stat_t
				require.NoError(t, unix.Stat(m.GetPath("file"), &status))
				require.GreaterOrEqual(t, status.Blocks*512, int64(allocate.Length))
			})
		}
	}
}
