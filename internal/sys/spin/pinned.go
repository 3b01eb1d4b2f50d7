package spin

import (
	"maps"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"github.com/petermattis/goid"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

// maxYieldCount bounds the yields after a write. The scheduler may pick the writer again before the thread that it has woken.
const maxYieldCount = 8

// PinnedThread works for threads that sleep on its CPU meanwhile.
//
// The scheduler would wake such a thread on another, idle CPU, unless all threads on this one have
// the policy SCHED_IDLE. Any other thread can starve one with that policy, and a stop of the world would wait for it.
//
// Invariants: a PinnedThread has that policy only while a supervisor calls RescueIfStalled. It runs Go code
// with it only while that supervisor is in SleepAndRestorePolicies, whose end no stop of the world can delay.
type PinnedThread struct {
	id           int
	isSupervised *atomic.Bool
	isShared     bool
	// sequence is odd while the thread may have the idle policy. observedSequence belongs to the supervisor.
	sequence         atomic.Uint64
	observedSequence uint64
	// The thread and the supervisor use these without a P, where the race detector allows no atomic operation.
	// Each writes its own first, and then reads the other's. A missed write can only delay the thread.
	hasKeptIdlePolicy, mayKeepIdlePolicy bool
}

var (
	pinnedThreads   atomic.Pointer[map[int64]*PinnedThread] // by goroutine ID; replaced as a whole
	pinnedThreadsMu sync.Mutex
)

// canUseIdlePolicy reports whether threads have the default policy and can return to it, which needs CAP_SYS_NICE.
var canUseIdlePolicy = sync.OnceValue(func() bool {
	result := make(chan bool)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		current, err := unix.SchedGetAttr(0, 0)
		result <- err == nil && current.Policy == unix.SCHED_NORMAL && unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), raisedNice) == nil
	}()
	return <-result
})

// PinThread moves the calling goroutine to cpu, for the rest of the process's life. After an error the goroutine must end.
// isSupervised is true while another thread calls RescueIfStalled periodically. It may become false only if MayBeIdle is false afterwards.
func PinThread(cpu int, isSupervised *atomic.Bool) (*PinnedThread, error) {
	runtime.LockOSThread()
	var only unix.CPUSet
	only.Set(cpu)
	if err := unix.SchedSetaffinity(0, &only); err != nil {
		return nil, os.NewSyscallError("sched_setaffinity", err)
	}
	t := &PinnedThread{id: unix.Gettid(), isSupervised: isSupervised, isShared: true}
	pinnedThreadsMu.Lock()
	defer pinnedThreadsMu.Unlock()
	threads := map[int64]*PinnedThread{goid.Get(): t}
	if earlier := pinnedThreads.Load(); earlier != nil {
		maps.Copy(threads, *earlier)
	}
	pinnedThreads.Store(&threads)
	return t, nil
}

// findPinnedThread returns nil unless the calling goroutine has called PinThread.
func findPinnedThread() *PinnedThread {
	if threads := pinnedThreads.Load(); threads != nil {
		return (*threads)[goid.Get()]
	}
	return nil
}

// ownsCPU reports whether the calling goroutine is a PinnedThread whose CPU no other thread needs.
func ownsCPU() bool {
	t := findPinnedThread()
	return t != nil && !t.isShared
}

// RestorePolicy precedes a wait. The scheduler would take the CPU of a thread with the idle policy for a free one.
func RestorePolicy() {
	if t := findPinnedThread(); t != nil {
		t.restorePolicy(0)
	}
}

// restorePolicy takes zero for the calling thread, or else t.id.
//
//go:nosplit
//go:norace
func (t *PinnedThread) restorePolicy(threadID int) {
	if t.hasKeptIdlePolicy {
		t.hasKeptIdlePolicy = false
		setPolicy(threadID, unix.SCHED_NORMAL)
	}
}

// SetShared records whether another thread needs the CPU. If so, t sleeps whenever it waits, and has the
// process's raised priority. Otherwise it polls, and has the original one.
func (t *PinnedThread) SetShared(isShared bool) {
	if isShared {
		t.restorePolicy(0)
	}
	if isShared != t.isShared && usesPriority.Load() {
		_ = setThreadPriority(0, isShared) // EnablePriority has shown that it works
	}
	t.isShared = isShared
}

