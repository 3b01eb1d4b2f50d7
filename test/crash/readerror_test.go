package crash

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// Recovery, catch-ups and mounts take ESTALE to mean that a file was removed.
func TestUnreadableInodeDoesNotCountAsRemoved(t *testing.T) {
	t.Parallel()
	const fileCount = 4000 // so that the kernel's readahead of one inode leaves the others on the disk
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m := machine.New(t, fileSystem)
			m.Options.LogSize = 4 << 20
			m.Initialize()
			for index := range fileCount {
				require.NoError(t, os.WriteFile(m.GetPath(fmt.Sprint(index)), nil, 0o644))
			}
			require.NoError(t, m.Start())
			client := m.NewClient("client")
			removedName := fmt.Sprint(fileCount / 2)
			existing, removed := client.LookUp(fmt.Sprint(fileCount-1)).Node, client.LookUp(removedName).Node
			m.Stop()
			require.NoError(t, os.Remove(m.GetPath(removedName)))
			m.Reboot()
			require.NoError(t, m.Start())
			client.Resume()
			lookUp := func(node protocol.Node) unix.Errno {
				return client.Call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: node}}).Errno
			}

			endErrors, err := m.Image.FailReads()
			require.NoError(t, err)
			errno := lookUp(existing)
			require.NoError(t, endErrors())
			require.Equal(t, unix.EIO, errno)
			require.Zero(t, lookUp(existing))
			require.Equal(t, unix.ESTALE, lookUp(removed))
		})
	}
}
