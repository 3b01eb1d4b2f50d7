package deadline

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
)

// startBlockedThread returns the ID of a thread that stays in one system call until the test ends, and a time after its start.
func startBlockedThread(t *testing.T) (threadID uint32, latestStart time.Time) {
	var pipe [2]int
	require.NoError(t, unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	t.Cleanup(func() { require.NoError(t, unix.Close(pipe[1])) })
	threadIDs := make(chan uint32)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		defer unix.Close(pipe[0])
		var signals unix.Sigset_t
		for index := range signals.Val {
			signals.Val[index]--
		}
		_ = unix.PthreadSigmask(unix.SIG_BLOCK, &signals, nil) // a signal would restart the call
		threadIDs <- uint32(unix.Gettid())
		_, _ = unix.Read(pipe[0], make([]byte, 1)) // it returns at the cleanup
	}()
	threadID = <-threadIDs
	require.Eventually(t, func() bool {
		thread := caller.NewThread(threadID)
		defer thread.Close()
		invocation, isAsleep := thread.ReadInvocation()
		return isAsleep && invocation.Number == unix.SYS_READ
	}, time.Minute, time.Millisecond)
	return threadID, time.Now()
}

func TestNewCallIsNotDatedBackToAnEarlierStall(t *testing.T) {
	t.Parallel()
	require.NoError(t, caller.TrackSystemCalls())
	advanceTick := func() {
		time.Sleep(time.Second) // an earlier call may be ignored
		caller.AdvanceTick()
	}
	earliestStart := time.Now()
	advanceTick()
	threadID, latestStart := startBlockedThread(t)
	advanceTick()

	calls := NewTracker(nil, nil)
	calls.unscannedSince = earliestStart.Add(-maxAssumedAge)
	calls.addActiveCount(threadID, 1)
	calls.addSlowCallsLocked(nil)
	calls.unscannedSince = time.Time{}
	calls.correctStarts()
	require.WithinRange(t, *calls.findOldestStart(), earliestStart, latestStart)
}
