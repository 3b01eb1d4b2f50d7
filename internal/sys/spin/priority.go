package spin

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// extraProcessorCount Ps beyond two for each CPU let threads keep theirs while they sleep.
	extraProcessorCount = 40
	// A real-time policy would let the Go runtime's busy-waits stall a CPU (journal/run-to-completion.md).
	raisedNice = -20
	// raisedSlice lets a thread that wakes preempt others at once, in other cgroups too, since Linux 6.12.
	raisedSlice = 100 * time.Microsecond
)

var (
	usesPriority atomic.Bool
	originalNice int32 // set before usesPriority
)

// EnablePriority is for a process that works on behalf of blocked programs. Its threads get raisedNice and
// raisedSlice, so that no call waits behind the programs' time slices, and from then on only a PinnedThread
// polls. After an error they stay as they are. It also raises GOMAXPROCS, and so must precede the process's work.
func EnablePriority() error {
	runtime.GOMAXPROCS(2*cpuCount + extraProcessorCount)
	pollsOnlyOnOwnCPU.Store(true)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Policy != unix.SCHED_NORMAL { // any other is the administrator's choice
		return os.NewSyscallError("sched_getattr", err)
	}
	originalNice = original.Nice
	if err := setThreadPriority(0, true); err != nil {
		return err
	}
	usesPriority.Store(true)
	// A new thread inherits from its creator, so the list is read until it has none.
	raisedIDs := map[int]bool{}
	for raisedCount := -1; raisedCount != len(raisedIDs); {
		raisedCount = len(raisedIDs)
		for _, id := range listThreads() {
			_ = setThreadPriority(id, true) // it may have ended
			raisedIDs[id] = true
		}
	}
	return nil
}

// listThreads returns the IDs of the process's threads in the order of their creation, or none after an error.
func listThreads() (ids []int) {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(0)
	for _, name := range names {
		id, _ := strconv.Atoi(name)
		ids = append(ids, id)
	}
	return ids
}

// StartWithoutPriority calls start on a thread whose children inherit no raised priority.
func StartWithoutPriority(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if usesPriority.Load() {
		_ = setThreadPriority(0, false)  // EnablePriority has shown that it works
		defer setThreadPriority(0, true) //nolint:errcheck // likewise
	}
	return start()
}

func setThreadPriority(threadID int, isRaised bool) error {
	attributes := unix.SchedAttr{Flags: unix.SCHED_FLAG_KEEP_POLICY, Nice: originalNice}
	if isRaised {
		attributes.Nice, attributes.Runtime = raisedNice, uint64(raisedSlice)
	}
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(threadID, &attributes, 0))
}
