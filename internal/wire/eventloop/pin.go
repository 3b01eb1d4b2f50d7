package eventloop

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// On a busy machine the kernel wakes a thread on a CPU that another one is using, and leaves both there for milliseconds.
// So a busy loop can have a thread and a CPU of its own. It is then never vacant. See journal/event-loops.md.

// SetPinned makes each loop, from its next batch on, keep to a CPU that no other loop has, or end that. A pinned
// loop keeps its P while it sleeps, and does not yield, so the process needs further Ps for everything else.
func (g *Group) SetPinned(isPinned bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for index, l := range g.loops {
		if isPinned {
			l.requestedCPU.Store(int32(index + 1))
		} else {
			l.requestedCPU.Store(0)
		}
	}
}

// IsPinned reports whether the poller's goroutine has a thread to itself, which makes a yield cost two wake-ups.
func (p *Poller) IsPinned() bool { return p.isPinned }

// pinning belongs to the goroutine that has the loop.
type pinning struct {
	cpu          int32 // as loop.requestedCPU
	originalCPUs unix.CPUSet
}

// setPinning takes a value of requestedCPU. The loop stays unpinned if its thread has too few CPUs.
func (l *loop) setPinning(cpu int32) {
	p := &l.pinning
	if cpu == p.cpu {
		return
	}
	// A thread that keeps the single CPU also stays locked.
	if p.cpu = cpu; l.poller.isPinned && unix.SchedSetaffinity(0, &p.originalCPUs) == nil {
		l.poller.isPinned = false
		runtime.UnlockOSThread()
	}
	if cpu == 0 || l.poller.isPinned {
		return
	}
	runtime.LockOSThread()
	l.poller.isPinned = unix.SchedGetaffinity(0, &p.originalCPUs) == nil && unix.SchedSetaffinity(0, selectCPU(&p.originalCPUs, int(cpu)-1)) == nil
	if !l.poller.isPinned {
		runtime.UnlockOSThread()
	}
}

// selectCPU returns a set that has the element of cpus with this index, or an empty one.
func selectCPU(cpus *unix.CPUSet, index int) *unix.CPUSet {
	selected := new(unix.CPUSet)
	for cpu := 0; index < cpus.Count() && index >= 0; cpu++ {
		if cpus.IsSet(cpu) {
			if index--; index < 0 {
				selected.Set(cpu)
			}
		}
	}
	return selected
}
