package filelock

import (
	"time"
)

// A waiter takes its lock by a request of its own, which makes the grant happen once. After an unlock, that costs a round
// trip and a second flush. So when a lock passes to the next owner, the first waiter that has lost to it is woken already,
// as the successor. Its request is parked until the unlock, whose flush it then shares. See journal/hot-files.md.

// parkTimeout bounds the wait of a parked request, which has a slot of its client and cannot be interrupted.
const parkTimeout = 20 * time.Millisecond

// Successor is a waiter that was woken before its lock is free. Until retryTimeout has passed, it is the first in line.
type Successor struct {
	request Held
	expiry  *time.Timer
	isFree  chan struct{} // closed once no lock conflicts with request
	hasRun  chan struct{} // closed by Finish

	wasParked, isParked bool // Table.mutex guards them
}

// wakeSuccessorLocked makes next the Successor of its list, which has none. The caller removes it from the waiters.
func (t *Table) wakeSuccessorLocked(next *waiter) {
	s := &Successor{request: next.request, isFree: make(chan struct{}), hasRun: make(chan struct{})}
	s.expiry = time.AfterFunc(retryTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.removeSuccessorLocked(s)
	})
	t.successors[s.request.getListKey()] = s
	close(next.unblocked)
}

func (t *Table) removeSuccessorLocked(s *Successor) {
	if key := s.request.getListKey(); t.successors[key] == s {
		s.expiry.Stop()
		delete(t.successors, key)
	}
}

// findSuccessorLocked returns nil unless request is that of a successor.
func (t *Table) findSuccessorLocked(request Held) *Successor {
	if s := t.successors[request.getListKey()]; s != nil && s.request == request {
		return s
	}
	return nil
}

// Park returns the Successor whose request this is, once, or else nil. WaitUntilFree and Finish must follow.
func (t *Table) Park(request Held) *Successor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s := t.findSuccessorLocked(request)
	if s == nil || s.wasParked {
		return nil
	}
	s.wasParked, s.isParked = true, true
	return s
}

// WaitUntilFree blocks until no lock conflicts with the parked request of s, or for parkTimeout.
func (t *Table) WaitUntilFree(s *Successor) {
	select {
	case <-s.isFree:
	case <-time.After(parkTimeout):
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	s.isParked = false
}

// FindParked returns the Successor whose request is parked on the locks that change affects, or nil.
func (t *Table) FindParked(change Held) *Successor {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if s := t.successors[change.getListKey()]; s != nil && s.isParked {
		return s
	}
	return nil
}

// Finish says that the parked request has been logged, or has failed.
func (s *Successor) Finish() { close(s.hasRun) }

// WaitUntilFinished blocks until Finish, or for timeout. It returns at once if s is nil or still blocked.
func (s *Successor) WaitUntilFinished(timeout time.Duration) {
	if s == nil {
		return
	}
	select {
	case <-s.isFree:
	default:
		return
	}
	select {
	case <-s.hasRun:
	case <-time.After(timeout):
	}
}
