package fault_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

func TestEvictionFailsOnlyDescriptorsWithLocks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	openFile := func() int { return openLogWithFlags(t, cluster, 0, unix.O_RDWR) }
	setLock := func(descriptor int, lockType int16, start, length int64) {
		require.NoError(t, unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length}))
	}
	unlockedInParts, unlockedThroughOther, failedConversion, partlyUnlocked, sharing := openFile(), openFile(), openFile(), openFile(), openFile()
	setLock(unlockedInParts, unix.F_WRLCK, 0, 2)
	setLock(unlockedInParts, unix.F_UNLCK, 0, 1)
	setLock(unlockedInParts, unix.F_UNLCK, 1, 1)
	setLock(unlockedThroughOther, unix.F_WRLCK, 5, 1)
	setLock(partlyUnlocked, unix.F_WRLCK, 10, 2)
	setLock(partlyUnlocked, unix.F_UNLCK, 5, 6)
	require.NoError(t, unix.Flock(sharing, unix.LOCK_SH))
	require.NoError(t, unix.Flock(failedConversion, unix.LOCK_SH))
	require.ErrorIs(t, unix.Flock(failedConversion, unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK)

	workload.MustGet(cluster.RunAdmin("evict", "client0", "--force"))
	for descriptor, expected := range map[int]error{unlockedInParts: nil, unlockedThroughOther: nil, failedConversion: nil, partlyUnlocked: unix.EIO, sharing: unix.EIO} {
		_, err := unix.Pread(descriptor, make([]byte, 1), 0)
		assert.Equal(t, expected, err, "pread of descriptor %d, where the first is %d", descriptor, unlockedInParts)
		assert.Equal(t, expected, unix.Fsync(descriptor), "fsync of descriptor %d, where the first is %d", descriptor, unlockedInParts)
	}
}

// The holder reconnects later than the other client, whose attempt must wait for it.
func TestLockClosedDuringOutageCausesNoConflict(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Proxy: true})
	contender := openLogWithFlags(t, cluster, 1, unix.O_RDONLY)
	func() {
		// A child of a parallel test would inherit holder, and keep the lock until its execve ends.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
		holder := workload.MustGet(unix.Open(cluster.GetMountPath(0, 0)+"/log", unix.O_RDONLY|unix.O_CLOEXEC, 0))
		require.NoError(t, unix.Flock(holder, unix.LOCK_EX))
		cluster.KillNode("server0")
		cluster.GetProxy(0, 0).SetBlocked(true, true)
		require.NoError(t, unix.Close(holder))
	}()
	cluster.StartNode("server0")
	require.NoError(t, unix.Fstat(contender, new(unix.Stat_t)))
	start := time.Now()
	time.AfterFunc(500*time.Millisecond, func() { cluster.GetProxy(0, 0).SetBlocked(false, false) })
	if err := unix.Flock(contender, unix.LOCK_EX|unix.LOCK_NB); err != nil { // on a slow host the holder may be too late
		require.ErrorIs(t, err, unix.EWOULDBLOCK)
		require.GreaterOrEqual(t, time.Since(start), recall.AnswerTimeout)
	}
}
