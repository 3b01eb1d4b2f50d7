// Package sharedcall lets concurrent callers share a system call whose executions must not overlap.
//
// With a mutex, the callers that pile up behind one slow execution wake one after the other, only to find their work
// done. Here they wake together. See journal/commit-targets.md.
package sharedcall

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/sys/monotime"
)

// pollTime covers a system call that does not block.
const pollTime = 10 * time.Microsecond

// Gate admits one execution at a time. Its zero value is ready to use.
type Gate struct {
	running atomic.Pointer[chan struct{}] // closed when that execution ends; nil between executions
}

// Enter returns false once isDone is true. Otherwise it returns true, with isDone false and no other execution running, and Leave must follow.
func (g *Gate) Enter(isDone func() bool) (mustExecute bool) {
	for !isDone() {
		if running := g.running.Load(); running != nil {
			g.waitForEnd(running)
		} else if g.running.CompareAndSwap(nil, new(make(chan struct{}))) {
			if !isDone() {
				return true
			}
			g.Leave()
		}
	}
	return false
}

func (g *Gate) waitForEnd(running *chan struct{}) {
	for start := monotime.Now(); g.running.Load() == running; {
		if monotime.Now()-start > pollTime {
			<-*running
		}
	}
}

// Leave ends the execution that Enter has admitted.
func (g *Gate) Leave() { close(*g.running.Swap(nil)) }
