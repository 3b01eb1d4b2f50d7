package diskfault

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// The device reports the flush of the last batch, and discards it. The log cannot tell that from a torn write.
func TestDiscardedLastWriteIsRefusedByTheWitness(t *testing.T) {
	for name, makeRequest := range map[string]func(machine.File) *protocol.Request{
		"append": func(file machine.File) *protocol.Request { return file.NewAppend([]byte(", lost")) },
		"link": func(machine.File) *protocol.Request {
			request := machine.NewRequest(protocol.OpLink, "file")
			request.Destination = &protocol.Location{Path: "link"}
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
				client, logPath := m.NewClient("client"), filepath.Join(m.Options.StateDirectory, "log")
				file := client.Open("file", 0)
				client.MustCall(file.NewAppend([]byte("first")))
				before, err := os.ReadFile(logPath)
				require.NoError(t, err)
				client.MustCall(makeRequest(file))
				m.CutPower()
				log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_SYNC, 0)
				require.NoError(t, err)
				_, err = log.Write(before)
				require.NoError(t, errors.Join(err, log.Close()))

				require.NoError(t, m.Start())
				require.Error(t, client.Connect())
				m.Stop()
				require.ErrorContains(t, m.Start(), "the disk was rolled back")
				requireRemedyWorks(t, m, client, file)
			})
		})
	}
}
