package fault_test

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// Once a mount that has missed recalls returns from a call, its mappings and sizes are current.
// The test keeps descriptors on a paused mount, so it does not run in parallel.
func TestResumedClientRefreshesBeforeItsNextCall(t *testing.T) {
	const fileCount = 100
	cluster := testcluster.Start(t, testcluster.Options{})
	getPath := func(client int, name string, index int) string {
		return fmt.Sprint(cluster.GetMountPath(client, 0), "/", name, index)
	}
	mappings, logs := make([][]byte, fileCount), make([]*os.File, fileCount)
	for index := range fileCount {
		for _, name := range []string{"mapped", "log"} {
			require.NoError(t, os.WriteFile(getPath(0, name, index), []byte("o"), 0o644))
		}
		logs[index] = workload.MustGet(os.Open(getPath(1, "log", index)))
		defer logs[index].Close()
		mapped := workload.MustGet(os.Open(getPath(1, "mapped", index)))
		mappings[index] = workload.MustGet(unix.Mmap(int(mapped.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED))
		defer func() { require.NoError(t, unix.Munmap(mappings[index])) }()
		require.NoError(t, mapped.Close())
	}
	loadByte := func(index int) string {
		loaded := make([]byte, 1)
		require.NoError(t, workload.CopyInKernel(loaded, mappings[index]))
		return string(loaded)
	}
	writeByte := func(path string, offset int64) {
		file := workload.MustGet(os.OpenFile(path, os.O_WRONLY, 0))
		workload.MustGet(file.WriteAt([]byte("n"), offset))
		require.NoError(t, file.Close())
	}
	for index := range fileCount {
		require.Equal(t, "o", loadByte(index))
	}

	cluster.PauseNode("client1")
	for index := range fileCount {
		writeByte(getPath(0, "mapped", index), 0)
		writeByte(getPath(0, "log", index), 1)
	}
	cluster.ResumeNode("client1")
	last := fileCount - 1 // its recalls are at the end of their queues
	workload.MustGet(logs[last].ReadAt(make([]byte, 1), 0))
	require.Equal(t, 2, workload.MustGet(unix.IoctlGetInt(int(logs[last].Fd()), unix.TIOCINQ)), "the kernel's size") // FIONREAD
	workload.MustGet(os.Stat(getPath(1, "mapped", last)))
	require.Equal(t, "n", loadByte(last))
}

const overdueDelay = 2 * time.Second // a call waits no longer for the recalls of other files

// checkSizesAfterResume resumes a client and runs call on it. The kernel must then have expectedSize for each of readers.
func checkSizesAfterResume(t *testing.T, cluster *testcluster.Cluster, client int, call func() error, readers []int, expectedSize int) {
	start := time.Now()
	cluster.ResumeNode(fmt.Sprint("client", client))
	assert.NoError(t, call())
	if time.Since(start) < overdueDelay {
		hasOldSize := func(reader int) bool { return workload.MustGet(unix.IoctlGetInt(reader, unix.TIOCINQ)) != expectedSize } // FIONREAD
		assert.False(t, slices.ContainsFunc(readers, hasOldSize), "the kernel of client %d has an old size", client)
	}
}

// Each call can show another client's change, so the kernel must have every earlier size when it returns.
func TestEachKindOfReplyFollowsMissedRefresh(t *testing.T) {
	const oldSize, newSize = 1 << 16, 2 << 16
	localOutput := workload.MustGet(unix.MemfdCreate("output", unix.MFD_CLOEXEC))
	defer unix.Close(localOutput)
	calls := []func(root string, flag, output int) error{
		func(_ string, flag, _ int) error {
			_, err := unix.Sendfile(localOutput, flag, new(int64), 1)
			return err
		},
		func(_ string, flag, output int) error {
			_, err := unix.CopyFileRange(flag, new(int64), output, nil, 1, 0)
			return err
		},
		func(_ string, flag, _ int) error {
			_, err := unix.Flistxattr(flag, nil)
			return err
		},
		func(root string, _, _ int) error {
			_, err := os.Readlink(root + "/link")
			return err
		},
	}
	// The refreshes of logCount files take several round trips, so each call can overtake the last.
	const logCount = 130
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1 + len(calls), Delay: 5 * time.Millisecond})
	openFile := func(client int, name string, flags int) int {
		descriptor := workload.MustGet(unix.Open(cluster.GetMountPath(client, 0)+"/"+name, flags|unix.O_CLOEXEC, 0o644))
		t.Cleanup(func() { unix.Close(descriptor) })
		return descriptor
	}
	writerClient, writers := len(calls), make([]int, logCount)
	workload.MustGet(unix.Write(openFile(writerClient, "flag", unix.O_WRONLY|unix.O_CREAT), []byte("x")))
	require.NoError(t, os.Symlink("flag", cluster.GetMountPath(writerClient, 0)+"/link"))
	var group sync.WaitGroup
	resizeLogs := func(size int64) {
		for _, writer := range writers {
			group.Go(func() { assert.NoError(t, unix.Ftruncate(writer, size)) })
		}
		group.Wait()
	}
	for index := range writers {
		writers[index] = openFile(writerClient, fmt.Sprint("log", index), unix.O_WRONLY|unix.O_CREAT)
	}
	resizeLogs(oldSize)

	checks := make([]func(), len(calls))
	for client, call := range calls {
		flag, output := openFile(client, "flag", unix.O_RDONLY), openFile(client, fmt.Sprint("copy", client), unix.O_WRONLY|unix.O_CREAT)
		readers := make([]int, logCount)
		for index := range readers {
			group.Go(func() { readers[index] = openFile(client, fmt.Sprint("log", index), unix.O_RDONLY) })
		}
		group.Wait()
		checks[client] = func() {
			checkSizesAfterResume(t, cluster, client, func() error { return call(cluster.GetMountPath(client, 0), flag, output) }, readers, newSize)
		}
		cluster.PauseNode(fmt.Sprint("client", client))
	}
	resizeLogs(newSize)
	for _, check := range checks {
		check()
	}
}

