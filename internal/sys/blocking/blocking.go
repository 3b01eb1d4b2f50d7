// Package blocking makes system calls in which a thread is expected to sleep.
//
// A thread in an ordinary system call keeps its P until the runtime's monitor
// takes it, which delays nothing while other Ps are idle. Once sleepers have all
// Ps, every goroutine waits for the monitor, for up to 10 ms. So sleepers leave
// half of the Ps, or two for each CPU, and further ones give theirs up first.
//
// The monitor wakes about 60 times in those 10 ms. That is most of the CPU time
// of a process that sleeps rarely, so its sleepers all give up their Ps first.
// See journal/idle-cost.md.
package blocking

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/sys/stoptimer"
)

var (
	holderCount    atomic.Int32 // sleepers that have kept their P
	processorCount atomic.Int32 // GOMAXPROCS, or zero before the first sleep
)

// SetProcessorCount sets GOMAXPROCS in a process that may have called Syscall6. It stops the world.
func SetProcessorCount(count int) {
	runtime.GOMAXPROCS(count)
	processorCount.Store(int32(count))
}

func getMaxHolderCount() int32 {
	if processorCount.Load() == 0 {
		processorCount.CompareAndSwap(0, int32(runtime.GOMAXPROCS(0)))
	}
	count := processorCount.Load()
	return max(count/2, count-2*int32(runtime.NumCPU()))
}

// Sleeps are frequent from minFrequentCount in a period, until the end of the next period.
const (
	period           = 32 * time.Millisecond
	minFrequentCount = 32
)

// sleepRate counts the sleeps of the process. Concurrent updates may lose a count.
type sleepRate struct {
	periodIndex, count, frequentUntilIndex atomic.Int64
}

var sleeps sleepRate

// countSleep reports whether sleeps are frequent. It writes nothing more in a period once they are.
func (r *sleepRate) countSleep(now time.Duration) (isFrequent bool) {
	index := int64(now / period)
	if r.periodIndex.Load() != index {
		r.periodIndex.Store(index)
		r.count.Store(0)
	}
	if r.count.Load() < minFrequentCount && r.count.Add(1) >= minFrequentCount {
		r.frequentUntilIndex.Store(index + 2)
		stoptimer.RecordActivity() // a stop of the world can miss only a sleeper that keeps its P
	}
	return index < r.frequentUntilIndex.Load()
}

// CountSleep precedes a sleep of at most a few milliseconds that keeps its P and does not use Syscall6.
func CountSleep() { sleeps.countSleep(monotime.Now()) }

// Syscall6 is syscall.Syscall6 for a call that usually sleeps.
//
//go:uintptrescapes
func Syscall6(number, a1, a2, a3, a4, a5, a6 uintptr) (uintptr, unix.Errno) {
	if holderCount.Add(1) > getMaxHolderCount() || !sleeps.countSleep(monotime.Now()) {
		holderCount.Add(-1)
		return callWithoutP(number, a1, a2, a3, a4, a5, a6)
	}
	defer holderCount.Add(-1)
	result, _, errno := syscall.Syscall6(number, a1, a2, a3, a4, a5, a6)
	return result, errno
}

// Poll waits for an event on file or for a signal, and for at most timeout unless that is negative.
func Poll(file unix.PollFd, timeout time.Duration) {
	arguments := struct {
		file  unix.PollFd
		limit unix.Timespec
	}{file, unix.NsecToTimespec(int64(timeout))}
	limit := &arguments.limit
	if timeout < 0 {
		limit = nil
	}
	// The caller's next use of the file reports any error.
	_, _ = Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&arguments.file)), 1, uintptr(unsafe.Pointer(limit)), 0, 0, 0)
}

//go:nosplit
//go:norace
func callWithoutP(number, a1, a2, a3, a4, a5, a6 uintptr) (uintptr, unix.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(number, a1, a2, a3, a4, a5, a6)
	exitsyscall()
	return result, errno
}

// The runtime keeps these two available to other packages (go.dev/issue/67401).

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
