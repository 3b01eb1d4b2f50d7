// Package fault_test injects faults into a real cluster while processes use its
// mounts. docs/guarantees.md lists what each test establishes.
package fault_test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/history"
	"nelmark.example/nelfs/test/testcluster"
)

// historyProgram is the path of nelfs-history. It is built without the race
// detector, which would slow the search tenfold.
var historyProgram string

func TestMain(m *testing.M) {
	if name := os.Getenv(jobVariable); name != "" {
		runJobProcess(name, os.Args[1], os.Args[2])
		return
	}
	directory, err := os.MkdirTemp("", "nelfs-history")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	historyProgram = filepath.Join(directory, "nelfs-history")
	if output, err := exec.Command("go", "build", "-o", historyProgram, "../history/nelfs-history").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build nelfs-history: %v\n%s", err, output))
	}
	m.Run()
}

// startCluster starts a cluster whose servers know the workload's users.
func startCluster(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	directory := t.TempDir()
	options.PasswdFile, options.GroupFile = filepath.Join(directory, "passwd"), filepath.Join(directory, "group")
	require.NoError(t, history.WriteAccounts(options.PasswdFile, options.GroupFile))
	return testcluster.Start(t, options)
}

// getMountPaths returns the first volume's path on each of clientCount mounts.
func getMountPaths(cluster *testcluster.Cluster, clientCount int) (paths []string) {
	for client := range clientCount {
		paths = append(paths, cluster.GetMountPath(client, 0))
	}
	return paths
}

// process is a child process that runs until it receives SIGTERM.
type process struct {
	command        *exec.Cmd
	stdout, stderr bytes.Buffer
	exited         chan struct{}
	err            error // set before exited is closed
}

func startProcess(t *testing.T, command *exec.Cmd) *process {
	p := &process{command: command, exited: make(chan struct{})}
	command.Stdout, command.Stderr = &p.stdout, &p.stderr
	require.NoError(t, command.Start())
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	t.Cleanup(func() { _ = command.Process.Kill() }) // It has exited unless the test failed.
	return p
}

func (p *process) requireRunning(t *testing.T) {
	select {
	case <-p.exited:
		t.Fatalf("%v exited early: %v\n%s", p.command, p.err, &p.stderr)
	default:
	}
}

// stopProcesses terminates the processes and requires that each succeeds.
func stopProcesses(t *testing.T, processes []*process) {
	for _, p := range processes {
		p.requireRunning(t)
		require.NoError(t, p.command.Process.Signal(unix.SIGTERM))
	}
	for _, p := range processes {
		<-p.exited
		require.NoError(t, p.err, "%v\n%s", p.command, &p.stderr)
	}
}

// waitUntil polls until condition holds. Its timeout only ends a failed test.
func waitUntil(t *testing.T, timeout time.Duration, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(t, time.Now().Before(deadline), "expected within %v: %s", timeout, description)
	}
}
