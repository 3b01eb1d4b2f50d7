package fusedev

import (
	"os"
	"runtime"
	"strconv"
	"testing"
	"time"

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
