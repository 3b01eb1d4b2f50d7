package diskfault

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/test/crash/machine"
)

// The file loses its logged data, and the first recovery crashes while a flag is cleared.
func TestRecoveryRestoresAnImmutableFile(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		client.MustCall(client.Open("file", 0).NewAppend([]byte("data")))
		client.Open("other", 0) // flushes the log
		backing, err := os.OpenFile(m.GetPath("file"), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = backing.WriteString("lost")
		require.NoError(t, errors.Join(err, tree.SetInodeFlag(int(backing.Fd()), tree.AppendOnlyFlag|tree.ImmutableFlag, true), backing.Close(), m.Sync()))
		m.CutPower()

		m.InterceptSteps(func(step machine.Step) error {
			if step.Name == "flag-cleared" {
				return errors.Join(m.Sync(), unix.ECANCELED)
			}
			return nil
		})
		require.ErrorIs(t, m.Start(), unix.ECANCELED)
		m.InterceptSteps(nil)
		restartServer(t, m)
		requireContent(t, m, "file", []byte("data"))
		var status unix.Statx_t
		require.NoError(t, unix.Statx(unix.AT_FDCWD, m.GetPath("file"), 0, 0, &status))
		const flags = unix.STATX_ATTR_APPEND | unix.STATX_ATTR_IMMUTABLE
		require.EqualValues(t, flags, status.Attributes&flags)
	})
}
