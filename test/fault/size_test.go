package fault_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

func openLogWithFlags(t *testing.T, cluster *testcluster.Cluster, client, flags int) int {
	descriptor := workload.MustGet(unix.Open(cluster.GetMountPath(client, 0)+"/log", flags|unix.O_CREAT|unix.O_CLOEXEC, 0o644))
	t.Cleanup(func() { unix.Close(descriptor) })
	return descriptor
}

// listSizeReaders returns the calls that the kernel ends at its cached size. Each reads reader from its start.
func listSizeReaders(t *testing.T, cluster *testcluster.Cluster, client, reader int) map[string]func() (int, error) {
	const maxSize = 32 << 10
	output := workload.MustGet(unix.Open(fmt.Sprint(cluster.GetMountPath(client, 0), "/copy", client), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644))
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC|unix.O_NONBLOCK))
	t.Cleanup(func() { require.NoError(t, errors.Join(unix.Close(output), unix.Close(pipe[0]), unix.Close(pipe[1]))) })
	return map[string]func() (int, error){
		"copy_file_range": func() (int, error) { return unix.CopyFileRange(reader, new(int64), output, new(int64), maxSize, 0) },
		"sendfile":        func() (int, error) { return unix.Sendfile(output, reader, new(int64), maxSize) },
		"splice": func() (int, error) {
			count, err := unix.Splice(reader, new(int64), pipe[1], nil, maxSize, 0)
			if err != nil || count == 0 {
				return 0, err
			}
			return unix.Read(pipe[0], make([]byte, maxSize))
		},
	}
}

func TestSizesAreCurrentWithManyClients(t *testing.T) {
	t.Parallel()
	const clientCount = 19
	cluster := testcluster.Start(t, testcluster.Options{Clients: clientCount})
	var writers, readers []int
	for client := range clientCount {
		writers = append(writers, openLogWithFlags(t, cluster, client, unix.O_WRONLY|unix.O_APPEND))
	}
	for index, writer := range writers {
		workload.MustGet(unix.Write(writer, []byte("x")))
		require.EqualValues(t, index+1, workload.MustGet(unix.Seek(writer, 0, io.SeekCurrent)))
	}
	for client := range clientCount {
		readers = append(readers, openLogWithFlags(t, cluster, client, unix.O_RDONLY))
	}
	size := clientCount
	for client, reader := range readers {
		for name, readAll := range listSizeReaders(t, cluster, client, reader) {
			size += workload.MustGet(unix.Write(writers[0], []byte("x")))
			require.Equal(t, size, workload.MustGet(readAll()), "%s on client %d", name, client)
		}
	}
}

func TestClientWithoutOpenFileDelaysNoWriter(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	writer := openLogWithFlags(t, cluster, 0, unix.O_WRONLY|unix.O_APPEND)
	observer := openLogWithFlags(t, cluster, 1, unix.O_PATH)
	require.NoError(t, unix.Fstat(observer, new(unix.Stat_t)))
	cluster.PauseNode("client1")
	start := time.Now()
	_, err := unix.Write(writer, []byte("x"))
	duration := time.Since(start)
	cluster.ResumeNode("client1")
	require.NoError(t, err)
	require.Less(t, duration, recall.AnswerTimeout, "the write waited for a recall")
}

