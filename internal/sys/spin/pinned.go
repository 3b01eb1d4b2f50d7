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
)

// maxYieldCount bounds the yields after a write. The scheduler may pick the writer again before the thread that it has woken.
const maxYieldCount = 8

// PinnedThread works for threads that sleep on its CPU meanwhile.
//
// The scheduler would wake such a thread on another, idle CPU, unless all threads on this one have
// the policy SCHED_IDLE. Any other thread can starve one with that policy. So a PinnedThread has it only
// inside what Go regards as one system call, and only while a supervisor calls RescueIfStalled.
type PinnedThread struct {
	id           int
	isSupervised *atomic.Bool
	isShared     bool
	// sequence is odd while the thread may have the idle policy. observedSequence belongs to the supervisor.
	sequence         atomic.Uint64
	observedSequence uint64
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

// ownsCPU reports whether the calling goroutine is a PinnedThread whose CPU no other thread needs.
func ownsCPU() bool {
	threads := pinnedThreads.Load()
	if threads == nil {
		return false
	}
	t := (*threads)[goid.Get()]
	return t != nil && !t.isShared
}

// SetShared records whether another thread needs the CPU. If so, t sleeps whenever it waits, and has the
// process's raised priority. Otherwise it polls, and has the original one.
func (t *PinnedThread) SetShared(isShared bool) {
	if isShared != t.isShared && usesPriority.Load() {
		_ = setThreadPriority(0, isShared) // EnablePriority has shown that it works
	}
	t.isShared = isShared
}

// WriteAndYield writes message, which wakes a thread. Unless the CPU is shared, it stores yieldingState in
// state, and lets that thread run in its place until state changes or the CPU has no other use.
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
	setPolicy(0, unix.SCHED_IDLE)
	_, _, errno := syscall.RawSyscall6(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(message))), uintptr(len(message)), 0, 0, 0)
	for count := 0; count < maxYieldCount && *state == yieldingState; count++ {
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_YIELD, 0, 0, 0, 0, 0, 0)
	}
	setPolicy(0, unix.SCHED_NORMAL)
	exitsyscall()
	return errno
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
