package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/artifact"
)

// A supervisor is this program again, in a job's mount namespace. It is a child subreaper, so every
// process of the job stays its descendant, daemons included. It therefore needs no cgroup to end them
// or to sum their CPU time, and no PID namespace, in which the product's BPF program would not work.

const (
	superviseCommand = "supervise"
	claimDescriptor  = 3
	// testSessionNice gives a test's session three times the CPU weight of each node that it starts.
	// See journal/test-cpu-share.md.
	testSessionNice = -5
	// dumpTimeout bounds the wait for goroutine dumps after SIGQUIT.
	dumpTimeout = 10 * time.Second
	// exitTimeout bounds the wait for the remaining processes of a command that has succeeded.
	exitTimeout         = 2 * time.Second
	tmpfsSampleInterval = 250 * time.Millisecond
)

// command describes a job's process.
type command struct {
	Arguments   []string
	Directory   string
	Environment []string // in addition to the runner's
	Timeout     time.Duration
	SessionNice int  // for the kernel's autogroups
	UsesTmpfs   bool // for the disk images of its clusters
}

// confineTo returns c with the affinity cpus, or unchanged if cpus is empty.
func (c command) confineTo(cpus []int) command {
	var numbers []string
	for _, cpu := range cpus {
		numbers = append(numbers, strconv.Itoa(cpu))
	}
	if len(cpus) > 0 {
		c.Arguments = append([]string{"taskset", "--cpu-list", strings.Join(numbers, ",")}, c.Arguments...)
	}
	return c
}

type supervisorRequest struct {
	Command      command
	LogDirectory string
}

// exitReport is the supervisor's standard output.
type exitReport struct {
	Status                      int // -1 unless the command has called exit
	Description                 string
	HasTimedOut, WasInterrupted bool
	Duration, CPUTime           time.Duration
	MaxTmpfsSize                int64
}

// runSupervisor returns the process's exit status.
func runSupervisor(encodedRequest string) int {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // unlike SIG_IGN, a handler is not inherited
	var request supervisorRequest
	report := exitReport{Status: -1}
	err := json.Unmarshal([]byte(encodedRequest), &request)
	if err == nil {
		err = supervise(request, &report)
	}
	if err := errors.Join(err, json.NewEncoder(os.Stdout).Encode(report)); err != nil {
		fmt.Fprintln(os.Stderr, err)
		return 1
	}
	return 0
}

func supervise(request supervisorRequest, report *exitReport) (err error) {
	runtime.LockOSThread() // Pdeathsig applies to the thread that forks
	syscall.CloseOnExec(claimDescriptor)
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return os.NewSyscallError("prctl(PR_SET_CHILD_SUBREAPER)", err)
	}
	box, err := createSandbox()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, box.remove()) }()
	startTime := time.Now()
	pid, err := startCommand(request, box)
	if err != nil {
		return err
	}
	commandStatus, allExited := reapChildren(pid)
	waitForCommand(request.Command.Timeout, commandStatus, box, report)
	report.Duration = time.Since(startTime)
	switch {
	case report.HasTimedOut || report.WasInterrupted:
		signalDescendants(unix.SIGQUIT, unix.SIGCONT)
		waitForClose(allExited, dumpTimeout)
	case report.Status == 0:
		waitForClose(allExited, exitTimeout)
	}
	if err := box.killProcesses(allExited); err != nil {
		return err
	}
	var usage unix.Rusage
	err = errors.Join(unix.Getrusage(unix.RUSAGE_CHILDREN, &usage), box.detachDevices())
	report.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	if err == nil && report.Status != 0 {
		err = box.saveLogs(request.LogDirectory)
	}
	return err
}

func startCommand(request supervisorRequest, box *sandbox) (pid int, _ error) {
	output, err := os.OpenFile(filepath.Join(request.LogDirectory, outputFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return 0, err
	}
	defer output.Close()
	c := request.Command
	process := exec.Command(c.Arguments[0], c.Arguments[1:]...)
	process.Dir, process.Stdout, process.Stderr = c.Directory, output, output
	process.Env = slices.Concat(process.Environ(), c.Environment, []string{"TMPDIR=" + box.diskDirectory, artifact.MemoryDirectoryVariable + "="})
	if c.UsesTmpfs {
		process.Env = append(process.Env, artifact.MemoryDirectoryVariable+"="+box.memoryDirectory)
	}
	process.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return 0, err
	}
	// A kernel without autogroups lacks the file, and does not share the CPUs by session.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", process.Process.Pid), fmt.Append(nil, c.SessionNice), 0)
	return process.Process.Pid, nil
}

// reapChildren delivers the status of commandPID, and closes allExited when no descendant is left.
func reapChildren(commandPID int) (commandStatus <-chan unix.WaitStatus, allExited <-chan struct{}) {
	statuses, done := make(chan unix.WaitStatus, 1), make(chan struct{})
	go func() {
		defer close(done)
		for {
			var status unix.WaitStatus
			switch pid, err := unix.Wait4(-1, &status, unix.WALL, nil); {
			case errors.Is(err, unix.ECHILD):
				return
			case pid == commandPID:
				statuses <- status
				commandPID = 0 // the ID may be reused
			}
		}
	}()
	return statuses, done
}

// waitForCommand returns at the command's exit, its timeout, or the end of the standard input, which is the runner's pipe.
func waitForCommand(timeout time.Duration, commandStatus <-chan unix.WaitStatus, box *sandbox, report *exitReport) {
	inputClosed := make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin) // an error ends the input too
		close(inputClosed)
	}()
	deadline, samples := time.After(timeout), time.Tick(tmpfsSampleInterval)
	for {
		select {
		case <-samples:
			report.MaxTmpfsSize = max(report.MaxTmpfsSize, box.getTmpfsSize())
			continue
		case status := <-commandStatus:
			report.Status, report.Description = status.ExitStatus(), fmt.Sprint("exit status ", status.ExitStatus())
			if status.Signaled() {
				report.Description = fmt.Sprint("signal: ", status.Signal())
			}
		case <-deadline:
			report.HasTimedOut, report.Description = true, fmt.Sprint("timeout after ", timeout)
		case <-inputClosed:
			report.WasInterrupted, report.Description = true, "interrupted"
		}
		return
	}
}

// waitForClose reports whether channel was closed within timeout.
func waitForClose(channel <-chan struct{}, timeout time.Duration) bool {
	select {
	case <-channel:
		return true
	case <-time.After(timeout):
		return false
	}
}
