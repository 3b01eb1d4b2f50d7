package crash

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// A snapshot has all of the tree, and none of the log's records that were still in memory.
func TestRestoredSnapshotKeepsDeferredWrites(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m := machine.New(t, fileSystem)
			m.Options.LogSize = 4 << 20
			m.Initialize()
			require.NoError(t, m.Start())
			writer := m.NewClient("writer")
			// Only the last call before the snapshot lacks its outcome in the log.
			for name, prepare := range map[string]func(name string) machine.File{
				"appended": func(name string) machine.File {
					file := writer.Open(name, 0)
					writer.MustCall(newDeferrableAppend(file, "logged"))
					writer.MustCall(&protocol.Request{Op: protocol.OpSync, Target: protocol.Location{Base: file.Node}})
					return file
				},
				"created": func(name string) machine.File {
					create := machine.NewRequest(protocol.OpCreate, name)
					create.OpenFlags, create.Mode, create.Flags = unix.O_RDWR|unix.O_CREAT, 0o644, protocol.FlagDeferrable
					return machine.GetFile(writer.MustCall(create))
				},
				"truncated": func(name string) machine.File {
					file := writer.Open(name, 0)
					writer.MustCall(file.NewAppend([]byte("the previous content is longer")))
					truncate := file.NewRequest(protocol.OpSetAttributes)
					truncate.Change, truncate.Flags = &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 3}, protocol.FlagDeferrable
					writer.MustCall(truncate)
					return file
				},
			} {
				sendDeferredAppend(t, writer, prepare(name), ", deferred")
				expected, err := os.ReadFile(m.GetPath(name))
				require.NoError(t, errors.Join(err, m.Sync()))
				m.CutPower()

				require.NoError(t, volume.AcceptRollback(m.Options))
				require.NoError(t, m.Start())
				writer = m.NewClient("writer")
				require.Equal(t, string(expected), string(writer.ReadFile(writer.Open(name, 0))), name)
			}
		})
	}
}

func TestAcceptRollbackKeepsALogThatRecoveryCanStillApply(t *testing.T) {
	t.Parallel()
	m, injector := startEmptyVolume(t, "ext4", dropUnsynced)
	client, data := m.NewClient("client"), makeData(1, protocol.MaxDataSize)
	file := client.Open("file", 0)
	require.NoError(t, m.Sync())
	client.MustCall(file.NewAppend(data))
	injector.finishCrash()

	requireRecoveryOnFullDisk(t, func() error { return volume.AcceptRollback(m.Options) }, fillFileSystem(t, m, false), false)
	content, err := os.ReadFile(m.GetPath("file"))
	require.NoError(t, err)
	require.Equal(t, describeData(data), describeData(content))
}

func TestAcceptRollbackWorksWithoutALog(t *testing.T) {
	t.Parallel()
	m, injector := startEmptyVolume(t, "ext4", dropUnsynced)
	m.NewClient("client").Open("file", 0)
	require.NoError(t, m.Sync())
	injector.finishCrash()
	require.NoError(t, os.Remove(m.Options.StateDirectory+"/log"))
	require.NoError(t, volume.AcceptRollback(m.Options))
	require.NoError(t, m.Start())
	require.FileExists(t, m.GetPath("file"))
}

// The log has only the truncation, whose zeros end where the deferred write starts, inside one block.
func TestDeferredWriteAfterAHoleSurvivesARestoredSnapshot(t *testing.T) {
	t.Parallel()
	m, injector := startEmptyVolume(t, "ext4", keepUnsynced)
	writer := m.NewClient("writer")
	file := writer.Open("file", 0)
	writer.MustCall(file.NewAppend([]byte("logged")))
	truncate := file.NewRequest(protocol.OpSetAttributes)
	truncate.Change, truncate.Flags = &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 8}, protocol.FlagDeferrable
	writer.MustCall(truncate)
	sendDeferredAppend(t, writer, file, "deferred")
	injector.finishCrash()

	require.NoError(t, volume.AcceptRollback(m.Options))
	require.NoError(t, m.Start())
	content, err := os.ReadFile(m.GetPath("file"))
	require.NoError(t, err)
	require.Equal(t, "logged\x00\x00deferred", string(content))
}
