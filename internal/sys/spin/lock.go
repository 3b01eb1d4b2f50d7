package spin

import (
	"sync/atomic"
	"time"
)

// Lock keeps threads from meeting at a kernel lock that is held briefly and whose
// waiters sleep. It guards no memory: after lockTimeout a waiter goes ahead.
type Lock struct {
	isHeld    atomic.Bool
	userCount atomic.Int32 // the holder and the waiters
}

const lockTimeout = 60 * time.Microsecond

// Run calls use, normally while no other call of Run does.
func (l *Lock) Run(use func()) {
	l.userCount.Add(1)
	defer l.userCount.Add(-1)
	if l.isHeld.Swap(true) {
		for start := time.Now(); (l.isHeld.Load() || l.isHeld.Swap(true)) && time.Since(start) < lockTimeout; { //nolint:revive // It spins.
		}
	}
	use()
	l.isHeld.Store(false)
}

// IsInUse reports whether a thread holds l or waits for it.
func (l *Lock) IsInUse() bool { return l.userCount.Load() > 0 }
