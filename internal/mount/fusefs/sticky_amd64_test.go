package fusefs

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProtectedFilesOf32BitProgram(t *testing.T) {
	m, setLevel := startStickyMount(t)
	setLevel("1")
	program := t.TempDir() + "/open"
	for _, number := range []int{5, 295} { // open and openat
		for flags, expected := range map[int]unix.Errno{unix.O_RDWR: 0, unix.O_RDWR | unix.O_CREAT: unix.EACCES} {
			output, err := exec.Command("gcc", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector",
				fmt.Sprint("-DNUMBER=", number), fmt.Sprint("-DFLAGS=", flags), "-o", program, "testdata/open-i386.c").CombinedOutput()
			require.NoError(t, err, "%s", output)
			for _, name := range []string{"file", "fifo"} {
				command := exec.Command(program, m.path+"/sticky/"+name)
				_ = command.Run() // The exit status is the result.
				assert.Equal(t, int(expected), command.ProcessState.ExitCode(), "call %d, flags %#o, %s", number, flags, name)
			}
		}
	}
}