// The writer has had no recall when it locks.
func TestLockRefreshesSizeAfterMissedRecall(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	writer := openLogWithFlags(t, cluster, 0, unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	for _, size := range []int64{5000, 10, 11, 0} {
		require.NoError(t, os.Truncate(cluster.GetExportPath(0)+"/log", size))
		require.NoError(t, unix.Flock(writer, unix.LOCK_EX))
		workload.MustGet(unix.Write(writer, []byte("x")))
		require.Equal(t, size+1, workload.MustGet(unix.Seek(writer, 0, io.SeekCurrent)))
		require.NoError(t, unix.Flock(writer, unix.LOCK_UN))
	}
}

// startRepeating returns a function that repeats a call in the background until it fails, or until stop.
func startRepeating(t *testing.T) (repeatCall func(call func() error), stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	repeatCall = func(call func() error) {
		group.Go(func() {
			var err error
			for ctx.Err() == nil && err == nil {
				err = call()
			}
			assert.NoError(t, err)
		})
	}
	return repeatCall, func() {
		cancel()
		group.Wait()
	}
}

// followFile returns a call that copies what reader has beyond the previous copy, and
// checks that it reaches the size from fstat and has only the byte x. A copy
// for which isPaddingOfOnePage increments paddedCount instead.
func followFile(reader, output int, paddedCount *atomic.Int32) func() error {
	var offset int64
	return func() error {
		time.Sleep(rand.N(2 * time.Millisecond))
		var status unix.Stat_t
		var err error
		if rand.N(2) == 0 {
			err = unix.Fstat(reader, &status)
		}
		_, seekErr := unix.Seek(output, 0, io.SeekStart)
		data := make([]byte, 1<<20)
		var count int
		var copyErr error
		if rand.N(4) == 0 {
			count, copyErr = unix.CopyFileRange(reader, &offset, output, nil, len(data), 0)
		} else {
			count, copyErr = unix.Sendfile(output, reader, &offset, len(data))
		}
		_, readErr := unix.Pread(output, data[:max(count, 0)], 0)
		switch err = errors.Join(err, seekErr, copyErr, readErr); {
		case err != nil:
			return err
		case offset < status.Size:
			return fmt.Errorf("the copy ended at offset %d, after fstat gave size %d", offset, status.Size)
		case isPaddingOfOnePage(data[:count], int(offset)-count):
			paddedCount.Add(1)
		case bytes.Count(data[:count], []byte("x")) != count:
			return fmt.Errorf("the copy up to offset %d is %q", offset, data[:count])
		}
		return nil
	}
}

// isPaddingOfOnePage reports whether data, which is from offset, has only the byte x except for
// NUL bytes from the inside of one page to the end of that page or of data.
func isPaddingOfOnePage(data []byte, offset int) bool {
	pageSize, start := os.Getpagesize(), bytes.IndexByte(data, 0)
	if start < 0 || (offset+start)%pageSize == 0 {
		return false
	}
	expected := bytes.Repeat([]byte("x"), len(data))
	clear(expected[start:min(len(data), start+pageSize-(offset+start)%pageSize)])
	return bytes.Equal(data, expected)
}

func TestCopiesOfGrowingFileHaveItsDataAndSize(t *testing.T) {
	t.Parallel()
	const clientCount, maxPaddedCount = 3, 2
	cluster := testcluster.Start(t, testcluster.Options{Clients: clientCount, Delay: 2 * time.Millisecond})
	var paddedCount atomic.Int32
	defer func() {
		if count := paddedCount.Load(); count > 0 && assert.LessOrEqual(t, int(count), maxPaddedCount, "copies with the padding of a page") {
			t.Logf("expected failure (journal/bugs/realwork-5.md): %d copies had the padding of a page", count)
		}
	}()
	repeatCall, stop := startRepeating(t)
	defer stop()
	for client := range clientCount {
		writer := openLogWithFlags(t, cluster, client, unix.O_WRONLY|unix.O_APPEND)
		repeatCall(func() error {
			time.Sleep(rand.N(10 * time.Millisecond))
			_, err := unix.Write(writer, bytes.Repeat([]byte("x"), 64))
			return err
		})
		for range 2 {
			output := workload.MustGet(os.CreateTemp(cluster.GetMountPath(client, 0), "copy"))
			t.Cleanup(func() { output.Close() })
			repeatCall(followFile(openLogWithFlags(t, cluster, client, unix.O_RDONLY), int(output.Fd()), &paddedCount))
		}
	}
	time.Sleep(10 * time.Second)
}

// Of appends that overlap, only the last refreshes the write-only clients.
func TestWritersGetSizeAfterOverlappingAppends(t *testing.T) {
	t.Parallel()
	const clientCount, roundCount = 4, 100
	cluster := testcluster.Start(t, testcluster.Options{Clients: clientCount})
	var writers []*os.File
	for client := range clientCount {
		writer := workload.MustGet(os.OpenFile(cluster.GetMountPath(client, 0)+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644))
		defer writer.Close()
		writers = append(writers, writer)
	}
	for round := range roundCount {
		var group sync.WaitGroup
		for _, writer := range writers[1:] {
			group.Go(func() { workload.MustGet(writer.WriteString("x")) })
		}
		group.Wait()
		for _, writer := range writers {
			workload.MustGet(writer.Seek(0, io.SeekStart))
			require.Equal(t, (round+1)*(clientCount-1), workload.MustGet(unix.IoctlGetInt(int(writer.Fd()), unix.TIOCINQ))) // FIONREAD
		}
	}
}

// A forwarded lookup can be older than a write that precedes its upcall.
func TestAppendOffsetsAreExactBesideStats(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Delay: time.Millisecond})
	writer := openLogWithFlags(t, cluster, 0, unix.O_WRONLY|unix.O_APPEND)
	repeatCall, stop := startRepeating(t)
	defer stop()
	for range 4 {
		repeatCall(func() error {
			time.Sleep(rand.N(5 * time.Millisecond))
			return unix.Stat(cluster.GetMountPath(0, 0)+"/log", new(unix.Stat_t))
		})
	}
	for size := range int64(2000) {
		workload.MustGet(unix.Write(writer, []byte("x")))
		require.Equal(t, size+1, workload.MustGet(unix.Seek(writer, 0, io.SeekCurrent)))
		time.Sleep(rand.N(time.Millisecond))
	}
}

