// Package bootclock is the clock for leases. Go's monotonic clock stops while
// the machine is suspended, and the clock of whoever granted a lease does not.
package bootclock

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// minSuspendDuration hides the time between the readings of two clocks.
const minSuspendDuration = time.Millisecond

// maxReadingAge bounds the time in which a step of the wall clock could cancel a suspend of the same length.
const maxReadingAge = 250 * time.Millisecond

// reading has Go's clocks just before a call of readSuspendedTotal.
type reading struct{ elapsed, wallOffset time.Duration }

var (
	processStart = time.Now()
	lastReading  atomic.Pointer[reading]
)

// Both are durations, and only grow.
var suspendedTotal, simulatedTotal atomic.Int64

// Now returns time.Now plus the time that the machine has been suspended, so it
// also follows the fake time of testing/synctest. Compare the result only with
// other results of Now.
func Now() time.Time {
	now := time.Now()
	return now.Add(getSuspendedTotal(now) + time.Duration(simulatedTotal.Load()))
}

// Since returns the time that has passed since start, which is a result of Now.
func Since(start time.Time) time.Duration { return Now().Sub(start) }

// ReadUptime returns CLOCK_BOOTTIME, which all processes share until a reboot.
func ReadUptime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// SimulateSuspend advances Now by duration and fires no timer, as a suspend does. It is for tests.
func SimulateSuspend(duration time.Duration) { simulatedTotal.Add(int64(duration)) }

// getSuspendedTotal usually makes no system call. A suspend advances the wall clock as much as CLOCK_BOOTTIME,
// so there has been none while the wall clock keeps its offset from the monotonic one.
func getSuspendedTotal(now time.Time) time.Duration {
	elapsed := now.Sub(processStart)
	wallOffset := time.Duration(now.UnixNano()) - elapsed
	if last := lastReading.Load(); last != nil && (wallOffset-last.wallOffset).Abs() < minSuspendDuration/2 && (elapsed-last.elapsed).Abs() < maxReadingAge {
		return time.Duration(suspendedTotal.Load())
	}
	total := readSuspendedTotal()
	lastReading.Store(&reading{elapsed, wallOffset})
	return total
}

func readSuspendedTotal() time.Duration {
	for {
		known := time.Duration(suspendedTotal.Load())
		// In this order, a delay between the readings cannot look like a suspend.
		measured := ReadUptime() - readClock(unix.CLOCK_MONOTONIC)
		if measured < known+minSuspendDuration {
			return known
		}
		suspendedTotal.CompareAndSwap(int64(known), int64(measured))
	}
}

func readClock(clockID uintptr) time.Duration {
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&now)), 0) // fails only for an invalid clock
	return time.Duration(now.Nano())
}
