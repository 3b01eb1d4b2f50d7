package caller

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
)

// Since Linux 7.0 a tracepoint's program can be preempted, and the kernel then skips it for every other thread
// on that CPU (__bpf_trace_run). Such a thread keeps the ID and the generation of its previous system call.
// The kernel counts the skips of each program, for the whole host, before the skipped call executes.
//
// Invariant: nothing is concluded from an unchanged threadRecord unless that count is unchanged too.

// SkipCount changes with each skipped run.
type SkipCount uint64

// skipCounter sums the skipped runs of programs.
type skipCounter struct {
	programs     []*ebpf.Program
	latestCount  atomic.Uint64 // a result of readCount
	failureCount atomic.Uint64
}

// readCount makes one system call for each program. If one fails, the result differs from every other.
func (c *skipCounter) readCount() SkipCount {
	var count uint64
	for _, program := range c.programs {
		programCount, ok := readSkippedRunCount(program)
		if !ok {
			return SkipCount(-c.failureCount.Add(1))
		}
		count += programCount
	}
	if c.latestCount.Load() != count { // all CPUs share the cache line
		c.latestCount.Store(count)
	}
	return SkipCount(count)
}

// readSkippedRunCount is ebpf.Program.Stats without its allocations, since most upcalls need it.
func readSkippedRunCount(program *ebpf.Program) (count uint64, ok bool) {
	var info struct { // the start of struct bpf_prog_info
		_               [208]byte
		recursionMisses uint64
	}
	attributes := struct { // of BPF_OBJ_GET_INFO_BY_FD
		descriptor, size uint32
		info             unsafe.Pointer
	}{uint32(program.FD()), uint32(unsafe.Sizeof(info)), unsafe.Pointer(&info)}
	_, _, errno := unix.RawSyscall(unix.SYS_BPF, unix.BPF_OBJ_GET_INFO_BY_FD, uintptr(unsafe.Pointer(&attributes)), unsafe.Sizeof(attributes))
	return info.recursionMisses, errno == 0
}

// GetEarlierSkipCount returns the SkipCount of some earlier time. It makes no system call.
func GetEarlierSkipCount() SkipCount {
	tracker, err := getTracker()
	if err != nil {
		return 0
	}
	return SkipCount(tracker.entrySkips.latestCount.Load())
}

// HasSkippedSince reports whether a thread of the host may have entered a system call
// without a new SystemCallID since GetEarlierSkipCount returned earlier.
func HasSkippedSince(earlier SkipCount) bool {
	tracker, err := getTracker()
	return err == nil && tracker.entrySkips.readCount() != earlier
}

// SimulateSkippedRuns gives this process programs of its own that never run, and whose count of skips is always
// new. No test can make a kernel without preemption skip a run. It must precede every other use of the package.
func SimulateSkippedRuns() error {
	private, err := joinTracker(fmt.Sprint("nelfs_", os.Getpid()))
	if err != nil {
		return err
	}
	private.programs.Close() // after which readCount fails
	getTracker = func() (*tracker, error) { return private, nil }
	return nil
}
