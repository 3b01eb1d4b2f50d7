package fusedev

import (
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// lookUpUntilFollowed locks the goroutine to its thread, and returns once a worker follows that.
func (fs *testFileSystem) lookUpUntilFollowed(t *testing.T) {
	runtime.LockOSThread()
	for start := time.Now(); fs.connection.follower.followedID.Load() != uint32(unix.Gettid()); {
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
			if err == nil && unix.SchedGetaffinity(id, &cpus) == nil && (attributes.Policy != unix.SCHED_NORMAL || cpus != *getUsableCPUs()) {
				ids = append(ids, id)
			}
		}
		return ids
	}
	require.NotNil(t, getUsableCPUs(), "the test needs CAP_SYS_NICE and the default scheduling policy")
	earlierIDs := listChangedThreads() // other tests pin threads
	fs.lookUpUntilFollowed(t)
	readers := &fs.connection.readers
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		assert.Subset(t, earlierIDs, listChangedThreads())
		assert.False(t, fs.connection.follower.isActive())
		assert.Equal(t, readers.count.Load(), readers.sleeperCount.Load())
		assert.LessOrEqual(t, readers.count.Load(), int32(minReaderCount))
	}, waitTimeout, waitInterval)
}

// affinityRecorder notes how many CPUs the thread of the latest request may use.
type affinityRecorder struct{ cpuCount atomic.Int32 }

func (r *affinityRecorder) BeginRequest(fuse.InHeader) {
	var cpus unix.CPUSet
	_ = unix.SchedGetaffinity(0, &cpus) // a failure leaves the set empty
	r.cpuCount.Store(int32(cpus.Count()))
}

func (*affinityRecorder) EndRequest(fuse.InHeader) {}

// On Linux 6.12, reading the caller's CPU waits for a lock that execve holds during
// its FLUSH and the writeback before that. A follower that has read it is pinned.
func TestFollowerDoesNotInspectCallerThatMayBeInExecve(t *testing.T) {
	require.NotNil(t, getUsableCPUs(), "the test needs CAP_SYS_NICE and the default scheduling policy")
	allCount, id := getUsableCPUs().Count(), uint32(os.Getpid())
	require.Greater(t, allCount, 1, "the test needs two CPUs")
	for header, expectedCount := range map[fuse.InHeader]int{
		{Opcode: flushOpcode, Caller: fuse.Caller{Pid: id}}: allCount,
		{Opcode: writeOpcode}:                               allCount,
		{Opcode: writeOpcode, Caller: fuse.Caller{Pid: id}}: 1,
	} {
		connection, err := New(fuse.NewDefaultRawFileSystem(), Options{Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		recorder, input := new(affinityRecorder), new(buffer)
		connection.observer = recorder
		first := request{message: input[:unsafe.Sizeof(fuse.WriteIn{})]}
		*first.getHeader() = header
		_, err = connection.followCaller(id, first, input)
		assert.ErrorIs(t, err, unix.EPERM, "the next read, from a device that is not mounted")
		assert.EqualValues(t, expectedCount, recorder.cpuCount.Load(), "opcode %d, thread %d", header.Opcode, header.Pid)
		connection.close()
	}
}
