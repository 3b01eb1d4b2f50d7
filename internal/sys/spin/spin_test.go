package spin

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/monotime"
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

func TestOnlyThreadThatOwnsItsCPUPollsAndLacksPriority(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	defer usesPriority.Store(false)
	defer pollsOnlyOnOwnCPU.Store(false)
	setLoad(true)
	require.NoError(t, EnablePriority())
	assert.EqualValues(t, raisedNice, getAttributes(t, os.Getpid()).Nice)
	require.NoError(t, StartWithoutPriority(func() error {
		output, err := exec.Command("nice").Output()
		assert.Equal(t, fmt.Sprintln(originalNice), string(output))
		return err
	}))
	isPolling := func() bool { return Until(time.Hour, func() bool { return true }) }
	assert.False(t, isPolling())
	transferDeadline.Store(monotime.NewDeadline(time.Hour))
	assert.Equal(t, IsAllowed(), isPolling())
	transferDeadline.Store(0)

	thread, err := PinThread(findUsableCPU(), new(atomic.Bool))
	require.NoError(t, err)
	thread.SetShared(false)
	assert.True(t, isPolling())
	assert.Equal(t, originalNice, getAttributes(t, 0).Nice)
	thread.SetShared(true)
	assert.False(t, isPolling())
	assert.EqualValues(t, raisedNice, getAttributes(t, 0).Nice)
}

func findUsableCPU() (cpu int) {
	for !UsableCPUs.IsSet(cpu) {
		cpu++
	}
	return cpu
}

func TestStalledThreadHasIdlePolicyOnlyUntilItsRescue(t *testing.T) {
	require.True(t, canUseIdlePolicy(), "the test needs CAP_SYS_NICE and the default scheduling policy")
	for _, isSupervised := range []bool{true, false} {
		var pipe [2]int
		require.NoError(t, unix.Pipe(pipe[:]))
		started := make(chan *PinnedThread)
		go func() {
			defer unix.Close(pipe[1])
			var supervision atomic.Bool
			supervision.Store(isSupervised)
			thread, err := PinThread(findUsableCPU(), &supervision)
			assert.NoError(t, err)
			thread.SetShared(false)
			started <- thread
			_ = thread.WriteAndYield(pipe[1], make([]byte, 4<<20), new(atomic.Uint32), 1) // the pipe fills
		}()
		thread := <-started
		require.Eventually(t, func() bool {
			call, _ := os.ReadFile(fmt.Sprintf("/proc/self/task/%d/syscall", thread.id))
			return strings.HasPrefix(string(call), fmt.Sprint(unix.SYS_WRITE, " "))
		}, time.Minute, time.Millisecond)
		thread.RescueIfStalled()
		assert.Equal(t, isSupervised, getAttributes(t, thread.id).Policy == unix.SCHED_IDLE)
		thread.RescueIfStalled()
		assert.EqualValues(t, unix.SCHED_NORMAL, getAttributes(t, thread.id).Policy)
		unix.Close(pipe[0])
	}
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

func TestIdlePolicyIsKeptOnlyDuringTheSupervisorsSleep(t *testing.T) {
	require.True(t, canUseIdlePolicy(), "the test needs CAP_SYS_NICE and the default scheduling policy")
	var isSupervised atomic.Bool
	isSupervised.Store(true)
	thread, err := PinThread(findUsableCPU(), &isSupervised)
	require.NoError(t, err)
	thread.SetShared(false)
	var pipe [2]int
	require.NoError(t, unix.Pipe(pipe[:]))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	// write returns whether the thread has the idle policy afterwards.
	write := func(hasNextRequest bool) bool {
		state := new(atomic.Uint32)
		if hasNextRequest {
			state.Store(1)
		}
		require.Zero(t, thread.writeWithIdlePolicy(pipe[1], []byte{0}, (*uint32)(unsafe.Pointer(state)), 0))
		return getAttributes(t, 0).Policy == unix.SCHED_IDLE
	}
	assert.False(t, write(true))
	for name, restore := range map[string]func(){
		"the end of the sleep": func() { SleepAndRestorePolicies(0, []*PinnedThread{thread}) },
		"a wait":               RestorePolicy,
		"a shared CPU":         func() { thread.SetShared(true) },
		"no next request":      func() { write(false) },
	} {
		thread.mayKeepIdlePolicy = true
		assert.True(t, write(true), name)
		assert.True(t, write(true), name)
		restore()
		assert.EqualValues(t, unix.SCHED_NORMAL, getAttributes(t, 0).Policy, name)
	}
	SleepAndRestorePolicies(0, []*PinnedThread{thread})
	assert.False(t, write(true))
}
