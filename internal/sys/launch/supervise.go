package launch

import (
	"errors"
	"os"
	"os/signal"
	"time"

	"golang.org/x/sys/unix"
)

// Result describes a command that has ended.
type Result struct {
	// ExitStatus is 128 plus the signal's number if that has killed it, as in a shell.
	ExitStatus int           `json:"exit_status"`
	Elapsed    time.Duration `json:"elapsed_ns"`
	CPUTime    time.Duration `json:"cpu_ns"` // of the descendants that have ended
}

// Supervise is Exec in a child, and returns when that has ended. This process adopts the command's
// orphans, so all of them stay its descendants. It must have no other child.
func Supervise(library string, arguments []string) (result Result, _ error) {
	executable, err := os.Executable()
	if err != nil {
		return result, err
	} else if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return result, os.NewSyscallError("prctl", err)
	}
	ignored, _ := listIgnoredSignals() // a stripped executable still starts the command
	for _, inherited := range ignored {
		if inherited != unix.SIGCHLD { // which would discard the command's status
			signal.Ignore(inherited)
		}
	}
	signals := make(chan os.Signal, 8)
	for _, caught := range []os.Signal{unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGHUP, unix.SIGUSR1, unix.SIGUSR2} {
		if !signal.Ignored(caught) { // as under nohup, which the command then inherits
			signal.Notify(signals, caught)
		}
	}
	command := []string{executable, "run"}
	if library != "" {
		command = append(command, "--library", library)
	}
	start := time.Now()
	child, err := os.StartProcess(executable, append(append(command, "--"), arguments...), &os.ProcAttr{Files: []*os.File{os.Stdin, os.Stdout, os.Stderr}})
	if err != nil {
		return result, err
	}
	signal.Ignore(unix.SIGPIPE) // The caller's output must not replace the command's status.
	go func() {
		for received := range signals {
			if received != unix.SIGINT && received != unix.SIGQUIT { // A terminal sends those to the command too.
				_ = child.Signal(received) // it may have ended
			}
		}
	}()
	var status unix.WaitStatus
	for pid := 0; pid != child.Pid; {
		if pid, err = unix.Wait4(-1, &status, 0, nil); err != nil && !errors.Is(err, unix.EINTR) {
			return result, os.NewSyscallError("wait4", err)
		}
	}
	if result.Elapsed, result.ExitStatus = time.Since(start), status.ExitStatus(); status.Signaled() {
		result.ExitStatus = 128 + int(status.Signal())
	}
	var usage unix.Rusage
	err = unix.Getrusage(unix.RUSAGE_CHILDREN, &usage)
	result.CPUTime = time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	return result, os.NewSyscallError("getrusage", err)
}
