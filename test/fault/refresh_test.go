package fault_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// A resize waits for the other clients that have the file open, and the rename
// of a directory for those that work in it.

func openLog(t *testing.T, directory string) *os.File {
	log := workload.MustGet(os.OpenFile(directory+"/log", os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o644))
	t.Cleanup(func() { log.Close() })
	return log
}

func TestPausedReaderDelaysWriterOnlyOnce(t *testing.T) {
	t.Parallel()
	const writeCount = 50
	cluster := testcluster.Start(t, testcluster.Options{})
	writer, reader := openLog(t, cluster.GetMountPath(0, 0)), openLog(t, cluster.GetMountPath(1, 0))
	cluster.PauseNode("client1")
	start := time.Now()
	for range writeCount {
		workload.MustGet(writer.WriteString("x"))
	}
	duration := time.Since(start)
	cluster.ResumeNode("client1")
	require.Less(t, duration, workload.CallTimeLimit)
	waitForCachedSize(t, reader, writeCount)
}

func waitForCachedSize(t *testing.T, file *os.File, size int) {
	workload.WaitUntil(t, workload.CallTimeLimit, fmt.Sprint("the kernel has the size ", size), func() bool {
		return workload.MustGet(unix.IoctlGetInt(int(file.Fd()), unix.TIOCINQ)) == size // FIONREAD
	})
}

func TestChangesDuringPartitionAreRefreshed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Proxy: true})
	first, second := cluster.GetMountPath(0, 0), cluster.GetMountPath(1, 0)
	require.NoError(t, os.Mkdir(first+"/old", 0o755))
	command := exec.Command("sleep", "1000")
	command.Dir = second + "/old"
	require.NoError(t, command.Start())
	defer func() { require.ErrorAs(t, errors.Join(command.Process.Kill(), command.Wait()), new(*exec.ExitError)) }()

	writer, reader := openLog(t, first), openLog(t, second)

	proxy := cluster.GetProxy(1, 0)
	proxy.SetBlocked(true, true)
	require.NoError(t, unix.Rename(first+"/old", first+"/new"))
	workload.MustGet(writer.WriteString("grown"))
	proxy.ResetConnections() // It discards the recalls.
	proxy.SetBlocked(false, false)
	workload.WaitUntil(t, workload.CallTimeLimit, "the working directory has its new name", func() bool {
		return workload.MustGet(os.Readlink(fmt.Sprintf("/proc/%d/cwd", command.Process.Pid))) == second+"/new"
	})
	waitForCachedSize(t, reader, len("grown"))
}

// A mount that dies in a refresh has a thread that waits for its own answer.
func TestMountKilledDuringRefreshLeavesNoCallerHanging(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	for range 5 {
		writer, reader := openLog(t, cluster.GetMountPath(0, 0)), openLog(t, cluster.GetMountPath(1, 0))
		written := make(chan error)
		go func() {
			var err error
			for count := 0; count < 100 && err == nil; count++ {
				_, err = writer.WriteString("x")
			}
			written <- err
		}()
		time.Sleep(20 * time.Millisecond)
		cluster.KillNode("client1")
		_, err := reader.Stat()
		require.Error(t, err)
		require.NoError(t, <-written)
		cluster.StartNode("client1")
	}
}