// The mount lowers a size by a lookup in the root, which a rename locks while it waits for a paused client.
func TestLockWaitsForSizeWhileRootIsLocked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	root := cluster.GetMountPath(0, 0)
	writer := openLogWithFlags(t, cluster, 0, unix.O_WRONLY|unix.O_APPEND|unix.O_SYNC)
	workload.MustGet(unix.Write(writer, []byte("old")))
	require.NoError(t, os.Truncate(cluster.GetExportPath(0)+"/log", 0))
	require.NoError(t, os.Mkdir(root+"/old", 0o755))
	command := exec.Command("true") // The mount watches a directory from its chdir on.
	command.Dir = cluster.GetMountPath(1, 0) + "/old"
	require.NoError(t, command.Run())
	cluster.PauseNode("client1")
	defer cluster.ResumeNode("client1")
	renamed := make(chan error, 1)
	go func() { renamed <- unix.Rename(root+"/old", root+"/new") }()
	time.Sleep(100 * time.Millisecond)
	require.NoError(t, unix.Flock(writer, unix.LOCK_EX))
	workload.MustGet(unix.Write(writer, []byte("x")))
	require.EqualValues(t, 1, workload.MustGet(unix.Seek(writer, 0, io.SeekCurrent)))
	require.NoError(t, <-renamed)
}

// The kernel discards the seek's reply if it applies that of a stat first.
func TestSeekToEndBesideStatSeesReturnedAppends(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 5, Delay: 2 * time.Millisecond})
	repeatCall, stop := startRepeating(t)
	defer stop()
	var returnedSize atomic.Int64
	for client := 1; client < 5; client++ {
		writer := openLogWithFlags(t, cluster, client, unix.O_WRONLY|unix.O_APPEND)
		repeatCall(func() error {
			count, err := unix.Write(writer, []byte("x"))
			returnedSize.Add(int64(count))
			return err
		})
	}
	seeker := openLogWithFlags(t, cluster, 0, unix.O_WRONLY)
	for range 2 {
		repeatCall(func() error { return unix.Stat(cluster.GetMountPath(0, 0)+"/log", new(unix.Stat_t)) })
	}
	for range 500 {
		minimumSize := returnedSize.Load()
		require.GreaterOrEqual(t, workload.MustGet(unix.Seek(seeker, 0, io.SeekEnd)), minimumSize)
	}
}

// The overwrite changes no size, but a reader that lacks the append's size would miss it.
func TestOverwriteOfPendingExtensionWaitsForItsReaders(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 3, Proxy: true})
	appender, overwriter := openLogWithFlags(t, cluster, 0, unix.O_WRONLY|unix.O_APPEND), openLogWithFlags(t, cluster, 1, unix.O_WRONLY)
	readers := listSizeReaders(t, cluster, 2, openLogWithFlags(t, cluster, 2, unix.O_RDONLY))
	proxy := cluster.GetProxy(2, 0)
	proxy.SetBlocked(false, true)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() {
		_, err := unix.Write(appender, []byte("old"))
		assert.NoError(t, err)
	})
	workload.WaitUntil(t, workload.CallTimeLimit, "the append is executed", func() bool {
		return workload.MustGet(os.Stat(cluster.GetExportPath(0)+"/log")).Size() == 3
	})
	group.Go(func() {
		time.Sleep(500 * time.Millisecond)
		proxy.SetBlocked(false, false)
	})
	workload.MustGet(unix.Pwrite(overwriter, []byte("new"), 0))
	require.Equal(t, 3, workload.MustGet(readers["sendfile"]()))
}
