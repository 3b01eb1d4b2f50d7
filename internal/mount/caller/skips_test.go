package caller

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/sharedbpf"
)

// usePrivateTracker keeps the test's skips from affecting the host's mounts.
func usePrivateTracker(t *testing.T) *tracker {
	private, err := joinTracker(fmt.Sprint("nelfs_", os.Getpid()))
	require.NoError(t, err)
	getSharedTracker := getTracker
	getTracker = func() (*tracker, error) { return private, nil }
	t.Cleanup(func() {
		getTracker = getSharedTracker
		private.programs.Close()
	})
	return private
}

// causeSkip makes the kernel skip a run of program, by starting it from an interrupt on a CPU that is running it.
// A kernel whose test runs bypass the check for recursion cannot preempt the program either, so there a failure to
// read the count takes the place of the skip.
func causeSkip(t *testing.T, program *ebpf.Program) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	cpu := 0
	for !allowed.IsSet(cpu) {
		cpu++
	}
	runProgram := func() {
		_, _ = program.Run(&ebpf.RunOptions{Context: [2]uint64{}, Flags: unix.BPF_F_TEST_RUN_ON_CPU, CPU: uint32(cpu)}) // the count shows success
	}
	var runner sync.WaitGroup
	var isStopped atomic.Bool
	defer runner.Wait()
	defer isStopped.Store(true)
	runner.Go(func() {
		runtime.LockOSThread() // the thread exits with the goroutine
		var single unix.CPUSet
		single.Set(cpu)
		_ = unix.SchedSetaffinity(0, &single) // the CPU is allowed
		for !isStopped.Load() {
			runProgram()
		}
	})
	counter := skipCounter{programs: []*ebpf.Program{program}}
	for start, initial := time.Now(), counter.readCount(); counter.readCount() == initial; runProgram() {
		if time.Since(start) > 20*time.Second {
			t.Log("this kernel skips no test run")
			program.Close()
		}
	}
}

func TestSkippedRunIsDetected(t *testing.T) {
	private := usePrivateTracker(t)
	thread := startTestThread(t)
	thread.runFunction(func() error { return unix.Setgroups([]int{1}) })
	require.Equal(t, []uint32{1}, thread.readRootCredentials().Groups)
	thread.cache.createdAt = time.Now().Add(time.Hour)
	sharedbpf.CloseLinks(private.programs.Links)
	callID, skipCount := thread.GetSystemCallID(), GetEarlierSkipCount()
	require.False(t, HasSkippedSince(skipCount))

	thread.runFunction(func() error { return unix.Setgroups([]int{2}) })
	causeSkip(t, private.entrySkips.programs[0])
	require.Equal(t, callID, thread.GetSystemCallID(), "the program must not have run for the thread")
	require.Equal(t, []uint32{2}, thread.readRootCredentials().Groups)
	require.True(t, HasSkippedSince(skipCount))

	generation := thread.GetCredentialGeneration()
	causeSkip(t, private.endSkips.programs[0])
	require.NotEqual(t, generation, thread.GetCredentialGeneration(), "the skipped run may have been for an execve or exit")
}

func BenchmarkHasSkippedSince(b *testing.B) {
	require.NoError(b, TrackSystemCalls())
	for b.Loop() {
		HasSkippedSince(0)
	}
}
