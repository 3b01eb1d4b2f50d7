package fusedev

import (
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/caller"
	"nelmark.example/nelfs/internal/spin"
)

const (
	// minStreakLength requests in a row from one thread make a worker follow it.
	minStreakLength = 16
	// followTimeout is how long the follower keeps a CPU that its caller has left.
	followTimeout = 100 * time.Microsecond
	// A move to the caller's CPU costs what moveCost upcalls there save. The follower
	// gives up at a loss of maxBalance, as with a caller that often sleeps elsewhere.
	moveCost, maxBalance = 4, 16
	// overdueTime is how long other readers leave a request to the follower.
	overdueTime = 40 * time.Microsecond
)

// follower is the worker that shares a CPU with the only active caller. An upcall
// then costs two context switches and no interrupt, which halves it in a virtual
// machine (journal/upcall-transport.md).
//
// The scheduler would wake the caller on another, idle CPU, unless all threads on
// its own have SCHED_IDLE. So the follower takes that policy for its write. The
// caller preempts it there, and it resumes when the caller sleeps for its next request.
//
// The follower is not one of the readers, so nothing waits for it to resume. There
// is only one because the kernel has one queue: two would take each other's requests.
type follower struct {
	followedID atomic.Uint32 // the thread that a worker follows, or zero
	// Races on these only delay a decision.
	lastID, streakLength atomic.Uint32
}

// recordRequest returns the thread that has made all recent requests, or zero.
func (f *follower) recordRequest(next request) (serialID uint32) {
	id := next.getHeader().Pid
	switch {
	case id == 0: // FORGET and writeback have no caller
		id = f.lastID.Load()
	case f.lastID.Swap(id) == id:
		f.streakLength.Store(min(f.streakLength.Load()+1, minStreakLength))
	default:
		f.streakLength.Store(0)
		f.followedID.Store(0)
	}
	if f.streakLength.Load() < minStreakLength {
		return 0
	}
	return id
}

func (f *follower) isActive() bool { return f.followedID.Load() != 0 }

// start reports whether the calling worker becomes the follower of the thread with that ID.
func (f *follower) start(id uint32) bool {
	return id != 0 && !f.isActive() && spin.IsAllowed() && getUsableCPUs() != nil && f.followedID.CompareAndSwap(0, id)
}

// getUsableCPUs returns the process's affinity, or nil if its threads do not have
// the default policy or cannot return to it, which needs CAP_SYS_NICE.
var getUsableCPUs = sync.OnceValue(func() *unix.CPUSet {
	result := make(chan *unix.CPUSet)
	go func() {
		runtime.LockOSThread() // the thread ends with the goroutine
		cpus := new(unix.CPUSet)
		current, err := unix.SchedGetAttr(0, 0)
		if errors.Join(err, unix.SchedGetaffinity(0, cpus)) != nil || current.Policy != unix.SCHED_NORMAL ||
			!setPolicy(unix.SCHED_IDLE) || !setPolicy(unix.SCHED_NORMAL) {
			cpus = nil
		}
		result <- cpus
	}()
	return <-result
})

func setPolicy(policy uintptr) bool {
	var priority int32
	_, _, errno := unix.RawSyscall(unix.SYS_SCHED_SETSCHEDULER, 0, policy, uintptr(unsafe.Pointer(&priority)))
	return errno == 0
}

// followCaller handles requests from first on while one thread makes them, and
// returns the result of its last read.
func (c *Connection) followCaller(id uint32, first request, input *buffer) (next request, err error) {
	f, usableCPUs := &c.follower, getUsableCPUs()
	defer f.followedID.CompareAndSwap(id, 0)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer unix.SchedSetaffinity(0, usableCPUs) //nolint:errcheck // The kernel widens a mask that has no online CPU.
	thread := caller.NewThread(id)
	defer thread.Close()

	isOnCallerCPU, balance := false, 0
	defer func() {
		if balance <= 0 {
			f.streakLength.Store(0)
		}
	}()
	writeReply := func(reply []byte) error {
		setPolicy(unix.SCHED_IDLE)
		defer setPolicy(unix.SCHED_NORMAL)
		return c.write(reply)
	}
	for next = first; ; {
		header := next.getHeader()
		switch {
		case isOnCallerCPU:
			balance = min(balance+1, maxBalance)
		case header.Pid != id, header.Opcode == flushOpcode:
			// ReadCPU would wait for an execve, which may be waiting for this writeback or FLUSH.
		default:
			if balance -= moveCost; balance < -maxBalance || !moveToThread(thread, usableCPUs) {
				balance = 0
				return next, nil
			}
		}
		if header.Pid == id && header.Opcode != releaseOpcode {
			c.handleRequestWith(next, input, writeReply)
		} else { // the caller may be running, and would delay the reply
			c.handleRequest(next, input)
		}
		c.readers.replyCount.Add(1)
		next, err = c.receive(input)
		isOnCallerCPU = err == nil
		for start := time.Now(); errors.Is(err, unix.EAGAIN) && time.Since(start) < followTimeout; next, err = c.receive(input) {
			spin.Yield()
		}
		if err != nil || f.recordRequest(next) != id || f.followedID.Load() != id || !spin.IsAllowed() {
			return next, err
		}
		c.readers.wakeSleepers()
	}
}

// moveToThread pins the calling thread to the CPU on which thread last ran.
func moveToThread(thread *caller.Thread, usableCPUs *unix.CPUSet) bool {
	cpu, err := thread.ReadCPU()
	return err == nil && usableCPUs.IsSet(cpu) && pinThread(cpu)
}

// pinThread moves the calling thread to cpu, and returns false if that is offline.
func pinThread(cpu int) bool {
	var only unix.CPUSet
	only.Set(cpu)
	return unix.SchedSetaffinity(0, &only) == nil
}

// overdueCheck is a spinning reader's last look at the kernel's queue.
type overdueCheck struct {
	time       time.Time
	wasPending bool
	replyCount uint64
}

// hasOverdueRequest reports whether a request has waited overdueTime for the follower.
func (o *overdueCheck) hasOverdueRequest(c *Connection) bool {
	if o.wasPending && time.Since(o.time) < overdueTime {
		return false
	}
	previous := *o
	*o = overdueCheck{time: time.Now(), replyCount: c.readers.replyCount.Load()}
	_ = c.useDevice(func(descriptor int) error { // a later read reports any error
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0)
		o.wasPending = count > 0
		return err
	})
	return o.wasPending && previous.wasPending && o.replyCount == previous.replyCount
}
