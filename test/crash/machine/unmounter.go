package machine

import (
	"errors"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// startUnmounter starts a shell that detaches the mounts at and below directory when unmount is called,
// or when this process dies. That releases the loop device, and so ends the write cache's process.
func startUnmounter(t testing.TB, directory string) (unmount func() error) {
	command := exec.Command("sh", "-c", `read -r line; umount --lazy --no-canonicalize "$1"`, "sh", directory)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	return func() error { return errors.Join(input.Close(), command.Wait()) }
}
