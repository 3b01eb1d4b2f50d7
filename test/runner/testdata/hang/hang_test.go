// Package hang has a test that never ends.
package hang

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/testcluster"
)

// TestHangs leaves a loop device without autoclear, a stopped daemon, and writers that block on a frozen
// disk and on a mount. Then it writes its directories to the file that HANG_READY_PATH names.
func TestHangs(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1})
	image := os.TempDir() + "/image"
	require.NoError(t, os.WriteFile(image, make([]byte, 1<<20), 0o600))
	require.NoError(t, exec.Command("losetup", "--find", image).Run())
	daemon := exec.Command("sh", "-c", `sh -c 'kill -STOP $$' "$0" &`, image)
	daemon.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	require.NoError(t, daemon.Run())
	cluster.FreezeDisk(0)
	for _, directory := range []string{cluster.GetExportPath(0), cluster.GetMountPath(0, 0)} {
		require.NoError(t, exec.Command("mkdir", directory+"/blocked").Start())
	}
	require.NoError(t, os.WriteFile(os.Getenv("HANG_READY_PATH"), []byte(os.TempDir()), 0o600))
	select {}
}
