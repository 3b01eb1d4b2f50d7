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

// Both are durations, and only grow.
var suspendedTotal, simulatedTotal atomic.Int64

// Now returns time.Now plus the time that the machine has been suspended, so it
// also follows the fake time of testing/synctest. Compare the result only with
// other results of Now.
func Now() time.Time {
	return time.Now().Add(readSuspendedTotal() + time.Duration(simulatedTotal.Load()))
}

// Since returns the time that has passed since start, which is a result of Now.
func Since(start time.Time) time.Duration { return Now().Sub(start) }

// ReadUptime returns CLOCK_BOOTTIME, which all processes share until a reboot.
func ReadUptime() time.Duration { return readClock(unix.CLOCK_BOOTTIME) }

// SimulateSuspend advances Now by duration and fires no timer, as a suspend does. It is for tests.
func SimulateSuspend(duration time.Duration) { simulatedTotal.Add(int64(duration)) }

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
