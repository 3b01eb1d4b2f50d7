package spin

import (
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxIdleTime, doubled, bounds how long a thread that cannot run keeps SCHED_IDLE.
	maxIdleTime = time.Millisecond
	// A pause of minPreemptionTime in a polling loop shows that another thread has run on its CPU.
	minPreemptionTime = 8 * time.Microsecond
	// ownerTime is how long a poller leaves an event to the poller on whose CPU it occurred.
	ownerTime = 20 * time.Microsecond
	// maxStartDelay before the system call of CallAndPoll shows that another program needs the CPU.
	maxStartDelay = 500 * time.Microsecond
)

// IdleThread shares its CPU with a thread that it wakes. The scheduler would wake that
// on another, idle CPU, unless all threads on this one have the policy SCHED_IDLE.
//
// Any other thread can starve one with that policy. So it has it only inside what
// Go regards as one system call, and the rescuer ends it after maxIdleTime.
type IdleThread struct {
	id            int
	ownDescriptor int // has events for this thread alone, or is -1
	// sequence is odd during CallAndPoll. observedSequence belongs to the rescuer.
	sequence         atomic.Uint64
	observedSequence uint64
	isStopped        uint32 // read without sync/atomic, whose race detection needs a P
	startDelay       time.Duration
	switchCount      int64

	// The kernel uses these while the stack must not be inspected.
	file    unix.PollFd
	timeout unix.Timespec
}

// CanUseIdlePolicy reports whether threads have the default policy and can return to it, which needs CAP_SYS_NICE.
var CanUseIdlePolicy = sync.OnceValue(func() bool {
	result := make(chan bool)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		current, err := unix.SchedGetAttr(0, 0)
		result <- cpuCount > 1 && err == nil && current.Policy == unix.SCHED_NORMAL && unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), raisedNice) == nil
	}()
	return <-result
})

// NewIdleThread returns the calling thread, which must be locked until Close. It needs CanUseIdlePolicy.
// ownDescriptor is one for whose events no other thread waits, or -1.
func NewIdleThread(ownDescriptor int) *IdleThread {
	t := &IdleThread{id: unix.Gettid(), ownDescriptor: ownDescriptor}
	rescuer.mu.Lock()
	defer rescuer.mu.Unlock()
	rescuer.threads[t] = true
	return t
}

// Close ends the use of t.
func (t *IdleThread) Close() {
	rescuer.mu.Lock()
	defer rescuer.mu.Unlock()
	delete(rescuer.threads, t)
}

// StopPolling ends the polling of the running CallAndPoll, or of the next.
func (t *IdleThread) StopPolling() { atomic.StoreUint32(&t.isStopped, 1) }

// PollResult is the outcome of CallAndPoll.
type PollResult struct {
	Errno        unix.Errno // of the system call
	WasDelayed   bool       // another program had the CPU before the system call
	WasPreempted bool       // another thread has had the CPU
	IsReadable   bool       // or StopPolling was called
}

// CallAndPoll makes a system call that wakes a thread, lets that run, and polls
// descriptor until it is readable or the CPU has been unused for timeout.
//
//go:uintptrescapes
func (t *IdleThread) CallAndPoll(timeout time.Duration, descriptor int, number, a2, a3 uintptr) (result PollResult) {
	t.file = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
	t.sequence.Add(1)
	rescuer.start()
	t.runWithIdlePolicy(int64(timeout), number, a2, a3, &result)
	t.sequence.Add(1)
	result.IsReadable = atomic.SwapUint32(&t.isStopped, 0) != 0 || result.IsReadable
	switchCount := getSwitchCount()
	result.WasPreempted, t.switchCount = switchCount != t.switchCount, switchCount
	if !load.isSpare.Load() {
		RestorePolicy()
	}
	if result.WasDelayed = t.startDelay > maxStartDelay; result.WasDelayed {
		ReportContention(t.startDelay)
	}
	return result
}

