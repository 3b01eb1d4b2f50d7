package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The volumes are mounted before their process serves its control socket.
func TestRequestWaitsForStartingProcess(t *testing.T) {
	mountpoint := t.TempDir()
	socket, err := listenForControl(mountpoint)
	require.NoError(t, err)
	defer socket.close()

	processes, err := selectProcesses([]string{mountpoint})
	require.NoError(t, err)
	require.Len(t, processes, 1)
	defer processes[0].Close()
	_, err = processes[0].Write([]byte(`{"operation": "upgrade"}`))
	require.NoError(t, err)

	request := <-socket.serve(func(controlRequest) bool { return false })
	defer request.connection.Close()
	require.Equal(t, upgradeOperation, request.Operation)
}
