package crash

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// The log may declare data durable only after a device flush. Writing back an
// overwrite changes no metadata, and with a clean journal, XFS's syncfs flushes
// nothing. The power fails just after that declaration has reached the device's cache.
func TestOverwriteIsFlushedBeforeTheLogDeclaresItDurable(t *testing.T) {
	t.Parallel()
	const trialCount, fileSize = 16, 128 << 10
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			m := machine.New(t, fileSystem)
			m.Options.LogSize, m.Options.FlushDelay = 4<<20, time.Millisecond
			m.Initialize()
			for trial := range trialCount + 1 { // the first one allocates the blocks
				expected := bytes.Repeat([]byte{byte('a' + trial)}, fileSize)
				overwriteUntilPowerLoss(t, m, expected)
				require.NoError(t, m.Start())
				reader := m.NewClient("reader")
				actual := reader.ReadFile(openExisting(reader, "file"))
				require.True(t, bytes.Equal(expected, actual), "trial %d: %d of %d acknowledged bytes survived", trial, bytes.Count(actual, expected[:1]), fileSize)
				m.Stop()
			}
		})
	}
}

func openExisting(client *machine.Client, path string) machine.File {
	return machine.GetFile(client.MustCall(machine.NewRequest(protocol.OpOpen, path)))
}

// overwriteUntilPowerLoss cuts the power at the first flush of the log after the tree's sync, and reboots.
func overwriteUntilPowerLoss(t *testing.T, m *machine.Machine, data []byte) {
	var isServing, isTreeSynced atomic.Bool
	written, powerLoss := make(chan struct{}), make(chan error, 1)
	m.Options.SyncInterval = 20 * time.Millisecond
	m.InterceptSteps(func(step machine.Step) error {
		switch {
		case !isServing.Load():
		case step.Name == "tree-syncing":
			<-written
			return m.CommitJournal()
		case step.Name == "tree-synced":
			isTreeSynced.Store(true)
		case step.Name == "sync log" && isTreeSynced.Swap(false):
			powerLoss <- m.Image.ShutDown()
			return errors.New("power loss")
		}
		return nil
	})
	require.NoError(t, m.Start())
	isServing.Store(true)
	writer := m.NewClient(string(data[:1]))
	write := writer.Open("file", 0).NewRequest(protocol.OpWrite)
	write.Data = data
	writer.MustCall(write)
	writer.MustCall(&protocol.Request{Op: protocol.OpReplay, Flags: protocol.FlagComplete}) // flushes the outcome
	close(written)
	require.NoError(t, <-powerLoss)
	m.Reboot()
	m.InterceptSteps(nil)
	m.Options.SyncInterval = time.Hour
}
