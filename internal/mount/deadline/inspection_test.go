package deadline

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/kernel"
)

const queuedThreadID = 1

// newQueuedCall returns a tracker whose only call has been waiting for a kernel lock on the volume since start.
func newQueuedCall(threadID uint32, start time.Time) (*Tracker, *slowCall) {
	calls, call := NewTracker(nil, new(kernel.Device)), new(slowCall)
	call.restart(start)
	calls.slowCalls[threadID] = call
	calls.mayHaveSlowCalls.Store(true)
	calls.applySample(threadID, call, &threadSample{
		Activity: caller.Activity{State: caller.SleepUninterruptible}, isAsleep: true, usesVolume: true, inspectionAt: time.Now(),
	})
	return calls, call
}

func TestCallKeepsItsStartUntilItHasEnded(t *testing.T) {
	for name, test := range map[string]struct {
		activity         caller.Activity
		isLockWait, ends bool
	}{
		"woken by the lock's release":   {activity: caller.Activity{State: caller.Running}},
		"woken, with rounded user time": {activity: caller.Activity{State: caller.Running, UserTime: 10 * time.Millisecond}},
		"in a request that is not read": {activity: caller.Activity{State: caller.SleepInFUSE}},
		"waiting for a file lock":       {activity: caller.Activity{State: caller.SleepInFUSE}, isLockWait: true, ends: true},
		"computing":                     {activity: caller.Activity{State: caller.Running, UserTime: time.Second}, ends: true},
		"asleep elsewhere":              {activity: caller.Activity{State: caller.SleepOutsideFUSE}, ends: true},
		"exited":                        {activity: caller.Activity{State: caller.Exited}, ends: true},
	} {
		t.Run(name, func(t *testing.T) {
			start := time.Now().Add(-time.Second)
			calls, call := newQueuedCall(queuedThreadID, start)
			if test.isLockWait {
				calls.BeginLockAttempt(queuedThreadID)()
			}
			for range 2 {
				calls.applySample(queuedThreadID, call, &threadSample{Activity: test.activity, inspectionAt: time.Now()})
			}
			if test.ends {
				require.Nil(t, calls.findOldestStart())
			} else {
				require.Equal(t, &start, calls.findOldestStart())
			}
		})
	}
}

func TestInspectionRemovesThreadsThatHaveReturned(t *testing.T) {
	t.Parallel()
	var isDone atomic.Bool
	defer isDone.Store(true)
	computingIDs := make(chan uint32)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		computingIDs <- uint32(unix.Gettid())
		for !isDone.Load() {
			continue
		}
	}()
	sleepingID, _ := startBlockedThread(t)
	for _, threadID := range []uint32{sleepingID, <-computingIDs} {
		calls, call := newQueuedCall(threadID, time.Now().Add(time.Hour)) // it never reaches maxCallAge
		require.Eventually(t, func() bool {
			calls.inspectCall(threadID, call, time.Now())
			return len(calls.slowCalls) == 0
		}, time.Minute, time.Millisecond)
	}
}

// A request's expiry cannot move earlier when a scan finds a call that waits for it.
func TestOldestStartCoversCallsThatAreNotKnownYet(t *testing.T) {
	calls, scanStart := NewTracker(nil, nil), time.Now().Add(-scanDelay)
	calls.unscannedSince = scanStart
	require.Equal(t, &scanStart, calls.findOldestStart())

	calls.addSlowCallsLocked([]uint32{queuedThreadID})
	calls.unscannedSince = time.Now()
	require.Equal(t, &scanStart, calls.findOldestStart())

	calls.slowCalls[queuedThreadID].start = time.Now().Add(-2 * maxAssumedAge) // its inspection is blocked
	earliest := time.Now().Add(-maxAssumedAge)
	require.False(t, calls.findOldestStart().Before(earliest))
}
