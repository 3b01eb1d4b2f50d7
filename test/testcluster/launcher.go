package testcluster

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/artifact"
)

// buildBinary builds nelfs, unless NELFS_TEST_BINARY names a binary to use instead.
var buildBinary = sync.OnceValues(func() (string, error) {
	if path := os.Getenv("NELFS_TEST_BINARY"); path != "" {
		return path, nil
	}
	return artifact.Get(artifact.NelfsName, artifact.BuildNelfs(packageDirectory, artifact.HasRaceDetector()))
})

// packageDirectory is the working directory before any test changes it.
var packageDirectory, _ = os.Getwd()

// GetBinaryPath returns the nelfs binary. It has the race detector if the test has it.
func GetBinaryPath(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	require.NoError(t, err)
	return path
}

// launcherScript runs nelfs with the quoted arguments of each input line, and ends each
// command's output with a NUL and its exit status. At the end of input it
// removes the cluster.
const launcherScript = `
trap : PIPE
directory=$2
ln "$1" "$directory/nelfs" 2>/dev/null || cp "$1" "$directory/nelfs"
while read -r arguments; do
	eval "set -- $arguments"
	output=$("$directory/nelfs" "$@" 2>&1 </dev/null)
	printf '%s\0%s\n' "$output" "$?"
done
"$directory/nelfs" cluster down --dir "$directory" && rm -rf --one-file-system "$directory"
`

// launcher is a shell that runs a cluster's commands, for two reasons. It
// outlives a test process that crashes or times out, and cleans up after it.
// And a child of the test process would inherit descriptors on the mounts, whose
// close at exec can block on the very node that the child is to start.
type launcher struct {
	directory string
	command   *exec.Cmd
	mutex     sync.Mutex // held for one exchange on input and output
	input     io.WriteCloser
	output    *bufio.Reader
}

func startLauncher(binary, directory string, environment []string) (*launcher, error) {
	command := exec.Command("sh", "-c", launcherScript, "sh", binary, directory)
	// By default a race-enabled binary sleeps for a second before it exits.
	command.Env = append(slices.Concat(os.Environ(), environment), "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	return &launcher{directory: directory, command: command, input: input, output: bufio.NewReader(output)}, command.Start()
}

// run executes `nelfs cluster COMMAND --dir DIR [ARGUMENTS]`.
func (l *launcher) run(command, arguments string) error {
	_, err := l.runNelfs(append([]string{"cluster", command, "--dir", l.directory}, strings.Fields(arguments)...)...)
	return err
}

func (l *launcher) runNelfs(arguments ...string) (string, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, err := fmt.Fprintf(l.input, "'%s'\n", strings.Join(arguments, "' '")); err != nil {
		return "", err
	}
	output, outputError := l.output.ReadString(0)
	status, statusError := l.output.ReadString('\n')
	output = strings.TrimSuffix(output, "\x00")
	if err := errors.Join(outputError, statusError); err != nil || status == "0\n" {
		return output, err
	}
	return output, fmt.Errorf("nelfs %s: exit status %s%s", strings.Join(arguments, " "), status, output)
}

// close returns once the cluster's directory is removed.
func (l *launcher) close() error { return errors.Join(l.input.Close(), l.command.Wait()) }
