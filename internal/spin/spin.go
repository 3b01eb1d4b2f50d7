// Package spin busy-waits for short times, while the machine has CPUs to spare.
// Waking a thread on an idle CPU costs as much as a whole call over a fast
// network (journal/upcall-transport.md).
package spin

import (
	"bytes"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const sampleInterval = 2 * time.Millisecond

var (
	processStart = time.Now()
	// GOMAXPROCS reflects the process's affinity and CPU quota.
	cpuCount     = int32(min(runtime.NumCPU(), runtime.GOMAXPROCS(0)))
	spinnerCount atomic.Int32
	nextSample   atomic.Int64 // since processStart
	isBusy       atomic.Bool

	openLoadFile = sync.OnceValues(func() (int, error) { return unix.Open("/proc/loadavg", unix.O_RDONLY|unix.O_CLOEXEC, 0) })
)

// Until calls isDone until it returns true or timeout has passed, and returns
// its last result. Without a spare CPU it returns false and calls nothing.
func Until(timeout time.Duration, isDone func() bool) bool {
	now := time.Since(processStart)
	if isMachineBusy(now) {
		return false
	}
	defer spinnerCount.Add(-1)
	if spinnerCount.Add(1) > cpuCount/2 {
		return false
	}
	for deadline := now + timeout; !isDone(); Yield() {
		if time.Since(processStart) > deadline {
			return false
		}
	}
	return true
}

// Yield lets any other thread run that waits for this CPU.
func Yield() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }

func isMachineBusy(now time.Duration) bool {
	if due := nextSample.Load(); int64(now) >= due && nextSample.CompareAndSwap(due, int64(now+sampleInterval)) {
		count, err := readRunnableCount()
		isBusy.Store(err != nil || count > int(cpuCount)*3/4)
	}
	return isBusy.Load()
}

// readRunnableCount returns the number of threads that are running or ready to run.
func readRunnableCount() (int, error) {
	descriptor, err := openLoadFile()
	if err != nil {
		return 0, err
	}
	var buffer [96]byte
	size, err := unix.Pread(descriptor, buffer[:], 0)
	if err != nil {
		return 0, err
	}
	start, _, _ := bytes.Cut(buffer[:size], []byte("/")) // "0.20 0.18 0.12 1/80 11206"
	return strconv.Atoi(string(start[bytes.LastIndexByte(start, ' ')+1:]))
}
