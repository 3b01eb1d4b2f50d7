package workload

import (
	"bufio"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/cproject"
	"nelmark.example/nelfs/internal/dev/bench/job"
)

//go:embed worker/worker.c
var workerSource []byte

//go:embed worker/stress.c
var stressSource []byte

// searchPath is the workers' whole environment, and omits the directories that only root can search.
const searchPath = "PATH=/usr/local/bin:/usr/bin:/bin"

// BuildWorker builds the workers' program in directory, and returns its path. It also
// brings the compiler and the interpreter into the page cache, so that no phase reads them from disk.
func BuildWorker(ctx context.Context, directory string) (string, error) {
	if _, err := job.RunCommand(ctx, directory, nil, "env", searchPath, "python3", "-I", "-S", "-c", ""); err != nil {
		return "", err
	}
	return job.CompileProgram(ctx, directory, "worker", slices.Concat(workerSource, stressSource))
}

// Worker is a running worker process. It is not safe for concurrent use.
type Worker struct {
	Index   int
	job     *Job
	root    string
	program string
	command *exec.Cmd
	input   io.WriteCloser
	output  *bufio.Scanner
	cpuTime time.Duration // at the latest report
}

// Outcome is one worker's run of one phase.
type Outcome struct {
	Elapsed, CPUTime time.Duration
}

// Call is a system call that a worker has timed. Start counts from the start of its phase.
type Call struct {
	Name           string
	Start, Latency time.Duration
}

// ReadClock returns the time on the workers' clock.
func ReadClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Linux always has this clock.
	return time.Duration(now.Nano())
}

// StartWorker starts a worker as its user, on the volumes in root, and returns when it is
// ready. commandLine ends with the program of BuildWorker. The end of ctx kills the worker.
func (j *Job) StartWorker(ctx context.Context, commandLine []string, root string, index int) (*Worker, error) {
	command := exec.CommandContext(ctx, commandLine[0], slices.Concat(commandLine[1:], []string{filepath.Join(root, GetShow(index))})...)
	command.Dir, command.Env = "/", []string{searchPath}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Credential: &syscall.Credential{Uid: getUserID(index), Gid: getGroupID(index), Groups: []uint32{licenseGroupID}}}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	command.Stderr = command.Stdout // Any message is then a wrong result, with its text.
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start worker %d as user %d, who needs access to the program: %w", index, getUserID(index), err)
	}
	worker := &Worker{Index: index, job: j, root: root, program: commandLine[len(commandLine)-1], command: command, input: input, output: bufio.NewScanner(output)}
	if _, err := worker.runSteps(nil, "", 0, nil); err != nil {
		worker.Stop()
		return nil, fmt.Errorf("start worker %d: %w", index, err)
	}
	return worker, nil
}

// Stop ends a worker that is not in a phase.
func (w *Worker) Stop() {
	_ = w.input.Close()
	_ = w.command.Wait() // RunPhase has reported any failure.
}

// RunPhase runs phase, checks what the worker prints, and passes on each call that the worker
// times. Elapsed counts from start, which is from ReadClock, also if there is an error.
func (w *Worker) RunPhase(phase Phase, start time.Duration, onCall func(Call)) (Outcome, error) {
	steps, expectedOutput := w.listSteps(phase)
	timeout := time.AfterFunc(w.job.PhaseTimeout, func() { _ = w.command.Cancel() }) // The worker may have just ended.
	outcome, err := w.runSteps(steps, expectedOutput, start, onCall)
	if !timeout.Stop() {
		err = fmt.Errorf("not finished within the timeout of %v", w.job.PhaseTimeout)
	}
	if err != nil {
		return outcome, fmt.Errorf("worker %d in %s: %w", w.Index, phase, err)
	}
	return outcome, nil
}

// listSteps returns the input lines of worker.c, as words.
func (w *Worker) listSteps(phase Phase) (steps [][]string, expectedOutput string) {
	software, show := filepath.Join(w.root, SoftwareVolume), filepath.Join(w.root, GetShow(w.Index))
	var step []string
	switch phase {
	case Launch:
		return [][]string{{"run", "python3", "-I", "-S", software + "/main.py"}, {"run", software + "/renderer/renderer"}}, w.job.LaunchOutput
	case Compile:
		step = []string{"run", "cc", "-pipe", "-c", fmt.Sprint("-DWORKER=", w.Index), "-o", filepath.Join(show, getObjectName(w.Index)), show + "/source/plugin.c"}
		for _, directory := range cproject.ListIncludeDirectories() {
			step = append(step, "-I"+filepath.Join(software, directory))
		}
	case Load:
		checksums := w.job.AssetChecksums[GetShow(w.Index)]
		popularity := rand.NewZipf(rand.New(rand.NewPCG(w.job.Seed, uint64(w.Index))), 1.01, 1, uint64(len(checksums)-1))
		step = []string{"load"}
		for range assetsPerWorker {
			asset := popularity.Uint64()
			step, expectedOutput = append(step, fmt.Sprint(asset)), expectedOutput+fmt.Sprintln(checksums[asset])
		}
	case Publish:
		step = []string{"publish", fmt.Sprint(w.job.Seed)}
		for _, frame := range w.job.listFrames(w.Index) {
			step = append(step, fmt.Sprint(frame))
		}
	default:
		step = w.getStressStep(phase)
	}
	return [][]string{step}, expectedOutput
}

func (w *Worker) runSteps(steps [][]string, expectedOutput string, start time.Duration, onCall func(Call)) (Outcome, error) {
	var input, output strings.Builder
	for _, step := range steps {
		input.WriteString(strings.Join(step, "\t") + "\n")
	}
	_, _ = io.WriteString(w.input, input.String()+"report\n") // The output of a worker that has ended ends too.
	for w.output.Scan() {
		var name string
		var first, second int64
		line := w.output.Text()
		if _, err := fmt.Sscanf(line, "@call %d %d %s", &first, &second, &name); err == nil {
			onCall(Call{name, time.Duration(first) - start, time.Duration(second)})
		} else if _, err := fmt.Sscanf(line, "@done %d %d", &first, &second); err == nil {
			outcome := Outcome{time.Duration(first) - start, time.Duration(second) - w.cpuTime}
			w.cpuTime = time.Duration(second)
			if output.String() != expectedOutput {
				return outcome, fmt.Errorf("%w: printed %.500q, expected %q", job.ErrWrongResult, &output, expectedOutput)
			}
			return outcome, nil
		} else {
			output.WriteString(line + "\n")
		}
	}
	return Outcome{Elapsed: ReadClock() - start}, fmt.Errorf("ended after printing %.500q", &output)
}
