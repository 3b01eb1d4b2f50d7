package fusedev

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

// lookUpUntilFollowed locks the goroutine to its thread, and returns once there is a follower.
func (fs *testFileSystem) lookUpUntilFollowed(t *testing.T) {
	runtime.LockOSThread()
	for start := time.Now(); !fs.connection.followers.isActive(); {
		_, err := unix.Readlink(fs.path+"/file", make([]byte, 1))
		if !assert.ErrorIs(t, err, unix.EINVAL) ||
			!assert.Less(t, time.Since(start), waitTimeout, "no follower; it needs two CPUs, CAP_SYS_NICE and the default scheduling policy") {
			return
		}
	}
}

func TestBlockedFollowerIsReplaced(t *testing.T) {
	fs := mountTestFileSystem(t, false)
	done := make(chan struct{})
	go func() {
		defer close(done)
		fs.lookUpUntilFollowed(t)
		_, err := unix.Readlink(fs.path+"/block", make([]byte, 1))
		assert.ErrorIs(t, err, unix.EINVAL)
	}()
	require.Eventually(t, func() bool { return fs.blockedCount.Load() == 1 }, waitTimeout, waitInterval)
	fs.lookUpUntilFollowed(t)
	fs.checkOpenAndClose(t)
	close(fs.unblocked)
	<-done
}

func TestIdleConnectionSleepsAndRestoresItsThreads(t *testing.T) {
	fs := mountTestFileSystem(t, false)
	listChangedThreads := func() (ids []int) {
		entries, err := os.ReadDir("/proc/self/task")
		assert.NoError(t, err)
		for _, entry := range entries {
			var cpus unix.CPUSet
			id, _ := strconv.Atoi(entry.Name())
			attributes, err := unix.SchedGetAttr(id, 0)
			if err == nil && unix.SchedGetaffinity(id, &cpus) == nil && (attributes.Policy != unix.SCHED_NORMAL || cpus != *spin.UsableCPUs) {
				ids = append(ids, id)
			}
		}
		return ids
	}
	require.True(t, spin.CanUseIdlePolicy(), "the test needs CAP_SYS_NICE and the default scheduling policy")
	earlierIDs := listChangedThreads() // other tests pin threads
	fs.lookUpUntilFollowed(t)
	readers := &fs.connection.readers
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Subset(t, earlierIDs, listChangedThreads())
		assert.False(t, fs.connection.followers.isActive())
		assert.Zero(t, readers.watcherCount.Load())
		assert.Equal(t, readers.count.Load(), readers.workerCount.Load())
		assert.LessOrEqual(t, readers.count.Load(), int32(minReaderCount))
	}, waitTimeout, waitInterval)
}

// Each request must find a reader while the workers change between following, watching and sleeping.
func TestNoRequestIsMissedWhilePollingStartsAndStops(t *testing.T) {
	fs := mountTestFileSystem(t, false)
	for round := range 300 {
		var callers sync.WaitGroup
		for range 1 + round%5 {
			callers.Go(func() {
				for range 1 + round%7 {
					_, err := unix.Readlink(fs.path+"/file", make([]byte, 1))
					assert.ErrorIs(t, err, unix.EINVAL)
				}
			})
		}
		if round%150 == 75 {
			spin.ReportContention(50 * time.Millisecond)
		}
		callers.Wait()
		time.Sleep(time.Duration(round%4) * watchTimeout / 2)
	}
}

// A follower can block on receiveMu, until Resume, just before a reader passes it a request.
func TestPauseParksRequestInMailboxOfBlockedFollower(t *testing.T) {
	c := mountTestFileSystem(t, false).connection
	require.Eventually(t, func() bool { return c.readers.watcherCount.Load() == 0 }, waitTimeout, waitInterval)
	forget := &fuse.ForgetIn{InHeader: fuse.InHeader{Opcode: forgetOpcode, NodeId: RootID + 1}}
	message := unsafe.Slice((*byte)(unsafe.Pointer(forget)), unsafe.Sizeof(*forget))
	blockedFollower := new(follower)
	blockedFollower.mailbox.Store(&passedRequest{request{message: message}, time.Since(processStart)})
	c.unansweredCount.Add(1)
	c.gate.close() // before a watcher can find the request
	c.followers.byCPU[maxCPUCount-1].Store(blockedFollower)
	c.followers.count.Add(1)

	require.NoError(t, stopReceiving(t.Context(), []*Connection{c}))
	defer c.Resume()
	require.Equal(t, [][]byte{message}, c.listParkedRequests())
}

// On Linux 6.12, reading the caller's CPU waits for a lock that execve holds during
// its FLUSH and the writeback before that.
func TestFollowerDoesNotInspectCallerThatMayBeInExecve(t *testing.T) {
	id := uint32(os.Getpid())
	for header, expectsCPU := range map[fuse.InHeader]bool{
		{Opcode: flushOpcode, Caller: fuse.Caller{Pid: id}}: false,
		{Opcode: writeOpcode}:                               false,
		{Opcode: writeOpcode, Caller: fuse.Caller{Pid: id}}: true,
	} {
		_, hasCPU := findCallerCPU(&header)
		assert.Equal(t, expectsCPU, hasCPU, "opcode %d, thread %d", header.Opcode, header.Pid)
	}
}
