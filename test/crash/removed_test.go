package crash

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// A removed directory can be opened by its ID for as long as a concurrent call
// or a backup has it open. A change to it could be repeated nowhere else.
func TestRedoNeverMeetsAChangeToARemovedDirectory(t *testing.T) {
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			m, injector := startEmptyVolume(t, fileSystem, dropUnsynced)
			client := m.NewClient("client")
			mkdir := machine.NewRequest(protocol.OpMakeNode, "directory")
			mkdir.Mode = unix.S_IFDIR | 0o755
			chmod := machine.NewRequest(protocol.OpSetAttributes, "")
			chmod.Target.Base, chmod.Change = client.MustCall(mkdir).GetLastEntry().Node, &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o700}

			held, err := os.Open(m.GetPath("directory"))
			require.NoError(t, err)
			client.MustCall(machine.NewRequest(protocol.OpRemoveDirectory, "directory"))
			reply := client.Call(chmod)
			require.NoError(t, held.Close())
			client.MustCall(mkdir) // it flushes the log

			injector.finishCrash()
			require.NoError(t, m.Start())
			require.Equal(t, unix.ESTALE, reply.Errno)
		})
	}
}
