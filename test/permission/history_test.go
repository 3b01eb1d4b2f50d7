package permission

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
)

// callsPerPhase is the number of calls before a revocation, between it and the
// next grant, and after that. It keeps Porcupine's histories short.
const callsPerPhase = 100

// scenario is one way to revoke a caller's access. Access starts out granted.
type scenario struct {
	caller    user
	setAccess func(isGranted bool) error
	// calls race with setAccess. Each must succeed exactly while access is granted.
	calls []func() error
}

// accessModel is a boolean register. An operation with an input sets it; any
// other is a call, whose output is whether it succeeded.
var accessModel = porcupine.Model{
	Init: func() any { return true },
	Step: func(isGranted, change, succeeded any) (bool, any) {
		if change != nil {
			return true, change
		}
		return succeeded == isGranted, isGranted
	},
}

// tally summarizes the rounds of one scenario.
type tally struct {
	Rounds, Calls   int
	Overlapping     int // calls that were running during a revocation
	AfterRevocation int // calls that ran between a revocation's return and the next grant
	LateSuccesses   int // those of them that succeeded
	IllegalRounds   int // histories that are not linearizable in accessModel
}

// recorder collects the operations of one round.
type recorder struct {
	started    time.Time
	mutex      sync.Mutex
	progressed sync.Cond
	operations []porcupine.Operation
	err        error // the first result other than success or EACCES
}

func (r *recorder) recordOperation(change any, run func() error) porcupine.Operation {
	operation := porcupine.Operation{Input: change, Call: time.Since(r.started).Nanoseconds()}
	err := run()
	operation.Return, operation.Output = time.Since(r.started).Nanoseconds(), err == nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if change != nil || err != unix.EACCES { //nolint:errorlint // The calls return bare errnos.
		r.err = cmp.Or(r.err, err)
	}
	r.operations = append(r.operations, operation)
	r.progressed.Signal()
	return operation
}

func (r *recorder) waitForPhase() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for target := len(r.operations) + callsPerPhase; len(r.operations) < target; {
		r.progressed.Wait()
	}
}

// runRound revokes and grants access once, under racing calls, and checks the history.
func (s scenario) runRound(result *tally) error {
	r := &recorder{started: time.Now()}
	r.progressed.L = &r.mutex
	var stopped atomic.Bool
	var callers sync.WaitGroup
	for _, call := range s.calls {
		callers.Go(func() {
			for !stopped.Load() {
				r.recordOperation(nil, func() error { return identity.RunAs(s.caller, call) })
			}
		})
	}
	r.waitForPhase()
	revocation := r.recordOperation(false, func() error { return s.setAccess(false) })
	r.waitForPhase()
	grant := r.recordOperation(true, func() error { return s.setAccess(true) })
	r.waitForPhase()
	stopped.Store(true)
	callers.Wait()
	if r.err != nil {
		return fmt.Errorf("round %d: %w", result.Rounds, r.err)
	}

	result.Rounds++
	if !porcupine.CheckOperations(accessModel, r.operations) {
		result.IllegalRounds++
	}
	for _, call := range slices.DeleteFunc(r.operations, func(operation porcupine.Operation) bool { return operation.Input != nil }) {
		result.Calls++
		if call.Call > revocation.Return && call.Return < grant.Call {
			result.AfterRevocation++
			if call.Output == true {
				result.LateSuccesses++
			}
		} else if call.Call <= revocation.Return && call.Return >= revocation.Call {
			result.Overlapping++
		}
	}
	return nil
}
