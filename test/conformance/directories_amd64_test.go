package conformance

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestListingBy32BitProcess(t *testing.T) {
	const nameCount = 200
	program := filepath.Join(t.TempDir(), "list")
	output, err := exec.Command("gcc", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector", fmt.Sprint("-DENTRY_COUNT=", nameCount+2),
		"-o", program, "testdata/list-i386.c").CombinedOutput()
	require.NoError(t, err, "%s", output)
	dirpair.Run(t, func(t *testing.T, p pair) {
		for index := range nameCount {
			require.NoError(t, unix.Mknod(fmt.Sprint(p.A, "/file", index), unix.S_IFREG, 0))
		}
		command := exec.Command(program)
		command.Dir = p.B
		require.NoError(t, command.Run())
	})
}
