package fusefs

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The thread that dumps its core still shows the registers of the write that the signal interrupted.
func TestCoreDumpTakesNoDataFromInterruptedWrite(t *testing.T) {
	const bufferSize, program = 4 << 20, `
import mmap, os, resource
resource.setrlimit(resource.RLIMIT_CORE, [resource.getrlimit(resource.RLIMIT_CORE)[1]] * 2)
size = 4 << 20
memory = mmap.mmap(-1, 3 * size, mmap.MAP_PRIVATE)
memory[:] = bytes(size // 2) + b"m" * size + bytes(size + size // 2)
os.write(1, memoryview(memory)[-size:])`
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_CORE, &limit))
	if pattern := readFile(t, "/proc/sys/kernel/core_pattern"); strings.ContainsAny(pattern, "/|@") || limit.Max != unix.RLIM_INFINITY {
		t.Skipf("this host writes no whole core dump to the working directory: core_pattern is %q, the hard limit %d", pattern, limit.Max)
	}
	mount, _ := startMounts(t)
	command := exec.Command("python3", "-c", program)
	command.Dir = mount + "/dump"
	require.NoError(t, os.Mkdir(command.Dir, 0o755))
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, readErr := output.Read(make([]byte, 1))
	require.NoError(t, command.Process.Signal(unix.SIGABRT))
	require.ErrorContains(t, command.Wait(), "core dumped", "the read gave %v", readErr)
	paths, _ := filepath.Glob(command.Dir + "/*")
	require.Len(t, paths, 1)
	require.True(t, strings.Contains(readFile(t, paths[0]), "\x00"+strings.Repeat("m", bufferSize)), "the dump lacks the memory")
}
