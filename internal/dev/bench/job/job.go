// Package job generates, runs and checks whole jobs of a studio with several
// workers. Inputs are written and results are checked through a second mount.
package job

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // bounds a stop of the world beside blocked threads
)

// ErrWrongResult is the cause of every failed check.
var ErrWrongResult = errors.New("wrong result")

// Environment is what one run of a job uses.
type Environment struct {
	// Directory is empty at first. PeerDirectory is the same directory on another mount, or Directory.
	Directory, PeerDirectory string
	// ToolDirectory is on a local disk.
	ToolDirectory string
	WorkerCount   int
	Size          int // percent of the default amount of work
	Random        *rand.Rand
}

// Job is a prepared job. Only Run is timed.
type Job struct {
	Run, Check func(context.Context) error
	// SharedWriteCount is the writes to a file that other clients use, each of which needs a flush.
	SharedWriteCount int
}

// Kind is one of Kinds.
type Kind struct {
	Name    string
	Prepare func(context.Context, Environment) (Job, error)
}

// Kinds lists every job.
var Kinds = []Kind{
	{"build", prepareBuild}, {"import", prepareImport}, {"render", prepareRender},
	{"git", prepareGit}, {"copy", prepareCopy}, {"extract", prepareExtract},
}

func (e Environment) scaleCount(count int) int { return max(1, count*e.Size/100) }

func (e Environment) generateData(size int) []byte {
	data := make([]byte, size)
	for index := range data {
		data[index] = byte(e.Random.Uint32())
	}
	return data
}

// runWorkers calls work for each worker in parallel.
func (e Environment) runWorkers(ctx context.Context, work func(ctx context.Context, worker int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for worker := range e.WorkerCount {
		group.Go(func() error { return work(ctx, worker) })
	}
	return group.Wait()
}

// WriteFiles creates the files, whose keys are paths relative to directory.
func WriteFiles(ctx context.Context, directory string, files map[string][]byte) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for name, data := range files {
		group.Go(func() error {
			path := filepath.Join(directory, name)
			if err := errors.Join(ctx.Err(), os.MkdirAll(filepath.Dir(path), 0o755)); err != nil {
				return err
			}
			return os.WriteFile(path, data, 0o644)
		})
	}
	return group.Wait()
}

// CheckFiles compares each of files with what directory holds.
func CheckFiles(directory string, files map[string][]byte) error {
	for name, expected := range files {
		if actual, err := os.ReadFile(filepath.Join(directory, name)); err != nil || !bytes.Equal(actual, expected) {
			return errors.Join(fmt.Errorf("%w: %s in %s differs from the %d bytes expected", ErrWrongResult, name, directory, len(expected)), err)
		}
	}
	return nil
}

// RunCommand returns the output of a command that runs in directory and reads input.
func RunCommand(ctx context.Context, directory string, input []byte, arguments ...string) ([]byte, error) {
	// The shell changes the directory after its exec. With Cmd.Dir, the vforked
	// child would make file calls while this thread cannot be preempted.
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", `cd -- "$0" && exec "$@"`, directory}, arguments...)...)
	command.Env = append(os.Environ(), "CDPATH=", "LC_ALL=C", "GIT_CONFIG_GLOBAL=/dev/null", "GIT_CONFIG_NOSYSTEM=1")
	// Cancellation kills the descendants too, so that nothing writes to the tree afterwards.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	var messages bytes.Buffer
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s in %s: %w\n%s", arguments[0], directory, err, &messages)
	}
	return output, nil
}

// CompileProgram builds C source as the program name in directory, and returns its path.
func CompileProgram(ctx context.Context, directory, name string, source []byte) (string, error) {
	_, err := RunCommand(ctx, directory, source, "cc", "-O2", "-x", "c", "-o", name, "-")
	return filepath.Join(directory, name), err
}

// expectOutput runs a command in directory, and compares its output.
func expectOutput(ctx context.Context, directory, expected string, arguments ...string) error {
	output, err := RunCommand(ctx, directory, nil, arguments...)
	if err == nil && string(output) != expected {
		return fmt.Errorf("%w: %s printed %.200q, expected %q", ErrWrongResult, arguments[0], output, expected)
	}
	return err
}