// WriteAndYield writes message, which wakes a thread. Unless the CPU is shared, it stores yieldingState in
// state, and lets that thread run in its place until state changes or the CPU has no other use. After a change it
// may return with the idle policy, since the two changes of policy cost as much as the rest of an upcall's system calls.
func (t *PinnedThread) WriteAndYield(descriptor int, message []byte, state *atomic.Uint32, yieldingState uint32) error {
	if !t.isShared && canUseIdlePolicy() {
		t.sequence.Add(1)
		defer t.sequence.Add(1)
		if t.isSupervised.Load() {
			state.Store(yieldingState)
			if errno := t.writeWithIdlePolicy(descriptor, message, (*uint32)(unsafe.Pointer(state)), yieldingState); errno != 0 {
				return errno
			}
			return nil
		}
	}
	_, err := unix.Write(descriptor, message)
	return err
}

//go:nosplit
//go:norace
func (t *PinnedThread) writeWithIdlePolicy(descriptor int, message []byte, state *uint32, yieldingState uint32) unix.Errno {
	entersyscall()
	if !t.hasKeptIdlePolicy {
		setPolicy(0, unix.SCHED_IDLE)
	}
	t.hasKeptIdlePolicy = false
	_, _, errno := syscall.RawSyscall6(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(message))), uintptr(len(message)), 0, 0, 0)
	for count := 0; count < maxYieldCount && *state == yieldingState; count++ {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_YIELD, 0, 0, 0, 0, 0, 0)
	}
	if t.hasKeptIdlePolicy = true; !t.mayKeepIdlePolicy || *state == yieldingState {
		t.restorePolicy(0)
	}
	exitsyscall()
	return errno
}

// SleepAndRestorePolicies is the supervisor's sleep. Meanwhile threads may keep the idle policy after WriteAndYield.
func SleepAndRestorePolicies(duration time.Duration, threads []*PinnedThread) {
	blocking.CountSleep()
	sleepAndRestorePolicies(new(unix.NsecToTimespec(int64(duration))), threads)
}

//go:nosplit
//go:norace
func sleepAndRestorePolicies(duration *unix.Timespec, threads []*PinnedThread) {
	entersyscall()
	for _, t := range threads {
		t.mayKeepIdlePolicy = true
	}
	_, _, _ = syscall.RawSyscall6(unix.SYS_PPOLL, 0, 0, uintptr(unsafe.Pointer(duration)), 0, 0, 0)
	for _, t := range threads {
		t.mayKeepIdlePolicy = false
		t.restorePolicy(t.id)
	}
	exitsyscall()
}

// MayBeIdle reports whether t may have the idle policy.
func (t *PinnedThread) MayBeIdle() bool { return t.sequence.Load()%2 == 1 }

// RescueIfStalled restores the default policy if t has been in one WriteAndYield since the last call.
func (t *PinnedThread) RescueIfStalled() {
	sequence := t.sequence.Load()
	if sequence == t.observedSequence && sequence%2 == 1 {
		setPolicy(t.id, unix.SCHED_NORMAL)
	}
	t.observedSequence = sequence
}

// pollOnOwnCPU is Until for a PinnedThread that ownsCPU.
func pollOnOwnCPU(timeout time.Duration, isDone func() bool) bool {
	for deadline := nanotime() + int64(timeout); !isDone(); {
		_, _, _ = unix.Syscall(unix.SYS_SCHED_YIELD, 0, 0, 0) // a garbage collection would wait for a raw one
		if nanotime() > deadline {
			return false
		}
	}
	return true
}

// zeroPriority is the struct sched_param of a policy that is not real-time.
var zeroPriority int32

//go:nosplit
//go:norace
func setPolicy(threadID int, policy uintptr) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_SETSCHEDULER, uintptr(threadID), policy, uintptr(unsafe.Pointer(&zeroPriority)), 0, 0, 0)
}

// The runtime keeps these three available to other packages (go.dev/issue/67401).

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:linkname nanotime runtime.nanotime
func nanotime() int64
