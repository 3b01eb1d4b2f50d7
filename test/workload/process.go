// Package workload runs processes on a cluster's mounts, and verifies what they
// did, for the tests that inject faults.
package workload

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/artifact"
	"nelmark.example/nelfs/test/history"
	"nelmark.example/nelfs/test/testcluster"
)

// historyProgram is the path of nelfs-history. It is built without the race
// detector, which would slow the search tenfold.
var historyProgram string

// RunMain is the TestMain of a package that uses workloads. Its directory must be in test/.
func RunMain(m *testing.M) {
	if name := os.Getenv(jobVariable); name != "" {
		runJobProcess(name, os.Args[1], os.Args[2])
		return
	}
	if options := os.Getenv(hotFileVariable); options != "" {
		runHotFileClient(options)
		return
	}
	if path := os.Getenv(mapperVariable); path != "" {
		runMapper(path)
		return
	}
	historyProgram = MustGet(artifact.Get("nelfs-history", artifact.BuildProgram(".", "../history/nelfs-history")))
	m.Run()
}

// StartCluster starts a cluster whose servers know the workload's users.
func StartCluster(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	directory := t.TempDir()
	options.PasswdFile, options.GroupFile = filepath.Join(directory, "passwd"), filepath.Join(directory, "group")
	require.NoError(t, history.WriteAccounts(options.PasswdFile, options.GroupFile))
	return testcluster.Start(t, options)
}

// Process is a child process that runs until it receives SIGTERM.
type Process struct {
	command        *exec.Cmd
	stdout, stderr bytes.Buffer
	Exited         chan struct{}
	Err            error // set before Exited is closed
}

// StartProcess kills the process at the end of the test, or when the test process dies.
func StartProcess(t *testing.T, command *exec.Cmd) *Process {
	p := &Process{command: command, Exited: make(chan struct{})}
	if command.Stdout == nil {
		command.Stdout = &p.stdout
	}
	command.Stderr = &p.stderr
	if command.SysProcAttr == nil {
		command.SysProcAttr = new(unix.SysProcAttr)
	}
	command.SysProcAttr.Pdeathsig = unix.SIGKILL
	startResult := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig is sent when the parent's thread exits
		defer runtime.UnlockOSThread()
		startResult <- command.Start()
		p.Err = command.Wait()
		close(p.Exited)
	}()
	require.NoError(t, <-startResult)
	t.Cleanup(func() { _ = command.Process.Kill() }) // It has exited unless the test failed.
	return p
}

// RequireRunning fails the test if the process has exited.
func (p *Process) RequireRunning(t *testing.T) {
	select {
	case <-p.Exited:
		t.Fatalf("%v exited early: %v\n%s", p.command, p.Err, &p.stderr)
	default:
	}
}

// StopProcesses terminates the processes and requires that each succeeds.
func StopProcesses(t *testing.T, processes []*Process) {
	for _, p := range processes {
		p.RequireRunning(t)
		require.NoError(t, p.command.Process.Signal(unix.SIGTERM))
	}
	for _, p := range processes {
		<-p.Exited
		require.NoError(t, p.Err, "%v\n%s", p.command, &p.stderr)
	}
}

// WaitUntil polls until condition holds. Its timeout only ends a failed test.
func WaitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "expected within %v: %s", timeout, description)
	}
}
