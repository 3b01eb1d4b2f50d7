package spin

import (
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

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
	usesPriority  atomic.Bool
	originalNice  int32    // set before usesPriority
	raisedThreads sync.Map // the IDs of the threads in KeepPriority
)

// EnablePriority is for a process that works on behalf of blocked programs. While it
// does not poll, its threads have raisedNice and raisedSlice, so that no call
// waits behind the programs' time slices. After an error they stay as they are.
// It also raises GOMAXPROCS, and so must precede the process's work.
func EnablePriority() error {
	runtime.GOMAXPROCS(2*cpuCount + extraProcessorCount)
	if cpuCount > 1 {
		maxSpinnerCount.Store(int32(cpuCount))
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	load.mu.Lock()
	defer load.mu.Unlock()
	original, err := unix.SchedGetAttr(0, 0)
	if err != nil || original.Policy != unix.SCHED_NORMAL { // any other is the administrator's choice
		return os.NewSyscallError("sched_getattr", err)
	}
	originalNice = original.Nice
	if err := setThreadPriority(0, true); err != nil {
		return err
	}
	usesPriority.Store(true)
	setPriority(!load.isSpare.Load())
	return nil
}

// StartWithoutPriority calls start on a thread whose children inherit no raised priority.
func StartWithoutPriority(start func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if usesPriority.Load() {
		_ = setThreadPriority(0, false) // EnablePriority has shown that it works
		defer RestorePolicy()
	}
	return start()
}

// KeepPriority raises the calling thread's priority, also while the process polls. The thread must be locked until restore.
func KeepPriority() (restore func()) {
	if !usesPriority.Load() {
		return func() {}
	}
	raisedThreads.Store(unix.Gettid(), true)
	_ = setThreadPriority(0, true) // EnablePriority has shown that it works
	return func() {
		raisedThreads.Delete(unix.Gettid())
		RestorePolicy()
	}
}

// setPriority changes all threads. The caller holds load.mu.
func setPriority(isRaised bool) {
	if !usesPriority.Load() {
		return
	}
	if isRaised {
		_ = setThreadPriority(0, true) // first, or the loop waits for the CPU
	}
	// A new thread inherits from its creator, so the list is read until it has none.
	seen := map[int]bool{}
	for seenCount := -1; seenCount != len(seen); {
		seenCount = len(seen)
		entries, _ := os.ReadDir("/proc/self/task") // an error costs only time
		for _, entry := range entries {
			id, _ := strconv.Atoi(entry.Name())
			if _, isKept := raisedThreads.Load(id); !seen[id] {
				_ = setThreadPriority(id, isRaised || isKept) // it may have ended, or have a real-time policy
			}
			seen[id] = true
		}
	}
}

func setThreadPriority(threadID int, isRaised bool) error {
	attributes := unix.SchedAttr{Flags: unix.SCHED_FLAG_KEEP_POLICY, Nice: originalNice}
	if isRaised {
		attributes.Nice, attributes.Runtime = raisedNice, uint64(raisedSlice)
	}
	return os.NewSyscallError("sched_setattr", unix.SchedSetAttr(threadID, &attributes, 0))
}

// RestorePolicy gives the calling thread the default policy, and the priority that the other threads have now.
func RestorePolicy() {
	setPolicy(0, unix.SCHED_NORMAL)
	if usesPriority.Load() {
		_ = setThreadPriority(0, !load.isSpare.Load()) // EnablePriority has shown that it works
	}
}

// zeroPriority is the struct sched_param of a policy that is not real-time.
var zeroPriority int32

//go:nosplit
//go:norace
func setPolicy(threadID int, policy uintptr) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETSCHEDULER, uintptr(threadID), policy, uintptr(unsafe.Pointer(&zeroPriority)), 0, 0, 0)
}
