package spin

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

// Mutex replaces sync.Mutex for short critical sections on every call's path. The zero value is unlocked.
//
// Once a waiter has waited 1 ms, sync.Mutex hands the lock from one sleeper to the next.
// Waking a thread takes so long that 32 callers then never leave that mode
// (journal/run-to-completion.md). Here a running thread may always take a free lock.
type Mutex struct {
	state atomic.Uint32
	// wakeUps is created by the first goroutine that waits without a thread. It has room for one.
	wakeUps atomic.Pointer[chan struct{}]
}

// sleeperCount is the threads that wait for any Mutex.
var sleeperCount atomic.Int32

const (
	unlocked = iota
	locked
	lockedWithSleeper
)

const (
	// mutexSpinTime is about what a sleep and its wake-up cost.
	mutexSpinTime = 30 * time.Microsecond
	// maxSleeperCount bounds sleeperCount, since a process can have thousands of mutexes.
	maxSleeperCount = 64

	futexWait, futexWake = 128, 129 // with FUTEX_PRIVATE_FLAG
)

// Lock implements sync.Locker.
func (m *Mutex) Lock() {
	if !m.state.CompareAndSwap(unlocked, locked) {
		m.waitForLock()
	}
}

// TryLock spins briefly, and returns false instead of sleeping.
func (m *Mutex) TryLock() bool { return m.state.CompareAndSwap(unlocked, locked) || m.spinForLock() }

func (m *Mutex) spinForLock() bool {
	for start := nanotime(); cpuCount > 1 && nanotime()-start < int64(mutexSpinTime); {
		if m.state.Load() == unlocked && m.state.CompareAndSwap(unlocked, locked) {
			return true
		}
	}
	return false
}

func (m *Mutex) waitForLock() {
	if m.spinForLock() {
		return
	}
	for m.state.Swap(lockedWithSleeper) != unlocked {
		hasThread := sleeperCount.Add(1) <= maxSleeperCount
		if hasThread {
			_, _ = blocking.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&m.state)), futexWait, lockedWithSleeper, 0, 0, 0)
		}
		sleeperCount.Add(-1)
		if !hasThread {
			m.waitWithoutThread()
		}
	}
}

// waitWithoutThread returns after the next Unlock, or earlier.
func (m *Mutex) waitWithoutThread() {
	if m.wakeUps.Load() == nil {
		m.wakeUps.CompareAndSwap(nil, new(make(chan struct{}, 1)))
	}
	if m.state.Load() == lockedWithSleeper {
		<-*m.wakeUps.Load()
	}
}

// Unlock implements sync.Locker.
func (m *Mutex) Unlock() {
	switch m.state.Swap(unlocked) {
	case lockedWithSleeper:
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&m.state)), futexWake, 1)
		if wakeUps := m.wakeUps.Load(); wakeUps != nil {
			select {
			case *wakeUps <- struct{}{}:
			default:
			}
		}
	case unlocked:
		panic("unlock of an unlocked spin.Mutex")
	}
}
