package machine

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestKilledTestLeavesNoProcess(t *testing.T) {
	const variable = "NELFS_TEST_KILLS_ITSELF"
	if os.Getenv(variable) != "" {
		New(t, "ext4").Initialize()
		require.NoError(t, unix.Kill(os.Getpid(), unix.SIGKILL))
	}
	directory := t.TempDir()
	command := exec.Command(os.Args[0], "-test.run="+t.Name())
	command.Env = append(os.Environ(), variable+"=1", "TMPDIR="+directory)
	require.EqualError(t, command.Run(), "signal: killed")
	require.Eventually(t, func() bool {
		search := exec.Command("pgrep", "--full", directory)
		return search.Run() != nil && search.ProcessState.ExitCode() == 1
	}, time.Minute, 10*time.Millisecond, "a process has %s among its arguments", directory)
}
