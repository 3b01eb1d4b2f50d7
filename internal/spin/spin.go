// Package spin busy-waits for short times, while the machine has CPUs to spare.
// Waking a thread on an idle CPU costs as much as a whole call over a fast
// network (journal/upcall-transport.md).
package spin

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// When a yield gives the CPU to another thread for longer than maxYieldTime, and
// the machine is busy, no thread spins for minBackoff, or for twice the last
// backoff if that ended less than repeatTime ago. Either sign alone misleads: the
// scheduler stacks threads beside idle CPUs, and the load includes CPUs that this
// process may not use.
const (
	maxYieldTime           = time.Millisecond
	minBackoff, maxBackoff = 4 * time.Millisecond, 512 * time.Millisecond
	repeatTime             = 50 * time.Millisecond
)

var (
	processStart = time.Now()
	// GOMAXPROCS reflects the process's affinity and CPU quota.
	maxSpinnerCount = int32(min(runtime.NumCPU(), runtime.GOMAXPROCS(0))) / 2
	spinnerCount    atomic.Int32
	lastBackoff     atomic.Int64
	backoffEnd      atomic.Int64 // since processStart
)

// IsAllowed reports whether Until would spin now.
func IsAllowed() bool {
	return spinnerCount.Load() < maxSpinnerCount && int64(time.Since(processStart)) >= backoffEnd.Load()
}

// Until calls isDone until it returns true or timeout has passed, and returns
// its last result. Without a spare CPU it returns false and calls nothing.
func Until(timeout time.Duration, isDone func() bool) bool {
	if !IsAllowed() {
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
		Yield()
		now := time.Since(processStart)
		if now-start > maxYieldTime && getSwitchCount() != switchCount && isMachineBusy() {
			startBackoff(start, now)
		}
		if now > deadline || int64(now) < backoffEnd.Load() {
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

// isMachineBusy compares the threads that are running or ready to run with this process's CPUs.
func isMachineBusy() bool {
	load, _ := os.ReadFile("/proc/loadavg") // "0.20 0.18 0.12 1/80 11206"
	start, _, _ := bytes.Cut(load, []byte("/"))
	count, err := strconv.Atoi(string(start[bytes.LastIndexByte(start, ' ')+1:]))
	return err != nil || count >= runtime.NumCPU()
}

func startBackoff(yieldStart, now time.Duration) {
	end, backoff := backoffEnd.Load(), minBackoff
	if int64(yieldStart) < end { // another thread has reported the same event
		return
	}
	if yieldStart-time.Duration(end) < repeatTime {
		backoff = min(max(2*time.Duration(lastBackoff.Load()), minBackoff), maxBackoff)
	}
	lastBackoff.Store(int64(backoff))
	backoffEnd.Store(int64(now + backoff))
}

// Yield lets any other thread run that waits for this CPU.
func Yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
