package filelock

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

type waiter struct {
	request     Held
	unblocked   chan struct{} // closed once no lock conflicts with request, or it is the Successor
	isPostponed bool          // no lock conflicts with request, but the waiter that was woken instead does
}

// Wait returns nil once no lock conflicts with request, or it is the Successor. It does not acquire the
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
		if t.findBlockersLocked(request, includeAllSessions)[owner] {
			return nil, unix.EDEADLK
		}
		t.posixWaiters[owner] = append(t.posixWaiters[owner], added)
	}
	key := request.getListKey()
	index := len(t.waiters[key])
	if s := t.findSuccessorLocked(request); s != nil { // it keeps its rank
		t.removeSuccessorLocked(s)
		index = 0
	}
	t.waiters[key] = slices.Insert(t.waiters[key], index, added)
	return added, nil
}

// ListCycleSessions returns the other sessions whose waits may be part of a cycle that request would complete.
func (t *Table) ListCycleSessions(request Held) (sessions []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for owner := range t.findBlockersLocked(request, includeAllSessions) {
		if len(t.posixWaiters[owner]) > 0 && owner.session != request.Session {
			sessions = append(sessions, owner.session)
		}
	}
	slices.Sort(sessions)
	return slices.Compact(sessions)
}

// HasCycle reports whether request would complete a cycle of only the waits of its own session and of sessions.
func (t *Table) HasCycle(request Held, sessions []uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isIncluded := func(session uint64) bool { return session == request.Session || slices.Contains(sessions, session) }
	return t.findBlockersLocked(request, isIncluded)[request.getOwnerKey()]
}

func includeAllSessions(uint64) bool { return true }

// findBlockersLocked returns the owners that block request, directly or through
// the POSIX waits of the sessions for which isIncluded returns true.
func (t *Table) findBlockersLocked(request Held, isIncluded func(session uint64) bool) map[ownerKey]bool {
	blockers := map[ownerKey]bool{}
	for queue := []Held{request}; len(queue) > 0; queue = queue[1:] {
		for _, held := range t.lists[queue[0].getListKey()] {
			blocker := held.getOwnerKey()
			if !held.conflictsWith(queue[0]) || blockers[blocker] {
				continue
			}
			blockers[blocker] = true
			if isIncluded(blocker.session) {
				for _, w := range t.posixWaiters[blocker] {
					queue = append(queue, w.request)
				}
			}
		}
	}
	return blockers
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
	var woken *Held
	list, hasPostponed := t.lists[key], false
	if s := t.successors[key]; s != nil {
		if _, conflict := findConflict(list, s.request); !conflict {
			t.removeSuccessorLocked(s)
			woken = &s.request
			close(s.isFree)
		}
	}
	needsSuccessor := woken == nil && t.successors[key] == nil
	t.removeWaitersLocked(key, func(w *waiter) bool {
		wasPostponed := w.isPostponed
		w.isPostponed = false
		if _, conflict := findConflict(list, w.request); conflict {
			if !wasPostponed || !needsSuccessor {
				return false
			}
			needsSuccessor = false
			t.wakeSuccessorLocked(w)
			return true
		}
		if woken != nil && woken.conflictsWith(w.request) {
			w.isPostponed, hasPostponed = true, true
			return false
		}
		woken = &w.request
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
