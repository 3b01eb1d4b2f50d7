package fault_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// A call that had ended by its timeout would be logged, and would make later calls fail at once.
func TestFatalSignalEndsReadsDuringAnOutage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1})
	directory := cluster.GetMountPath(0, 0)
	require.NoError(t, os.WriteFile(directory+"/file", make([]byte, 8<<20), 0o644))
	const script = `
import os, sys
file = os.open(sys.argv[1] + "/file", os.O_RDONLY)
print(flush=True)
sys.stdin.read()
eval(sys.argv[2])`
	var commands []*exec.Cmd
	var inputs []io.Closer
	for _, call := range []string{"os.stat(sys.argv[1] + '/file')", "os.fstat(file)", "os.read(file, 10)", "os.read(file, 8 << 20)"} {
		command := exec.Command("python3", "-c", script, directory, call)
		input, output := workload.MustGet(command.StdinPipe()), workload.MustGet(command.StdoutPipe())
		require.NoError(t, command.Start())
		workload.MustGet(output.Read(make([]byte, 1)))
		commands, inputs = append(commands, command), append(inputs, input)
	}
	cluster.PauseNode(server)
	for index, command := range commands {
		require.NoError(t, inputs[index].Close())
		workload.WaitUntil(t, workload.CallTimeLimit, "the call waits for the mount", func() bool {
			stack, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stack", command.Process.Pid))
			return strings.Contains(string(stack), "fuse_")
		})
	}
	for _, command := range commands {
		require.NoError(t, command.Process.Signal(unix.SIGTERM))
	}
	for _, command := range commands {
		require.ErrorContains(t, command.Wait(), "terminated")
	}
	require.NotContains(t, cluster.ReadLog("client0"), "timed out")
	cluster.ResumeNode(server)
	requireFileData(t, directory+"/file", make([]byte, 8<<20))
}
