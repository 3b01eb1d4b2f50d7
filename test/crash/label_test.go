package crash

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// XFS commits a security label after the name. Without a security module no new file gets
// one, which looks the same, so the test checks that recovery makes the file again.
func TestRedoRepeatsACreationThatLacksItsSecurityLabel(t *testing.T) {
	t.Parallel()
	for name, fileType := range map[string]uint32{"fifo": unix.S_IFIFO, "directory": unix.S_IFDIR, "symlink": unix.S_IFLNK} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m, injector := startEmptyVolume(t, "xfs", keepUnsynced)
			require.NoError(t, unix.Setxattr(m.GetPath(""), "security.SMACK64", []byte("label"), 0))
			client, flusher := m.NewClient("client"), m.NewClient("flusher")
			lock := newLockRequest(flusher.Open("file", 0), protocol.OpLock, protocol.WriteLock)
			request := client.Number(machine.NewRequest(protocol.OpMakeNode, name), 0)
			request.Mode, request.Data = fileType|0o755, []byte("target")
			injector.setTrigger(func(step machine.Step) bool {
				if step.Name != "executed" {
					return false
				}
				_, err := flusher.Send(*flusher.Number(lock, 0)) // makes the intent durable
				return err == nil
			})
			_, err := client.Send(*request)
			require.Error(t, err)
			injector.finishCrash()
			getHandle := func() []byte {
				handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, m.GetPath(name), 0)
				require.NoError(t, err)
				return handle.Bytes()
			}
			unlabeled := getHandle()

			require.NoError(t, m.Start())
			require.NotEqual(t, unlabeled, getHandle())
		})
	}
}
