package visibility

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Gate prevents late effects. A mutation starts only before its
// deadline, but a slow disk can keep it running after its client has reported
// a failure. From then on every new call waits for it, so that none sees its
// effect absent, not even in a parent's attributes, and a later one present.
// A change to a file's data, which can take that long on a healthy disk too, is
// exempt: every call that could see it waits for the file's lock.
type Gate struct {
	clock func() time.Duration
	// earliest is at most the getOverdueTime of every running mutation.
	earliest atomic.Int64

	mu       spin.Mutex
	hasLeft  sync.Cond
	admitted map[*fscall.Call]struct{}
}

func (g *Gate) initialize(clock func() time.Duration) {
	g.clock, g.hasLeft.L, g.admitted = clock, &g.mu, map[*fscall.Call]struct{}{}
	g.earliest.Store(math.MaxInt64)
}

// Admit registers a mutation that has its locks, and returns false if it is
// late. The caller must call leave in either case.
func (g *Gate) Admit(call *fscall.Call) bool {
	call.ResumeWork()
	g.mu.Lock()
	g.admitted[call] = struct{}{}
	g.earliest.Store(min(g.earliest.Load(), getOverdueTime(call)))
	g.mu.Unlock()
	// After registering: a call that passed the gate did so before this check.
	return !g.IsLate(call)
}

// ExtendDeadlines applies the deadline of a ping to the mutations that its client sent before it.
func (g *Gate) ExtendDeadlines(ping *fscall.Call) {
	if ping.Request.Deadline == 0 {
		return
	}
	ping.Session.ExtendDeadlines(ping.Request.Tag, ping.Request.Deadline)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.hasLeft.Broadcast() // a mutation may no longer be overdue
}

// IsLate reports whether call is past its deadline, or its connection was replaced.
func (g *Gate) IsLate(call *fscall.Call) bool {
	return g.clock() > call.GetDeadline() || !call.IsCurrent()
}

// Leave ends the registration of Admit.
func (g *Gate) Leave(call *fscall.Call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.admitted, call)
	if len(g.admitted) == 0 {
		g.earliest.Store(math.MaxInt64)
	}
	g.hasLeft.Broadcast()
}

// MayHaveOverdue returns false if WaitForOverdue would return at once.
func (g *Gate) MayHaveOverdue() bool {
	return g.earliest.Load() != math.MaxInt64 && int64(g.clock()) > g.earliest.Load() // reading the clock is a system call
}

// WaitForOverdue blocks while a running mutation is past its deadline.
func (g *Gate) WaitForOverdue() {
	if !g.MayHaveOverdue() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for {
		earliest := int64(math.MaxInt64)
		for call := range g.admitted {
			earliest = min(earliest, getOverdueTime(call))
		}
		if g.earliest.Store(earliest); !g.MayHaveOverdue() {
			return
		}
		g.hasLeft.Wait()
	}
}

// getOverdueTime returns the time from which the running call blocks all new ones.
func getOverdueTime(call *fscall.Call) int64 {
	if fscall.ChangesData(call.Request) && call.Request.Op != protocol.OpCreate {
		return math.MaxInt64
	}
	return int64(call.GetDeadline())
}

// RunUnlessAdmitted runs action while no mutation is admitted or leaves. It gives EBUSY instead if conflicts is true
// for a running one.
func (g *Gate) RunUnlessAdmitted(conflicts func(*fscall.Call) bool, action func() error) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for call := range g.admitted {
		if conflicts(call) {
			return unix.EBUSY
		}
	}
	return action()
}
