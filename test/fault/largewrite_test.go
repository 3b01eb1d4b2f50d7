package fault_test

import (
	"bytes"
	"crypto/rand"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/test/testcluster"
)

const largeWriteSize = 48 << 20

func makeLargeWriteData() []byte {
	data := make([]byte, largeWriteSize)
	_, _ = rand.Read(data) // never fails
	return data
}

func requireFileData(t *testing.T, path string, expected []byte) {
	t.Helper()
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, len(expected), len(actual), "the size of %s", path)
	require.True(t, bytes.Equal(expected, actual), "the content of %s", path)
}

// pauseOnModification has the kernel send SIGSTOP to pid whenever path is written,
// until the result is closed. A test that polls can be seconds late on a busy machine.
func pauseOnModification(t *testing.T, path string, pid int) *os.File {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC)
	require.NoError(t, err)
	for _, setting := range [][2]int{{unix.F_SETOWN, pid}, {unix.F_SETSIG, int(unix.SIGSTOP)}, {unix.F_SETFL, unix.O_ASYNC}} {
		_, err = unix.FcntlInt(uintptr(fd), setting[0], setting[1])
		require.NoError(t, err)
	}
	_, err = unix.InotifyAddWatch(fd, path, unix.IN_MODIFY)
	require.NoError(t, err)
	return os.NewFile(uintptr(fd), "inotify")
}

// limitFreeSpace leaves freeSize bytes on each server's disk.
func limitFreeSpace(t *testing.T, cluster *testcluster.Cluster, serverCount int, freeSize int64) {
	for server := range serverCount {
		filler, err := os.CreateTemp(cluster.GetStatePath(server), "filler")
		require.NoError(t, err)
		var usage unix.Statfs_t
		require.NoError(t, unix.Fstatfs(int(filler.Fd()), &usage))
		require.NoError(t, unix.Fallocate(int(filler.Fd()), 0, 0, int64(usage.Bavail)*usage.Bsize-freeSize))
		require.NoError(t, filler.Close())
	}
}

func TestLargeWriteNeedsNoSecondCopy(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Servers: 2, Replicas: 2, Clients: 1, Disk: "image", FileSystem: fileSystem, ImageSize: 1 << 30})
			cluster.WaitForSync()
			limitFreeSpace(t, cluster, 2, 2*largeWriteSize+largeWriteSize/2)
			data, path := makeLargeWriteData(), cluster.GetMountPath(0, 0)+"/file"
			file, err := os.Create(path)
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, largeWriteSize))

			_, err = file.WriteAt(bytes.Repeat(data, 4), 0)
			require.ErrorIs(t, err, unix.ENOSPC)
			requireFileData(t, path, make([]byte, largeWriteSize))
			var status unix.Stat_t
			require.NoError(t, unix.Stat(path, &status))
			require.GreaterOrEqual(t, status.Blocks*512, int64(largeWriteSize), "the failed write freed preallocated space")

			_, err = file.WriteAt(data, largeWriteSize)
			require.NoError(t, err, "above half of the free space")
			_, err = file.WriteAt(data, 0)
			require.NoError(t, err, "inside preallocated space, above the free space")
			requireFileData(t, path, bytes.Repeat(data, 2))
			require.NoError(t, cluster.VerifyReplicas(0))
			require.NotContains(t, cluster.ReadLog("server1"), "no space left")
		})
	}
}

func TestLargeWritesOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Servers: 2, Replicas: 2, Clients: 1, Disk: "image", FileSystem: fileSystem, ImageSize: 1 << 30})
			cluster.WaitForSync()
			const partSize = 18 << 20 // four exceed the undo reserve and the free space
			old, path := bytes.Repeat(makeLargeWriteData()[:partSize], 4), cluster.GetMountPath(0, 0)+"/file"
			file, err := os.Create(path)
			require.NoError(t, err)
			defer file.Close()
			require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, 5*partSize))
			_, err = file.WriteAt(old, 0)
			require.NoError(t, err)
			require.NoError(t, cluster.VerifyReplicas(0))
			limitFreeSpace(t, cluster, 2, 4<<20)

			data := makeLargeWriteData()[:2*partSize]
			_, err = file.WriteAt(bytes.Repeat(data, 2), 0)
			require.ErrorIs(t, err, unix.ENOSPC, "the replaced data exceeds the undo reserve")
			_, err = file.WriteAt(bytes.Repeat(data, 2), 3*partSize)
			require.ErrorIs(t, err, unix.ENOSPC, "the extension exceeds the free space")
			requireFileData(t, path, slices.Concat(old, make([]byte, partSize)))
			_, err = file.WriteAt(data, 3*partSize)
			require.NoError(t, err, "across written and unwritten preallocated space")
			requireFileData(t, path, slices.Concat(old[:3*partSize], data))
			require.NoError(t, cluster.VerifyReplicas(0))
			require.NotContains(t, cluster.ReadLog("server1"), "no space left")
		})
	}
}

func TestConcurrentOverwritesShareTheUndoReserve(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1, Disk: "image", ImageSize: 1 << 30})
	random := makeLargeWriteData()
	old, data := random[:8<<20], random[8<<20:16<<20]
	var files []*os.File
	for range 4 {
		file, err := os.CreateTemp(cluster.GetMountPath(0, 0), "file")
		require.NoError(t, err)
		defer file.Close()
		_, err = file.Write(old)
		require.NoError(t, err)
		files = append(files, file)
	}
	limitFreeSpace(t, cluster, 1, 1<<20)
	var writers errgroup.Group
	for _, file := range files {
		writers.Go(func() error {
			_, err := file.WriteAt(data, 0)
			return err
		})
	}
	require.NoError(t, writers.Wait())
	for _, file := range files {
		requireFileData(t, file.Name(), data)
	}
}

