// Package lifecycle stops all parts of a volume together, and has its background goroutines and failpoints.
//
// Invariants:
//   - A volume stops once, and keeps the first cause.
//   - A reply may be sent only if Err is nil after it was computed, since a failed mutation unlocks a half-done step.
//
// The package takes no lock that a caller can observe.
package lifecycle

import (
	"fmt"
	"sync"
	"time"
)

// State records whether a volume has stopped, and why.
type State struct {
	onFailure   func(cause error)
	onFailpoint func(name string) error

	background sync.WaitGroup
	stopOnce   sync.Once
	stopped    chan struct{}
	stopCause  error // written before stopped is closed
}

// NewState returns the State of a running volume. Each Fail calls onFailure. onFailpoint may be nil.
func NewState(onFailure func(cause error), onFailpoint func(name string) error) *State {
	return &State{onFailure: onFailure, onFailpoint: onFailpoint, stopped: make(chan struct{})}
}

// Done returns a channel that is closed once the volume has stopped.
func (s *State) Done() <-chan struct{} { return s.stopped }

// Err returns why the volume stopped, or nil.
func (s *State) Err() error {
	select {
	case <-s.stopped:
		return s.stopCause
	default:
		return nil
	}
}

// Fail stops the volume, whose memory may no longer match its disk, and returns
// the first cause. A failed flush is never retried; only recovery can continue.
func (s *State) Fail(cause error) error {
	s.Stop(fmt.Errorf("the volume has stopped: %w; repair the cause and restart the server", cause))
	s.onFailure(s.stopCause)
	return s.stopCause
}

// Stop stops the volume with cause, unless it has stopped already.
func (s *State) Stop(cause error) {
	s.stopOnce.Do(func() {
		s.stopCause = cause
		close(s.stopped)
	})
}

// Go runs task in a goroutine that WaitForTasks waits for. task must return once the volume has stopped.
func (s *State) Go(task func()) { s.background.Go(task) }

// WaitForTasks blocks until every task of Go has returned.
func (s *State) WaitForTasks() { s.background.Wait() }

// RunFailpoint passes name to the test hook, if there is one, and returns its error.
func (s *State) RunFailpoint(name string) error {
	if s.onFailpoint == nil {
		return nil
	}
	return s.onFailpoint(name)
}

// WaitForSignal blocks until signal or timeout delivers, or the volume stops. Either
// channel may be nil. It reports whether the volume is still running.
func (s *State) WaitForSignal(signal <-chan struct{}, timeout <-chan time.Time) bool {
	select {
	case <-signal:
	case <-timeout:
	case <-s.stopped:
	}
	return s.Err() == nil
}

// SendSignal sends on signal, which has a capacity of 1, unless it is full.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
