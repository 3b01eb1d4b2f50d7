package diskfault

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// appendWithFailedWriteback appends data to "file". Its writeback fails before the server syncs, and its pages are evicted.
func appendWithFailedWriteback(t *testing.T, m *machine.Machine, data []byte) (*machine.Client, machine.File) {
	m.RemoveWriteCache()
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	file := client.Open("file", 0)
	require.NoError(t, m.Sync())
	defer m.FailWritesToFreeBlocks()()
	client.MustCall(file.NewAppend(data))
	client.MustCall(client.Open("other", 0).NewAppend([]byte("flushes the log")))
	backing, err := os.Open(m.GetPath("file"))
	require.NoError(t, err)
	require.Error(t, unix.Syncfs(int(backing.Fd())), "the device took the writes")
	require.NoError(t, errors.Join(unix.Fadvise(int(backing.Fd()), 0, 0, unix.FADV_DONTNEED), backing.Close()))
	return client, file
}

func TestReadAfterAFailedWritebackGivesNoOlderData(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		data := makeData(protocol.MaxDataSize)
		client, file := appendWithFailedWriteback(t, m, data)
		read := file.NewRequest(protocol.OpRead)
		read.Length = blockSize
		_, err := client.Send(*read)
		require.Error(t, err, "the read got a reply")

		restartServer(t, m, client)
		require.True(t, string(data) == string(client.ReadFile(file)))
	})
}

// The zeros read back as they should, and on XFS the size is right only in memory.
func TestAppendedZerosSurviveAFailedWriteback(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		data := make([]byte, protocol.MaxDataSize)
		client, _ := appendWithFailedWriteback(t, m, data)
		restartServer(t, m, client) // with the same inode cache
		m.CutPower()
		restartServer(t, m, client)
		requireContent(t, m, "file", data)
	})
}
