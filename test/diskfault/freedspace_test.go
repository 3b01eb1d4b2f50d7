package diskfault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// removeFileOfFullDisk frees 8 MiB. The reaper works in rounds, so the next call usually precedes it.
func removeFileOfFullDisk(t *testing.T, m *machine.Machine, client *machine.Client) {
	owner := m.NewClient("owner")
	shrinkDisk(t, m, client, 8<<20)
	fillDisk(t, m, owner, "large")
	owner.MustCall(machine.NewRequest(protocol.OpUnlink, "large"))
	owner.ReleaseHolds()
}

// It is not parallel: until its execve, another test's child has a copy of the server's descriptors, and so keeps the file.
func TestUsageShowsARemovedFile(t *testing.T) {
	m := startMachine(t, "ext4") // XFS frees in the background, on a local disk too
	client := m.NewClient("client")
	removeFileOfFullDisk(t, m, client)
	require.Greater(t, client.MustCall(machine.NewRequest(protocol.OpGetUsage, "")).Usage.AvailableBlockCount*blockSize, uint64(4<<20))
}

func TestStagedWriteUsesTheSpaceOfARemovedFile(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		write := client.Open("file", 0).NewAppend(makeData(2 << 20))
		removeFileOfFullDisk(t, m, client)
		require.NoError(t, client.Stage(write))
		client.MustCall(write)
	})
}
