package scale_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

const (
	mountNode = "client0"
	// memberUID may read the tests' files only through the supplementary group memberGID.
	memberUID, memberGID = 1000, 2000
)

// runAsMember runs action on a new thread, which ends afterwards.
func runAsMember(action func() error) <-chan error { return runWithGroups([]int{memberGID}, action) }

func runWithGroups(groups []int, action func() error) <-chan error {
	result := make(chan error, 1)
	go func() {
		runtime.LockOSThread()
		if err := unix.Setgroups(groups); err != nil { // package unix changes only this thread
			result <- err
		} else if _, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, memberUID, memberUID, 0); errno != 0 {
			result <- errno
		} else {
			result <- action()
		}
	}()
	return result
}

func setDescriptorLimit(t *testing.T, pid int, count uint64) (restore func()) {
	var original unix.Rlimit
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, nil, &original))
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: count, Max: original.Max}, nil))
	return func() { assert.NoError(t, unix.Prlimit(pid, unix.RLIMIT_NOFILE, &original, nil)) }
}

// readStatusField returns a number from /proc/PID/status, or zero if the process has exited.
func readStatusField(pid int, name string) (value int) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if match := regexp.MustCompile(name + `:\s*(\d+)`).FindSubmatch(status); match != nil {
		value, _ = strconv.Atoi(string(match[1]))
	}
	return value
}

// watchThreadCount returns a function that gives the process's highest number of threads.
func watchThreadCount(pid int) (stop func() int) {
	stopped, result := make(chan struct{}), make(chan int)
	go func() {
		for highest := 0; ; {
			select {
			case <-stopped:
				result <- highest
				return
			case <-time.After(10 * time.Millisecond):
				highest = max(highest, readStatusField(pid, "Threads"))
			}
		}
	}()
	return func() int {
		close(stopped)
		return <-result
	}
}

// verifyFile reads the file through a new descriptor, and seeks to its end.
func verifyFile(path string, expected []byte) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	content := make([]byte, len(expected)+1)
	size, readErr := unix.Read(descriptor, content)
	end, seekErr := unix.Seek(descriptor, 0, unix.SEEK_END)
	if err := errors.Join(readErr, seekErr, unix.Close(descriptor)); err != nil {
		return err
	}
	if !bytes.Equal(content[:size], expected) || end != int64(size) {
		return fmt.Errorf("read %q and seeked to %d; expected %q", content[:size], end, expected)
	}
	return nil
}

