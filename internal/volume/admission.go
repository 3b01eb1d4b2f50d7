package volume

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// admissionGate prevents late effects. A mutation starts only before its
// deadline, but a slow disk can keep it running after its client has reported
// a failure. From then on every new call waits for it, so that none sees its
// effect absent, not even in a parent's attributes, and a later one present.
type admissionGate struct {
	clock func() time.Duration
	// earliest is at most the deadline of every running mutation.
	earliest atomic.Int64

	mu       sync.Mutex
	hasLeft  sync.Cond
	admitted map[*Call]struct{}
}

func (g *admissionGate) initialize(clock func() time.Duration) {
	g.clock, g.hasLeft.L, g.admitted = clock, &g.mu, map[*Call]struct{}{}
	g.earliest.Store(math.MaxInt64)
}

// admit registers a mutation that has its locks, and returns false if it is
// late. The caller must call leave in either case.
func (g *admissionGate) admit(call *Call) bool {
	g.mu.Lock()
	g.admitted[call] = struct{}{}
	g.earliest.Store(min(g.earliest.Load(), int64(call.Request.Deadline)))
	g.mu.Unlock()
	// After registering: a call that passed the gate did so before this check.
	return !g.isLate(call)
}

func (g *admissionGate) isLate(call *Call) bool {
	return g.clock() > call.Request.Deadline || !call.Session.IsCurrent(call.attempt)
}

func (g *admissionGate) leave(call *Call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.admitted, call)
	g.hasLeft.Broadcast()
}

// waitForOverdue blocks while a running mutation is past its deadline.
func (g *admissionGate) waitForOverdue() {
	isOverdue := func() bool { return int64(g.clock()) > g.earliest.Load() }
	if !isOverdue() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for {
		earliest := int64(math.MaxInt64)
		for call := range g.admitted {
			earliest = min(earliest, int64(call.Request.Deadline))
		}
		if g.earliest.Store(earliest); !isOverdue() {
			return
		}
		g.hasLeft.Wait()
	}
}