func TestLargeAppendToProtectedFileNeedsNoSecondCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 1, Disk: "image", ImageSize: 1 << 30})
	limitFreeSpace(t, cluster, 1, largeWriteSize+largeWriteSize/2)
	data, path := makeLargeWriteData(), cluster.GetMountPath(0, 0)+"/file"
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, os.ModeSetuid|0o755)
	require.NoError(t, err)
	defer file.Close()
	exported, err := os.Open(cluster.GetExportPath(0) + "/file")
	require.NoError(t, err)
	defer exported.Close()
	require.NoError(t, tree.SetInodeFlag(int(exported.Fd()), tree.AppendOnlyFlag, true))

	_, err = file.Write(bytes.Repeat(data, 2))
	require.ErrorIs(t, err, unix.ENOSPC)
	count, err := unix.Write(int(file.Fd()), data)
	require.NoError(t, err)
	require.Equal(t, largeWriteSize, count)
	requireFileData(t, path, data)
	require.ErrorIs(t, os.Truncate(path, 0), unix.EPERM, "the append-only flag is lost")
}

func TestLargeWriteDuringCatchUpNeedsNoSecondCopy(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 3, Replicas: 2, Clients: 1, Disk: "image", ImageSize: 1 << 30})
	cluster.WaitForSync()
	cluster.StopNode("server1")
	data, directory := makeLargeWriteData(), cluster.GetMountPath(0, 0)
	require.NoError(t, os.WriteFile(directory+"/first", bytes.Repeat(data, 2), 0o644))
	limitFreeSpace(t, cluster, 1, largeWriteSize+largeWriteSize/2)
	countCatchUps := func() int { return strings.Count(cluster.ReadLog("server1"), `is catching up" volume=vol0`) }
	earlierCount := countCatchUps()
	started := make(chan struct{})
	go func() {
		defer close(started)
		cluster.StartNode("server1")
	}()
	require.Eventually(t, func() bool { return countCatchUps() > earlierCount }, time.Minute, time.Millisecond)
	require.NoError(t, os.WriteFile(directory+"/second", data, 0o644))
	<-started
	cluster.WaitForSync()
	requireFileData(t, directory+"/second", data)
	require.NoError(t, cluster.VerifyReplicas(0))
}

// TestMountDiesAfterLargeWrite kills the mount while it answers the parts of a write that the server has applied.
func TestMountDiesAfterLargeWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1})
	data, otherPath := makeLargeWriteData(), cluster.GetMountPath(1, 0)+"/file"
	file, err := os.Create(cluster.GetMountPath(0, 0) + "/file")
	require.NoError(t, err)
	written := make(chan error, 1)
	go func() {
		_, err := file.Write(data) // continues after a short count, as libc does
		written <- err
	}()
	require.Eventually(t, func() bool {
		status, err := os.Stat(otherPath)
		return err == nil && status.Size() > 0
	}, time.Minute, time.Millisecond)
	cluster.KillNode("client0")
	t.Logf("the write gave %v", <-written)
	require.ErrorIs(t, file.Close(), unix.ENOTCONN)
	requireFileData(t, otherPath, data)
}

// TestInterruptedLargeAppend stops a node while a part of an append is in the file.
func TestInterruptedLargeAppend(t *testing.T) {
	t.Parallel()
	const prefix, suffix = "first", "other"
	data := makeLargeWriteData()
	for name, resume := range map[string]func(*testcluster.Cluster, string) (expected []byte){
		"paused client": func(cluster *testcluster.Cluster, otherPath string) []byte {
			other, err := os.OpenFile(otherPath, os.O_WRONLY|os.O_APPEND, 0)
			if err == nil { // the content shows any error
				_, _ = other.WriteString(suffix)
				_ = other.Close()
			}
			cluster.ResumeNode("client0")
			return append([]byte(prefix+suffix), data...)
		},
		"power loss": func(cluster *testcluster.Cluster, _ string) []byte {
			cluster.CutPower("server0")
			cluster.StartNode("server0")
			cluster.ResumeNode("client0")
			return append([]byte(prefix), data...)
		},
		"killed client": func(cluster *testcluster.Cluster, _ string) []byte {
			cluster.KillNode("client0")
			return []byte(prefix)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// The delay spreads the parts over more than a second.
			cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Disk: "image", Delay: 300 * time.Millisecond})
			file, err := os.OpenFile(cluster.GetMountPath(0, 0)+"/file", os.O_WRONLY|os.O_CREATE|os.O_APPEND|os.O_SYNC, 0o644)
			require.NoError(t, err)
			defer file.Close()
			_, err = file.WriteString(prefix)
			require.NoError(t, err)
			watch := pauseOnModification(t, cluster.GetExportPath(0)+"/file", cluster.GetPID("client0"))
			defer watch.Close()
			written := make(chan int, 1)
			go func() {
				count, _ := file.Write(data)
				written <- count
			}()
			require.Eventually(t, func() bool {
				status, err := os.Stat(cluster.GetExportPath(0) + "/file")
				return err == nil && status.Size() > int64(len(prefix))
			}, time.Minute, time.Millisecond)
			require.NoError(t, watch.Close())
			cluster.PauseNode("client0")

			otherPath := cluster.GetMountPath(1, 0) + "/file"
			expected := resume(cluster, otherPath)
			status, err := os.Stat(otherPath)
			require.NoError(t, err)
			require.Contains(t, []int{len(expected) - len(data), len(expected)}, int(status.Size()), "a partial append is visible")
			require.Equal(t, len(expected)/len(data)*len(data), <-written)
			requireFileData(t, cluster.GetExportPath(0)+"/file", expected)
		})
	}
}
