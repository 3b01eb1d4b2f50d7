package spin

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBackoffGrowsOnlyWhileItRepeats(t *testing.T) {
	var monitor loadMonitor
	reportEvent := func(delay time.Duration) time.Duration {
		monitor.setSpare(true, monitor.backoffEnd)
		now := monitor.backoffEnd + delay
		monitor.startBackoff(now)
		return monitor.backoffEnd - now
	}
	for expected := minBackoff; expected <= 4*maxBackoff; expected *= 2 {
		assert.Equal(t, min(expected, maxBackoff), reportEvent(repeatTime/2))
	}
	assert.Equal(t, minBackoff, reportEvent(repeatTime))
	monitor.setSpare(true, monitor.backoffEnd-1)
	assert.False(t, monitor.isSpare.Load())
}

func TestOnlyFrequentCallsKeepTheMonitorRunning(t *testing.T) {
	var monitor loadMonitor
	monitor.isRunning.Store(true) // no goroutine starts, so only the test resets isUsed
	now := time.Hour
	isUsedAfterCalls := func(callCount int, interval time.Duration) bool {
		for range callCount {
			now += interval
			monitor.recordCall(now)
		}
		monitor.requestSamples()
		return monitor.isUsed.Swap(false)
	}
	assert.False(t, isUsedAfterCalls(minCallCount, time.Millisecond))
	assert.True(t, isUsedAfterCalls(1, time.Millisecond))
	assert.False(t, isUsedAfterCalls(100, 5*time.Millisecond))
	assert.True(t, isUsedAfterCalls(100, 3*time.Millisecond))
	assert.False(t, isUsedAfterCalls(1, time.Second))
}

// setLoad replaces the monitor's verdict.
func setLoad(isSpare bool) {
	load.isRunning.Store(true)
	load.setSpare(isSpare, time.Hour)
}

func TestNothingSpinsWithoutSpareCPUs(t *testing.T) {
	setLoad(false)
	assert.False(t, Until(time.Hour, func() bool { return true }))
}

func getAttributes(t *testing.T, threadID int) *unix.SchedAttr {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	require.NoError(t, err)
	return attributes
}

func TestThreadsHavePriorityExactlyWhileTheyDoNotPoll(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer maxSpinnerCount.Store(maxSpinnerCount.Load())
	defer usesPriority.Store(false)
	setLoad(false)
	require.NoError(t, EnablePriority())
	assert.EqualValues(t, raisedNice, getAttributes(t, os.Getpid()).Nice)
	require.NoError(t, StartWithoutPriority(func() error {
		output, err := exec.Command("nice").Output()
		assert.Equal(t, fmt.Sprintln(originalNice), string(output))
		return err
	}))
	setLoad(true)
	assert.Equal(t, originalNice, getAttributes(t, os.Getpid()).Nice)
	assert.Equal(t, originalNice, getAttributes(t, 0).Nice)
}

func TestThreadThatCannotRunLosesTheIdlePolicy(t *testing.T) {
	require.True(t, CanUseIdlePolicy(), "the test needs two CPUs, CAP_SYS_NICE and the default scheduling policy")
	var pipe [2]int
	require.NoError(t, unix.Pipe(pipe[:]))
	defer unix.Close(pipe[1]) // ends the read
	started := make(chan *IdleThread)
	go func() {
		runtime.LockOSThread()
		thread, input := NewIdleThread(-1), new(byte)
		defer unix.Close(pipe[0])
		defer thread.Close()
		started <- thread
		thread.CallAndPoll(0, pipe[0], unix.SYS_READ, uintptr(unsafe.Pointer(input)), 1)
	}()
	thread := <-started
	require.Eventually(t, func() bool {
		call, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", thread.id))
		return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_READ, " ")) && getAttributes(t, thread.id).Policy == unix.SCHED_NORMAL
	}, time.Minute, time.Millisecond)
}

func TestSpinnersLeaveAQuarterOfTheCPUs(t *testing.T) {
	setLoad(true)
	depth := 0
	var nest func() bool
	nest = func() bool {
		if Until(0, nest) {
			depth++
		}
		return true
	}
	nest()
	assert.Equal(t, min(runtime.NumCPU(), runtime.GOMAXPROCS(0))*3/4, depth)
}

func TestLockDoesNotWaitForAStalledHolder(t *testing.T) {
	var lock Lock
	var group sync.WaitGroup
	lock.Run(func() {
		group.Go(func() { lock.Run(func() {}) })
		group.Wait()
		assert.True(t, lock.IsInUse())
	})
	assert.False(t, lock.IsInUse())
}

func TestMutexExcludesAndWakesItsSleepers(t *testing.T) {
	var mutex Mutex
	var group sync.WaitGroup
	total := 0
	for range 2 * maxSleeperCount {
		group.Go(func() {
			for index := range 1000 {
				mutex.Lock()
				previous := total
				if index%250 == 0 {
					time.Sleep(2 * mutexSpinTime)
				}
				total = previous + 1
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	assert.Equal(t, 2*maxSleeperCount*1000, total)
}