// openSharedLogs creates empty files on client 0, and opens each for reading on client 1.
func openSharedLogs(t *testing.T, cluster *testcluster.Cluster) (writers []*os.File, readers []int) {
	const fileCount = 40 // more than a new connection refreshes without pacing
	for index := range fileCount {
		writer := workload.MustGet(os.Create(fmt.Sprint(cluster.GetMountPath(0, 0), "/log", index)))
		t.Cleanup(func() { writer.Close() })
		reader := workload.MustGet(os.Open(fmt.Sprint(cluster.GetMountPath(1, 0), "/log", index)))
		t.Cleanup(func() { reader.Close() })
		writers, readers = append(writers, writer), append(readers, int(reader.Fd()))
	}
	return writers, readers
}

// A restarted server does not know a client's open files until they are reasserted.
func TestResizeBeforeReassertionReachesReader(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Delay: 5 * time.Millisecond})
	writers, readers := openSharedLogs(t, cluster)
	cluster.PauseNode("client1")
	cluster.KillNode(server)
	cluster.StartNode(server)
	for _, writer := range writers {
		workload.MustGet(writer.WriteString("x"))
	}
	checkSizesAfterResume(t, cluster, 1, func() error {
		_, err := unix.Pread(readers[0], make([]byte, 1), 0)
		return err
	}, readers, 1)
}

// The reader makes no call, so only the write's wait can give its kernel the size.
func TestWriteAfterRestartWaitsForReaderThatHadPages(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Delay: 50 * time.Millisecond})
	writer, reader := openLogWithFlags(t, cluster, 0, unix.O_WRONLY|unix.O_APPEND), openLogWithFlags(t, cluster, 1, unix.O_RDONLY)
	sendFile := listSizeReaders(t, cluster, 1, reader)["sendfile"]
	workload.MustGet(unix.Write(writer, []byte("x")))
	require.Equal(t, 1, workload.MustGet(sendFile()))
	workload.MustGet(unix.Write(writer, []byte("x"))) // which recalls the page
	require.NoError(t, unix.Fsync(writer))
	cluster.PauseNode("client1")
	cluster.KillNode(server)
	start := time.Now()
	cluster.StartNode(server)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		time.Sleep(time.Second)
		cluster.ResumeNode("client1")
	})
	workload.MustGet(unix.Write(writer, []byte("x")))
	if time.Since(start) < recall.AnswerTimeout { // a later client counts as silent
		require.Equal(t, 3, workload.MustGet(unix.IoctlGetInt(reader, unix.TIOCINQ))) // FIONREAD
	}
}