// Each thread reads a file of its own, which has shrunk since the kernel saw it.
// The server is paused until all of them are blocked.
func TestBlockedThreadsGetRightAnswersFromBoundedResources(t *testing.T) {
	const descriptorLimit, maxKibibytesPerThread = 1024, 128
	maxMountThreadCount := 700 + 10*runtime.NumCPU() // io_uring has threads for each CPU
	threadCount := selectSize(1500, 10_000)
	defer debug.SetMaxThreads(debug.SetMaxThreads(threadCount + 10_000))
	cluster := startCluster(t, testcluster.Options{Identity: "client"})
	getPath := func(root string, index int) string { return fmt.Sprint(root, "/", index) }
	getContent := func(index int) []byte { return fmt.Append(nil, "content ", index) }
	cluster.StopNode(serverNode)
	for index := range threadCount {
		path := getPath(cluster.GetExportPath(0), index)
		require.NoError(t, errors.Join(os.WriteFile(path, append(getContent(index), " and a tail"...), 0o640), os.Chown(path, 0, memberGID)))
	}
	cluster.StartNode(serverNode)
	references := make([]int, threadCount) // keep the kernel's inodes
	var setup errgroup.Group
	setup.SetLimit(32)
	for index := range threadCount {
		setup.Go(func() (err error) {
			references[index], err = unix.Open(getPath(cluster.GetMountPath(0, 0), index), unix.O_PATH|unix.O_CLOEXEC, 0)
			return errors.Join(err, os.Truncate(getPath(cluster.GetMountPath(1, 0), index), int64(len(getContent(index)))))
		})
	}
	require.NoError(t, setup.Wait())

	pid := cluster.GetPID(mountNode)
	defer setDescriptorLimit(t, pid, descriptorLimit)()
	initialMemory, stopWatching := readStatusField(pid, "VmRSS"), watchThreadCount(pid)
	var ready sync.WaitGroup
	ready.Add(threadCount)
	start, results := make(chan struct{}), make([]<-chan error, threadCount)
	for index := range results {
		results[index] = runAsMember(func() error {
			ready.Done()
			<-start
			unix.Close(references[index])
			return verifyFile(getPath(cluster.GetMountPath(0, 0), index), getContent(index))
		})
	}
	ready.Wait()
	cluster.PauseNode(serverNode)
	close(start)
	time.Sleep(selectSize(2*time.Second, 8*time.Second))
	blockedMemory := readStatusField(pid, "VmRSS")
	cluster.ResumeNode(serverNode)
	failureCounts := map[string]int{}
	for _, result := range results {
		if err := <-result; err != nil {
			failureCounts[err.Error()]++
		}
	}
	mountThreadCount := stopWatching()
	t.Logf("the mount had at most %d threads, and grew by %d MiB while %d were blocked", mountThreadCount, (blockedMemory-initialMemory)>>10, threadCount)
	assert.Empty(t, failureCounts)
	assert.Less(t, mountThreadCount, maxMountThreadCount)
	if *isFullSize { // otherwise fixed costs, and the race detector's, dominate
		assert.Less(t, blockedMemory-initialMemory, threadCount*maxKibibytesPerThread)
	}
}

func TestMountWithoutDescriptorsDeniesNoAccess(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, testcluster.Options{Clients: 1, Identity: "client"})
	path, content := cluster.GetMountPath(0, 0)+"/file", []byte("content")
	// Not through the mount, which would keep this thread's files open for the reader.
	exported := cluster.GetExportPath(0) + "/file"
	require.NoError(t, errors.Join(os.WriteFile(exported, content, 0o640), os.Chown(exported, 0, memberGID)))
	readFile := func() error { return verifyFile(path, content) }
	// An annotation has no room for so many groups, so the mount must open a file in /proc.
	readAsMember := func() <-chan error { return runWithGroups(slices.Repeat([]int{memberGID}, 5000), readFile) }

	restore := setDescriptorLimit(t, cluster.GetPID(mountNode), 3)
	if dirpair.ProbeKernel(t).AnnotationError == nil {
		assert.NoError(t, <-runAsMember(readFile))
	}
	assert.ErrorIs(t, <-readAsMember(), unix.ENFILE)
	result := readAsMember()
	time.Sleep(100 * time.Millisecond)
	restore()
	assert.NoError(t, <-result, "after a brief shortage")
}

func TestConnectionsLeaveDescriptorsForCalls(t *testing.T) {
	t.Parallel()
	const descriptorLimit = 400
	tree := loadgen.NewWorkingSet(20)
	h := startHarness(t, tree)
	fleet := h.connectFleet(tree, 1, nil)
	defer setDescriptorLimit(t, h.GetPID(serverNode), descriptorLimit)()
	var sockets []net.Conn
	for range descriptorLimit {
		socket, err := net.Dial("tcp", h.GetAddress(0))
		require.NoError(t, err)
		defer socket.Close()
		sockets = append(sockets, socket)
	}
	h.waitUntil("the server accepts no more connections", func() bool { return regexp.MustCompile("LimitNOFILE").MatchString(h.ReadLog(serverNode)) })
	calls := h.startClosedLoop(fleet, loadgen.BuildMix, 8)
	h.waitUntil("calls have completed", func() bool {
		completedCount, _ := fleet.GetCounts()
		return completedCount >= 500
	})
	calls.stopLoad()

	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
	h.connectFleet(tree, 1, nil)
}
