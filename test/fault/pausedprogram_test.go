package fault_test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/workload"
)

// pausedProgram is a process that prints a line, and continues at the end of its input.
type pausedProgram struct {
	*workload.Process
	command *exec.Cmd
	input   io.Closer
}

func startPausedProgram(t *testing.T, command *exec.Cmd) *pausedProgram {
	input, output := workload.MustGet(command.StdinPipe()), workload.MustGet(command.StdoutPipe())
	p := &pausedProgram{workload.StartProcess(t, command), command, input}
	_, err := output.Read(make([]byte, 1))
	require.NoError(t, err, "%v has ended early", command)
	return p
}

// startPython runs setup in directory, pauses, and then runs call. launcher may be empty.
func startPython(t *testing.T, directory, setup, call string, launcher ...string) *pausedProgram {
	const script = `
import fcntl, mmap, os, sys
os.chdir(sys.argv[1])
exec(sys.argv[2])
print(flush=True)
sys.stdin.read()
exec(sys.argv[3])`
	arguments := slices.Concat(launcher, []string{"/usr/bin/python3", "-I", "-c", script, directory, setup, call})
	return startPausedProgram(t, exec.Command(arguments[0], arguments[1:]...))
}

func (p *pausedProgram) resume() { _ = p.input.Close() } // Wait has closed it if the process has exited

func (p *pausedProgram) waitUntilBlocked(t *testing.T) {
	workload.WaitUntil(t, workload.CallTimeLimit, fmt.Sprint(p.command, " waits for the mount"), func() bool {
		stack, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stack", p.command.Process.Pid))
		return strings.Contains(string(stack), "fuse_")
	})
}

func (p *pausedProgram) waitForExit(t *testing.T) error {
	select {
	case <-p.Exited:
	case <-time.After(workload.CallTimeLimit):
		require.FailNow(t, "the process has not exited", "%v", p.command)
	}
	return p.Err
}

// mappingCalls are a setup and a call for startPython, on a file of dots that has the name NAME.
var mappingCalls = map[string][2]string{
	"load":  {"m = mmap.mmap(os.open(NAME, os.O_RDONLY), 0, prot=mmap.PROT_READ)", "assert m[0] == ord('.')"},
	"store": {"m = mmap.mmap(os.open(NAME, os.O_RDWR), 0)", "m[0] = ord('x'); m.flush()"},
	"msync": {"m = mmap.mmap(os.open(NAME, os.O_RDWR), 0); m[0] = ord('x')", "m.flush()"},
	"large": {"f = os.open(NAME, os.O_RDWR)", "assert os.write(f, b'x' * (3 << 20)) == 3 << 20; assert os.pread(f, 8 << 20, 0) == b'x' * (3 << 20)"},
	"lock":  {"f = os.open(NAME, os.O_RDWR)", "fcntl.lockf(f, fcntl.LOCK_EX); os.write(f, b'x'); os.close(f)"},
}

func startOnOwnFile(t *testing.T, directory, name string, code [2]string, launcher ...string) *pausedProgram {
	workload.CreateFile(directory+"/"+name, "....")
	return startPython(t, directory, fmt.Sprintf("NAME = %q; %s", name, code[0]), code[1], launcher...)
}
