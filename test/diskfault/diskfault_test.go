// Package diskfault runs a server on disks that are full, failing, damaged,
// rolled back or unsuitable.
package diskfault

import (
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/crash/machine"
)

// logSize is small, so that the tests pass through many checkpoints.
const logSize = 4 << 20

// runOnEachFileSystem gives test a running server with an empty volume.
func runOnEachFileSystem(t *testing.T, test func(*testing.T, *machine.Machine)) {
	t.Parallel()
	for _, fileSystem := range machine.FileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			test(t, startMachine(t, fileSystem))
		})
	}
}

func startMachine(t *testing.T, fileSystem string, mkfsArguments ...string) *machine.Machine {
	m := machine.New(t, fileSystem, mkfsArguments...)
	m.Options.LogSize = logSize
	m.Initialize()
	require.NoError(t, m.Start())
	return m
}

func restartServer(t *testing.T, m *machine.Machine, clients ...*machine.Client) {
	m.Stop()
	require.NoError(t, m.Start())
	for _, client := range clients {
		client.Resume()
	}
}

func makeData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func requireContent(t *testing.T, m *machine.Machine, name string, expected []byte) {
	t.Helper()
	data, err := os.ReadFile(m.GetPath(name))
	require.NoError(t, err)
	require.Equal(t, len(expected), len(data), "size of %s", name)
	require.True(t, string(expected) == string(data), "content of %s", name)
}
