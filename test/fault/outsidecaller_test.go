package fault_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// The mount cannot read the system calls of this process, which is outside its PID namespace.
func TestRootOutsideThePIDNamespaceCannotWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1})
	cluster.StopNode("client0")
	path := filepath.Join(cluster.GetMountPath(1, 0), "file")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o644))
	// The shell opens the file inside the namespace, and keeps it as descriptor 3.
	const script = `"$1" mount --config "$2" & until [ -e "$3/file" ]; do sleep 0.05; done; exec 3>>"$3/file"; echo; read -r line; kill $!; wait`
	command := exec.Command("unshare", "--pid", "--mount-proc", "--kill-child", "sh", "-c", script, "sh",
		testcluster.GetBinaryPath(t), cluster.GetConfigPath("client0"), cluster.GetMountPath(0, 0))
	input, output := workload.MustGet(command.StdinPipe()), workload.MustGet(command.StdoutPipe())
	require.NoError(t, command.Start())
	defer func() { require.NoError(t, errors.Join(input.Close(), command.Wait())) }()
	workload.MustGet(output.Read(make([]byte, 1)))
	shell := getOnlyChild(command.Process.Pid)

	outsidePath := fmt.Sprintf("/proc/%d/root%s/file", shell, cluster.GetMountPath(0, 0))
	require.FileExists(t, outsidePath)
	require.ErrorIs(t, os.WriteFile(outsidePath, []byte("new"), 0o644), unix.EACCES)
	process := workload.MustGet(unix.PidfdOpen(shell, 0))
	defer unix.Close(process)
	inherited := workload.MustGet(unix.PidfdGetfd(process, 3, 0))
	defer unix.Close(inherited)
	_, err := unix.Write(inherited, []byte("new"))
	require.ErrorIs(t, err, unix.EOPNOTSUPP)
	require.ErrorIs(t, unix.Ftruncate(inherited, 0), unix.EOPNOTSUPP)
	requireFileData(t, path, []byte("content"))
}
