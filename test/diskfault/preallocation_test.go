package diskfault

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
