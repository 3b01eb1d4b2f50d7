// Package spin decides how a process waits. Waking a thread on an idle CPU costs as much as a whole call
// over a fast network. So a server's threads poll while CPUs are spare (journal/run-to-completion.md). A
// mount's poll only on the CPU of the caller that they work for, or during a large transfer (journal/cpu-workers.md).
package spin

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/monotime"
)

// A yield that gives the CPU to another thread for longer than maxYieldTime shows contention.
const maxYieldTime = time.Millisecond

// transferTime covers a transfer of 1 MiB on a fast network, and the gap before the next.
const transferTime = 3 * time.Millisecond

var (
	processStart = time.Now()
	// GOMAXPROCS starts from the process's affinity and CPU quota.
	cpuCount                      = min(runtime.NumCPU(), runtime.GOMAXPROCS(0))
	spinnerCount, maxSpinnerCount atomic.Int32
	transferDeadline              atomic.Int64 // see RecordParallelTransfer
	pollsOnlyOnOwnCPU             atomic.Bool
)

func init() { maxSpinnerCount.Store(int32(cpuCount * 3 / 4)) } // each has a P

// RecordParallelTransfer lets any thread of a process with EnablePriority poll for transferTime, while CPUs are spare.
// The threads that move the parts of a large transfer have no caller's CPU.
func RecordParallelTransfer() { transferDeadline.Store(monotime.NewDeadline(transferTime)) }

// IsAllowed reports whether Until would spin now.
func IsAllowed() bool { return HasSpareCPUs() && spinnerCount.Load() < maxSpinnerCount.Load() }

// Until calls isDone until it returns true or timeout has passed, and returns
// its last result. Without a spare CPU it returns false and calls nothing.
func Until(timeout time.Duration, isDone func() bool) bool {
	if ownsCPU() {
		return pollOnOwnCPU(timeout, isDone)
	} else if pollsOnlyOnOwnCPU.Load() && !monotime.IsBefore(transferDeadline.Load()) || !IsAllowed() {
		return false
	}
	spinnerCount.Add(1)
	defer spinnerCount.Add(-1)
	deadline, switchCount := time.Since(processStart)+timeout, int64(-1)
	for !isDone() {
		if switchCount < 0 {
			switchCount = getSwitchCount()
		}
		start := time.Since(processStart)
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // a garbage collection would wait for a raw one
		now := time.Since(processStart)
		if now-start > maxYieldTime && getSwitchCount() != switchCount {
			ReportContention(now - start)
		}
		if now > deadline || !load.isSpare.Load() {
			return false
		}
	}
	return true
}

// getSwitchCount returns how often the calling thread has lost its CPU to another.
func getSwitchCount() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_THREAD, &usage) // fails only for invalid arguments
	return usage.Nivcsw
}

// Yield lets any other thread run that waits for this CPU.
func Yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