// Call makes a system call that wakes a thread, and lets that run.
//
//go:uintptrescapes
func (t *IdleThread) Call(number, a1, a2, a3 uintptr) error {
	t.sequence.Add(1)
	rescuer.start()
	errno := t.callWithIdlePolicy(number, a1, a2, a3)
	t.sequence.Add(1)
	if !load.isSpare.Load() {
		RestorePolicy()
	}
	if t.startDelay > maxStartDelay {
		ReportContention(t.startDelay)
	}
	if errno != 0 {
		return errno
	}
	return nil
}

//go:nosplit
//go:norace
func (t *IdleThread) callWithIdlePolicy(number, a1, a2, a3 uintptr) unix.Errno {
	entersyscall()
	start := nanotime()
	setPolicy(0, unix.SCHED_IDLE)
	t.startDelay = time.Duration(nanotime() - start)
	_, _, errno := syscall.RawSyscall6(number, a1, a2, a3, 0, 0, 0)
	setPolicy(0, unix.SCHED_NORMAL)
	exitsyscall()
	return errno
}

//go:nosplit
//go:norace
func (t *IdleThread) runWithIdlePolicy(timeout int64, number, a2, a3 uintptr, result *PollResult) {
	entersyscall()
	start := nanotime()
	setPolicy(0, unix.SCHED_IDLE)
	t.startDelay = time.Duration(nanotime() - start)
	_, _, result.Errno = syscall.RawSyscall6(number, uintptr(t.file.Fd), a2, a3, 0, 0, 0)
	now := nanotime()
	for resumedAt, lastEmpty := now, now; now-resumedAt <= timeout && t.isStopped == 0; {
		count, _, _ := syscall.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&t.file)), 1, uintptr(unsafe.Pointer(&t.timeout)), 0, 0, 0)
		if count != 1 {
			lastEmpty = now
		} else if now == resumedAt || now-lastEmpty > int64(ownerTime) {
			result.IsReadable = true
			break
		}
		_, _, _ = syscall.RawSyscall6(unix.SYS_SCHED_YIELD, 0, 0, 0, 0, 0, 0)
		previous := now
		if now = nanotime(); now-previous > int64(minPreemptionTime) {
			resumedAt = now
		}
		if now-start > int64(maxIdleTime) {
			break
		}
	}
	setPolicy(0, unix.SCHED_NORMAL)
	exitsyscall()
}

// idleRescuer has a goroutine only while threads use CallAndPoll.
type idleRescuer struct {
	isRunning atomic.Bool
	mu        sync.Mutex
	threads   map[*IdleThread]bool
}

var rescuer = idleRescuer{threads: map[*IdleThread]bool{}}

func (r *idleRescuer) start() {
	if !r.isRunning.Load() && r.isRunning.CompareAndSwap(false, true) {
		go r.run()
	}
}

func (r *idleRescuer) run() {
	const maxQuietCount = 20
	for quietCount := 0; quietCount < maxQuietCount; quietCount++ {
		time.Sleep(maxIdleTime)
		isActive := r.restoreStalledThreads()
		if isActive {
			quietCount = 0
		}
	}
	r.isRunning.Store(false)
	isActive := r.restoreStalledThreads() // a thread may have seen isRunning just before
	if isActive {
		r.start()
	}
}

// restoreStalledThreads reports whether any thread has been in CallAndPoll since the last call.
func (r *idleRescuer) restoreStalledThreads() (isActive bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for t := range r.threads {
		sequence := t.sequence.Load()
		isStalled := sequence == t.observedSequence && sequence%2 == 1
		if isStalled {
			eventCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(t.ownDescriptor), Events: unix.POLLIN}}, 0)
			setPolicy(t.id, unix.SCHED_NORMAL)
			if eventCount > 0 {
				ReportContention(2 * maxIdleTime)
			}
		}
		isActive = isActive || isStalled || sequence != t.observedSequence
		t.observedSequence = sequence
	}
	return isActive
}

// The runtime keeps these three available to other packages (go.dev/issue/67401).

//go:linkname entersyscall runtime.entersyscall
func entersyscall()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:linkname nanotime runtime.nanotime
func nanotime() int64
