package differential

import (
	"flag"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/libc"
	"nelmark.example/nelfs/test/testcluster"
)

func TestAgainstLocalDiskUnderLibrary(t *testing.T) {
	preload, err := libc.BuildLibrary(t.TempDir())
	require.NoError(t, err)
	command := exec.Command("go", "test", "-tags=libc", "-count=1", "-timeout=0", "-run=^TestAgainstLocalDisk$/ext4",
		"-exec=env "+preload+" NELFS_TEST_BINARY="+testcluster.GetBinaryPath(t), ".")
	for _, name := range []string{"rapid.checks", "rapid.seed"} {
		command.Args = append(command.Args, "-"+name+"="+flag.Lookup(name).Value.String())
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
