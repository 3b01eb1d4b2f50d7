package server

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// watchdogInterval bounds, doubled, how long a blocked call delays its connection's other calls.
	watchdogInterval = time.Millisecond
	// In a saturated process a stalled task is usually waiting for a CPU, and detaching it only adds work.
	saturatedStallTicks = 20
)

// watchdog detaches brief tasks that have stopped making progress. A timer for
// each task would wake a thread for each. The zero value is ready to use, and it
// has a goroutine only while there are tasks.
type watchdog struct {
	added     atomic.Pointer[task] // a stack, linked by nextWatched
	isRunning atomic.Bool
}

func (w *watchdog) watch(t *task) {
	for t.nextWatched = w.added.Load(); !w.added.CompareAndSwap(t.nextWatched, t); {
		t.nextWatched = w.added.Load()
	}
	if !w.isRunning.Load() && w.isRunning.CompareAndSwap(false, true) {
		t.connection.server.connections.Go(w.run)
	}
}

func (w *watchdog) run() {
	for {
		time.Sleep(watchdogInterval)
		t := w.added.Swap(nil)
		if t == nil {
			if w.isRunning.Store(false); w.added.Load() == nil || !w.isRunning.CompareAndSwap(false, true) {
				return
			}
		}
		for t != nil {
			next := t.nextWatched
			if t.nextWatched = nil; t.checkProgress() {
				w.watch(t)
			}
			t = next
		}
	}
}

// checkProgress reports whether the task must be checked again.
func (t *task) checkProgress() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case t.isDone:
		return false
	case t.startedCount == 0 || t.startedCount != t.observedCount:
		t.observedCount, t.stalledTicks = t.startedCount, 0
		return true
	case t.stalledTicks < saturatedStallTicks && rpc.IsSaturated():
		t.stalledTicks++
		return true
	}
	t.detachLocked()
	return false
}
