package crash

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// Redo must clear the flag to give the directory its mtime, and crashes while it is cleared.
func TestAppendOnlyDirectoryKeepsItsTimeAndFlag(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m, _ := startEmptyVolume(t, fileSystem, dropUnsynced)
			client := m.NewClient("client")
			mkdir := machine.NewRequest(protocol.OpMakeNode, "logs")
			mkdir.Mode = unix.S_IFDIR | 0o755
			client.MustCall(mkdir)
			directory, err := os.Open(m.GetPath("logs"))
			require.NoError(t, err)
			require.NoError(t, errors.Join(tree.SetInodeFlag(int(directory.Fd()), tree.AppendOnlyFlag, true), directory.Close(), m.Sync()))
			touch := machine.NewRequest(protocol.OpSetAttributes, "logs")
			touch.Change = &protocol.AttributeChange{Mask: protocol.ChangeTimes, AccessTime: now, ModifyTime: now}
			client.MustCall(touch)
			client.Open("logs/file", 0)
			expected := client.LookUp("logs").Attributes.ModifyTime
			m.CutPower()

			injector := newInjector(t, m, keepUnsynced, newRandom(t))
			injector.setTrigger(func(step machine.Step) bool { return step.Name == "flag-cleared" })
			require.ErrorIs(t, m.Start(), errCrashed)
			injector.finishCrash()
			require.NoError(t, m.Start())
			client.Resume()
			require.Equal(t, expected, client.LookUp("logs").Attributes.ModifyTime)
			require.Equal(t, unix.EPERM, client.Call(machine.NewRequest(protocol.OpUnlink, "logs/file")).Errno)
		})
	}
}
