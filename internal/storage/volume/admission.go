package volume

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// admissionGate prevents late effects. A mutation starts only before its
// deadline, but a slow disk can keep it running after its client has reported
// a failure. From then on every new call waits for it, so that none sees its
// effect absent, not even in a parent's attributes, and a later one present.
// A change to a file's data, which can take that long on a healthy disk too, is
// exempt: every call that could see it waits for the file's lock.
type admissionGate struct {
	clock func() time.Duration
	// earliest is at most the getOverdueTime of every running mutation.
	earliest atomic.Int64

	mu       spin.Mutex
	hasLeft  sync.Cond
	admitted map[*fscall.Call]struct{}
}

func (g *admissionGate) initialize(clock func() time.Duration) {
	g.clock, g.hasLeft.L, g.admitted = clock, &g.mu, map[*fscall.Call]struct{}{}
	g.earliest.Store(math.MaxInt64)
}

// admit registers a mutation that has its locks, and returns false if it is
// late. The caller must call leave in either case.
func (g *admissionGate) admit(call *fscall.Call) bool {
	call.ResumeWork()
	g.mu.Lock()
	g.admitted[call] = struct{}{}
	g.earliest.Store(min(g.earliest.Load(), getOverdueTime(call)))
	g.mu.Unlock()
	// After registering: a call that passed the gate did so before this check.
	return !g.isLate(call)
}

// ExtendDeadlines applies the deadline of a ping to the mutations that its client sent before it.
func (v *Volume) ExtendDeadlines(ping *fscall.Call) {
	if ping.Request.Deadline == 0 {
		return
	}
	ping.Session.ExtendDeadlines(ping.Request.Tag, ping.Request.Deadline)
	v.admissions.mu.Lock()
	defer v.admissions.mu.Unlock()
	v.admissions.hasLeft.Broadcast() // a mutation may no longer be overdue
}

func (g *admissionGate) isLate(call *fscall.Call) bool {
	return g.clock() > call.GetDeadline() || !call.IsCurrent()
}

func (g *admissionGate) leave(call *fscall.Call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.admitted, call)
	if len(g.admitted) == 0 {
		g.earliest.Store(math.MaxInt64)
	}
	g.hasLeft.Broadcast()
}

// waitForOverdue blocks while a running mutation is past its deadline.
func (g *admissionGate) waitForOverdue() {
	if g.earliest.Load() == math.MaxInt64 { // reading the clock is a system call
		return
	}
	isOverdue := func() bool { return int64(g.clock()) > g.earliest.Load() }
	if !isOverdue() {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for {
		earliest := int64(math.MaxInt64)
		for call := range g.admitted {
			earliest = min(earliest, getOverdueTime(call))
		}
		if g.earliest.Store(earliest); !isOverdue() {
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
