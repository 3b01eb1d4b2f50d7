package fault_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// A lock call that may block has no time limit, but its writeback and its attempt share one timeout.
func TestUnlockWithDirtyPagesEndsInTime(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1})
	resultDirectory := t.TempDir() // an exit status would follow the closes, which have their own timeout
	changes := [][2]string{{"lockf", "LOCK_UN"}, {"lockf", "LOCK_SH"}, {"flock", "LOCK_UN"}}
	var programs []*pausedProgram
	for index, change := range changes {
		setup := fmt.Sprintf("f = os.open(NAME, os.O_RDWR); m = mmap.mmap(f, 0); fcntl.%s(f, fcntl.LOCK_EX); m[0] = ord('x')", change[0])
		call := fmt.Sprintf("try:\n  fcntl.%s(f, fcntl.%s)\nexcept TimeoutError:\n  os.mkdir('%s/%d')", change[0], change[1], resultDirectory, index)
		programs = append(programs, startOnOwnFile(t, cluster.GetMountPath(0, 0), fmt.Sprint("file", index), [2]string{setup, call}))
	}
	cluster.PauseNode(server)
	defer cluster.ResumeNode(server)
	for _, program := range programs {
		program.resume()
	}
	workload.WaitUntil(t, workload.CallTimeLimit, "each call has given ETIMEDOUT", func() bool {
		return len(workload.MustGet(os.ReadDir(resultDirectory))) == len(changes)
	})
}

// Such a signal is pending only for its thread, which takes it before it closes the locked file.
func TestSignalToThreadEndsHardUnlock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1, IsHard: true})
	directory := cluster.GetMountPath(0, 0)
	const lock = "fcntl.lockf(os.open('file', os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB)"
	program := startOnOwnFile(t, directory, "file", [2]string{lock, "pass"})
	cluster.KillNode(server)
	workload.WaitUntil(t, workload.CallTimeLimit, "the mount has noticed", func() bool { return strings.Contains(cluster.ReadLog("client0"), "no connection") })
	pid := program.command.Process.Pid
	require.NoError(t, unix.Tgkill(pid, pid, unix.SIGTERM))
	require.EqualError(t, program.waitForExit(t), "signal: terminated")

	cluster.StartNode(server)
	locker := startPython(t, directory, "pass", lock)
	locker.resume()
	require.NoError(t, locker.waitForExit(t), "the killed process has kept its lock")
}
