package fault_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/fusectl"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// isInSystemCall reports whether a thread of the process is blocked in the system call with that number.
func isInSystemCall(pid, number int) bool {
	return slices.ContainsFunc(workload.MustGet(filepath.Glob(fmt.Sprintf("/proc/%d/task/*/syscall", pid))), func(path string) bool {
		registers, _ := os.ReadFile(path) // the thread may have exited
		return strings.HasPrefix(string(registers), fmt.Sprint(number, " "))
	})
}

func getOnlyChild(pid int) int {
	children := workload.MustGet(exec.Command("pgrep", "--parent", strconv.Itoa(pid)).Output())
	return workload.MustGet(strconv.Atoi(strings.TrimSpace(string(children))))
}

// prepareGroupKill returns a function that sends SIGKILL to a mount and its watchdog, as systemd and container runtimes do.
func prepareGroupKill(t *testing.T, pid int) func() {
	watchdogPID := getOnlyChild(pid)
	return func() {
		require.NoError(t, unix.Kill(watchdogPID, unix.SIGKILL))
		require.NoError(t, unix.Kill(pid, unix.SIGKILL))
	}
}

// The mount looks up the new path of a working directory, and is killed while that lookup waits for the server.
func TestMountKilledWithWatchdogDuringOwnCallLeavesNoCallerHanging(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Delay: 300 * time.Millisecond})
	first, second, pid := cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0), cluster.GetPID("client1")
	killMount := prepareGroupKill(t, pid)
	require.NoError(t, os.Mkdir(first+"/old", 0o755))
	command := exec.Command("sleep", "1000")
	command.Dir = second + "/old"
	require.NoError(t, command.Start())
	defer func() { require.ErrorAs(t, errors.Join(command.Process.Kill(), command.Wait()), new(*exec.ExitError)) }()
	renamed := make(chan error, 1)
	var isKilled atomic.Bool
	go func() { // Each lookup lasts one round trip, which a busy machine's polling can miss.
		err := unix.Rename(first+"/old", first+"/new")
		for err == nil && !isKilled.Load() {
			err = errors.Join(unix.Rename(first+"/new", first+"/old"), unix.Rename(first+"/old", first+"/new"))
		}
		renamed <- err
	}()
	workload.WaitUntil(t, workload.CallTimeLimit, "the mount waits for its own lookup", func() bool {
		return isInSystemCall(pid, unix.SYS_OPENAT2)
	})
	killMount()
	isKilled.Store(true)

	result := make(chan error, 1)
	go func() { result <- unix.Stat(second+"/new", new(unix.Stat_t)) }()
	select {
	case err := <-result:
		require.Contains(t, []error{unix.ENOTCONN, unix.ECONNABORTED}, err)
	case <-time.After(workload.CallTimeLimit):
		t.Errorf("stat is still blocked after %v", workload.CallTimeLimit)
		require.NoError(t, unix.Unmount(second, unix.MNT_FORCE|unix.MNT_DETACH))
	}
	cluster.WaitForExit("client1")
	cluster.StartNode("client1")
	require.NoError(t, <-renamed)
	require.DirExists(t, second+"/new")
}

// A thread that invalidates a dirty page waits inside a write to /dev/fuse. If the kernel's wait is
// not killable, that stays open, and without the watchdog only the next mount can abort the connection.
func TestNextMountAbortsPredecessorKilledDuringWriteback(t *testing.T) {
	m := createDirtyMapping(t, 0)
	pid, path := m.cluster.GetPID("client0"), m.cluster.GetMountPath(0, 0)+"/file"
	killMount := prepareGroupKill(t, pid)
	m.cluster.PauseNode(server)
	time.Sleep(6 * time.Second) // the mount loses its page lease, and waits for its writeback
	killMount()
	m.cluster.ResumeNode(server)
	result := make(chan error, 1)
	go func() { result <- unix.Stat(path, new(unix.Stat_t)) }()

	binary, configPath := testcluster.GetBinaryPath(t), m.cluster.GetConfigPath("client0")
	time.Sleep(time.Second)
	isBlocked := len(result) == 0
	t.Logf("the killed mount blocks its callers: %v", isBlocked)
	output, err := exec.Command(binary, "doctor", "--config", configPath).CombinedOutput()
	require.Equal(t, isBlocked, err != nil, "%s", output)
	require.Contains(t, string(output), map[bool]string{true: "was killed with its watchdog", false: "no process serves"}[isBlocked])
	require.NotContains(t, string(output), "volumes answer")

	successor := exec.Command(binary, "mount", "--config", configPath)
	successor.Stderr = t.Output()
	require.NoError(t, successor.Start())
	defer func() { require.NoError(t, errors.Join(successor.Process.Signal(unix.SIGTERM), successor.Wait())) }()
	workload.WaitUntil(t, workload.CallTimeLimit, "stat has returned", func() bool { return len(result) > 0 })
	require.Contains(t, []error{unix.ENOTCONN, unix.ECONNABORTED}, <-result)
	workload.WaitUntil(t, workload.CallTimeLimit, "the next mount serves", func() bool { return unix.Stat(path, new(unix.Stat_t)) == nil })
	workload.WaitUntil(t, workload.CallTimeLimit, "the killed process has exited", func() bool {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
		return len(threads) <= 1
	})
}

// The watchdog's drop of a dirty page waits for a WRITE that nobody answers. If the watchdog
// is killed during that wait, it keeps the connection open, although the mount has exited.
func TestNextMountAbortsConnectionOfKilledWatchdog(t *testing.T) {
	t.Parallel()
	m := createDirtyMapping(t, 0)
	pid, mountPath := m.cluster.GetPID("client0"), m.cluster.GetMountPath(0, 0)
	watchdogPID := getOnlyChild(pid)
	defer func() {
		if t.Failed() {
			require.NoError(t, fusectl.AbortBelow(mountPath, "fuse.nelfs"))
		}
	}()
	// The watchdog of a stopped mount makes the same drop, and no abort follows it.
	m.cluster.PauseNode("client0")
	workload.WaitUntil(t, workload.CallTimeLimit, "the watchdog drops the pages", func() bool { return isInSystemCall(watchdogPID, unix.SYS_WRITE) })
	require.NoError(t, errors.Join(unix.Kill(watchdogPID, unix.SIGKILL), unix.Kill(pid, unix.SIGKILL)))
	m.cluster.WaitForExit("client0")
	result := make(chan error, 1)
	go func() { result <- unix.Stat(mountPath+"/file", new(unix.Stat_t)) }()
	require.NoError(t, m.cluster.TryStartNode("client0"))
	workload.WaitUntil(t, workload.CallTimeLimit, "stat has returned", func() bool { return len(result) > 0 })
	require.Contains(t, []error{unix.ENOTCONN, unix.ECONNABORTED, nil}, <-result) // nil: it started after the next mount
	workload.WaitUntil(t, workload.CallTimeLimit, "the next mount serves", func() bool { return unix.Stat(mountPath+"/file", new(unix.Stat_t)) == nil })
}
