package filelock

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

type waiter struct {
	request   Held
	unblocked chan struct{} // closed once no lock conflicts with request
}

// Wait returns nil once no lock conflicts with request. It does not acquire the
// lock: the caller retries, and waits again if another owner was faster. It
// returns unix.EDEADLK if a POSIX request would complete a cycle of POSIX waits,
// and ctx's error if ctx ends first.
func (t *Table) Wait(ctx context.Context, request Held) error {
	added, err := t.addWaiter(request)
	if added == nil {
		return err
	}
	select {
	case <-added.unblocked:
		return nil
	case <-ctx.Done():
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeWaitersLocked(request.getListKey(), func(w *waiter) bool { return w == added })
		return ctx.Err()
	}
}

// addWaiter returns nil if request need not or must not wait.
func (t *Table) addWaiter(request Held) (*waiter, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, conflict := t.findConflictLocked(request); !conflict {
		return nil, nil
	}
	added := &waiter{request: request, unblocked: make(chan struct{})}
	if owner := request.getOwnerKey(); request.Lock.Family == protocol.PosixLock {
		if t.waitsForLocked(request, owner, map[ownerKey]bool{}) {
			return nil, unix.EDEADLK
		}
		t.posixWaiters[owner] = append(t.posixWaiters[owner], added)
	}
	t.waiters[request.getListKey()] = append(t.waiters[request.getListKey()], added)
	return added, nil
}

// ListCycleSessions returns the other sessions whose waits may be part of the cycle that request would complete.
func (t *Table) ListCycleSessions(request Held) (sessions []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	visited := map[ownerKey]bool{}
	t.waitsForLocked(request, request.getOwnerKey(), visited)
	for owner := range visited {
		if waiters := t.posixWaiters[owner]; len(waiters) > 0 && waiters[0].request.Session != request.Session {
			sessions = append(sessions, waiters[0].request.Session)
		}
	}
	slices.Sort(sessions)
	return slices.Compact(sessions)
}

// waitsForLocked reports whether request is blocked by target, directly or
// through other owners' POSIX waits.
func (t *Table) waitsForLocked(request Held, target ownerKey, visited map[ownerKey]bool) bool {
	for _, held := range t.lists[request.getListKey()] {
		blocker := held.getOwnerKey()
		if !held.conflictsWith(request) || visited[blocker] {
			continue
		}
		visited[blocker] = true
		if blocker == target || slices.ContainsFunc(t.posixWaiters[blocker], func(w *waiter) bool {
			return t.waitsForLocked(w.request, target, visited)
		}) {
			return true
		}
	}
	return false
}

// retryTimeout is how long a woken waiter has to take its lock before the next is woken.
const retryTimeout = 100 * time.Millisecond

// wakeWaitersLocked wakes waiters in their order of arrival, but not one that would
// lose to the previous one. Otherwise each unlock would cost every waiter two calls.
func (t *Table) wakeWaitersLocked(key listKey) {
	if timer := t.wakeTimers[key]; timer != nil {
		timer.Stop()
		delete(t.wakeTimers, key)
	}
	var woken *waiter
	hasPostponed := false
	t.removeWaitersLocked(key, func(w *waiter) bool {
		if _, conflict := t.findConflictLocked(w.request); conflict {
			return false
		}
		if woken != nil && woken.request.conflictsWith(w.request) {
			hasPostponed = true
			return false
		}
		woken = w
		close(w.unblocked)
		return true
	})
	if hasPostponed {
		t.wakeTimers[key] = time.AfterFunc(retryTimeout, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.wakeWaitersLocked(key)
		})
	}
}

// removeWaitersLocked calls shouldRemove once for each waiter on key.
func (t *Table) removeWaitersLocked(key listKey, shouldRemove func(*waiter) bool) {
	storeSlice(t.waiters, key, slices.DeleteFunc(t.waiters[key], func(w *waiter) bool {
		if !shouldRemove(w) {
			return false
		}
		owner := w.request.getOwnerKey()
		storeSlice(t.posixWaiters, owner, slices.DeleteFunc(t.posixWaiters[owner], func(other *waiter) bool { return other == w }))
		return true
	}))
}
