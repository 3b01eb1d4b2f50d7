package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// verdict is the first word of a job's line in the report.
type verdict string

const (
	verdictPassed          verdict = "ok"
	verdictExpectedFailure verdict = "xfail" // an open bug has shown its symptom
	verdictBugNotShown     verdict = "xpass" // an open bug has not, as races may
	verdictSkipped         verdict = "skip"  // the test, or one of its subtests
	verdictFailed          verdict = "FAIL"
	verdictInterrupted     verdict = "interrupted"
)

// job is one top-level test or one script.
type job struct {
	name        string
	packagePath string // relative to the module
	command     command
	cpuCount    int // the size of its affinity, or 0 for that of the runner
	// classify judges a command that has ended by itself.
	classify func(exitStatus int, output string) verdict
	cost     cost // set by the scheduler
}

// result is the outcome of one execution of a job.
type result struct {
	job          *job
	verdict      verdict
	reason       string // how the command ended
	output       string
	usage        cost
	logDirectory string
}

// outputFileName is the file in a job's log directory that has its standard output and error.
const outputFileName = "output"

// execute runs the job under a supervisor, which inherits claim and so holds it until its cleanup has
// ended. onStart receives the supervisor's process ID. The end of ctx, or of this process, ends the job.
func (j *job) execute(ctx context.Context, claim *os.File, logDirectory string, onStart func(pid int)) result {
	r := result{job: j, verdict: verdictFailed, logDirectory: logDirectory}
	exit, err := j.runSupervisor(ctx, claim, logDirectory, onStart)
	output, readErr := os.ReadFile(filepath.Join(logDirectory, outputFileName))
	r.output, r.reason = string(output), exit.Description
	r.usage = cost{duration: exit.Duration, resources: resources{
		CPUs: exit.CPUTime.Seconds() / max(exit.Duration, time.Millisecond).Seconds(), MemoryMiB: float64(exit.MaxTmpfsSize >> 20),
	}}
	switch err := errors.Join(err, readErr); {
	case err != nil:
		r.reason = err.Error()
	case exit.WasInterrupted:
		r.verdict = verdictInterrupted
	case !exit.HasTimedOut:
		r.verdict = j.classify(exit.Status, r.output)
	}
	return r
}

func (j *job) runSupervisor(ctx context.Context, claim *os.File, logDirectory string, onStart func(pid int)) (exit exitReport, _ error) {
	request, err := json.Marshal(supervisorRequest{Command: j.command, LogDirectory: logDirectory})
	if err := errors.Join(err, os.Mkdir(logDirectory, 0o755)); err != nil {
		return exit, err
	}
	var stdout, stderr bytes.Buffer
	supervisor := exec.CommandContext(ctx, "/proc/self/exe", superviseCommand, string(request))
	supervisor.Stdout, supervisor.Stderr, supervisor.ExtraFiles = &stdout, &stderr, []*os.File{claim}
	// With CLONE_NEWNS in Unshareflags, Go also makes every mount private.
	supervisor.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Unshareflags: syscall.CLONE_NEWNS}
	stdin, err := supervisor.StdinPipe()
	if err != nil {
		return exit, err
	}
	supervisor.Cancel = stdin.Close
	if err := supervisor.Start(); err != nil {
		return exit, fmt.Errorf("start a supervisor in a new mount namespace: %w", err)
	}
	onStart(supervisor.Process.Pid)
	waitErr := supervisor.Wait()
	decodeErr := json.Unmarshal(stdout.Bytes(), &exit)
	if !supervisor.ProcessState.Success() {
		return exit, fmt.Errorf("%s; supervisor: %w: %s", exit.Description, waitErr, &stderr)
	}
	return exit, decodeErr
}
