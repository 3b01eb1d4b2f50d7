package failover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// storeTimeout bounds one attempt to change a record. It outlasts an election.
	storeTimeout = 3 * time.Second
	// handoverTimeout is how long a released volume is left to the standby.
	handoverTimeout = time.Second
	minReopenDelay  = 250 * time.Millisecond
	maxReopenDelay  = 8 * time.Second
)

// errNotPrimary refuses clients. It also ends a period of service that did not fail.
var errNotPrimary = errors.New("this server is not the volume's primary")

var errNotServed = errors.New("the volume was not being served when it was closed")

// role is the state machine of one replica. It alternates between follow and serve.
type role struct {
	manager  *Manager
	name     string
	settings config.ServerVolume
	storage  Storage
	logger   *slog.Logger

	cancel      context.CancelFunc
	canceled    <-chan struct{} // closed by cancel
	started     chan struct{}   // closed once it serves, has failed, or depends on etcd
	markStarted func()
	done        chan struct{} // closed once it has stopped
	runErr      error         // the error of closing it; set before done is closed
	wake        chan struct{}
	commands    chan command
	// largeWritesEnded is closed once its volume has no large write to undo after cancel.
	largeWritesEnded chan struct{}
	// pendingForce receives the result of a command that waits for the disk to be closed.
	pendingForce chan error
	// closeErr is nil if the replica last served, and then left its tree complete and durable.
	closeErr error
	// displaced is the latest claim, until this replica serves or is forced.
	displaced displacement
	lastEpoch uint64 // in which this process has served
	// slownessSwitches limits how often this replica hands the volume over because it is slow.
	slownessSwitches health.Backoff

	mu         sync.Mutex
	assignment assignment
	retired    string // the outgoing server of assignment, once a record has shown that it is replaced
	state      state
}

// state is what other goroutines see of a role.
type state struct {
	Status
	term      *term    // set while it is the primary
	follower  Follower // set while it follows
	successor string   // as from assignment.getSuccessor
	// isStopping: it admits clients until the large writes are undone, but no standby.
	isStopping bool
}

func (s state) isServing() bool { return s.Role == RoleUnmirrored || s.term != nil }

// command is an administrator's request, which the role's goroutine executes.
type command struct {
	isForce bool // otherwise it is a switch
	result  chan error
}

func startRole(m *Manager, name string, settings config.ServerVolume, a assignment) *role {
	r := &role{
		manager: m, name: name, settings: settings, storage: m.options.NewStorage(name, settings), logger: m.options.Logger.With("volume", name),
		started: make(chan struct{}), done: make(chan struct{}), wake: make(chan struct{}, 1), commands: make(chan command),
		largeWritesEnded: make(chan struct{}), closeErr: errNotServed, assignment: a, state: state{Status: Status{Role: RoleWaiting, IsOpening: true}},
	}
	r.markStarted = sync.OnceFunc(func() { close(r.started) })
	var ctx context.Context
	ctx, r.cancel = context.WithCancel(context.Background())
	r.canceled = ctx.Done()
	go func() {
		defer close(r.done)
		r.runErr = r.run(ctx)
	}()
	return r
}

func (r *role) run(ctx context.Context) (err error) {
	defer r.storage.StopMonitor()
	defer r.storage.Detach(nil)
	defer r.markStarted()
	for delay, lastFailure := minReopenDelay, ""; ctx.Err() == nil; {
		start := time.Now()
		if err = r.runOnce(ctx); err != nil && ctx.Err() == nil && r.pendingForce == nil {
			if time.Since(start) > maxReopenDelay {
				delay, lastFailure = minReopenDelay, ""
			}
			if err.Error() != lastFailure {
				lastFailure = err.Error()
				r.logger.Error("volume is not served", "error", err)
			}
			r.withdrawClaim(ctx)
			r.waitAfterFailure(ctx, err, delay)
			err, delay = nil, min(2*delay, maxReopenDelay)
		}
		if r.pendingForce != nil {
			r.pendingForce <- r.forcePrimary(ctx)
			r.pendingForce = nil
		}
	}
	return err
}

// runOnce opens the disk, and returns with it closed.
func (r *role) runOnce(ctx context.Context) error {
	r.closeErr = errNotServed
	marker, err := r.storage.ReadMarker()
	a := r.getAssignment()
	switch {
	case err != nil:
		return err
	case marker != "" && a.key == "":
		return fmt.Errorf("%s holds a replica that may be stale, and the cluster map does not give the volume to this server; remove the volume from the server file, or add this replica to the map again", r.settings.StateDirectory)
	case a.peer.Name == "" && (marker == "" || marker != a.key):
		opened, err := r.storage.Open()
		if err != nil {
			return err
		}
		return r.serve(ctx, opened, 0)
	}
	r.storage.Detach(errNotPrimary)
	if r.getState().Role != RoleFailed {
		r.setState(state{Status: Status{Role: RoleWaiting, IsOpening: true}})
	}
	r.markStarted()
	standby, err := r.storage.OpenStandby()
	if err != nil {
		return err
	}
	record, err := r.follow(ctx, standby, marker == a.key)
	if err != nil || record.Epoch == 0 {
		return errors.Join(err, standby.Close())
	}
	promoted, err := standby.Promote()
	if err != nil {
		return err
	}
	return r.serve(ctx, promoted, record.Epoch)
}

func (r *role) waitAfterFailure(ctx context.Context, cause error, delay time.Duration) {
	r.storage.Detach(cause)
	r.setState(state{Status: Status{Role: RoleFailed, Error: cause.Error()}})
	var reopen <-chan time.Time
	if r.manager.reportFailure(r.name, cause) {
		reopen = time.After(delay)
	}
	r.markStarted()
	r.waitWhileNotServing(ctx, reopen, nil)
}

// waitWhileNotServing may set pendingForce.
func (r *role) waitWhileNotServing(ctx context.Context, timer <-chan time.Time, stopped <-chan struct{}) {
	select {
	case <-ctx.Done():
	case <-timer:
	case <-stopped:
	case <-r.wake:
	case request := <-r.commands:
		if request.isForce {
			r.pendingForce = request.result
		} else {
			request.result <- errNotPrimary
		}
	}
}

// forcePrimary makes the closed disk the only in-sync replica, whatever it lacks.
func (r *role) forcePrimary(ctx context.Context) error {
	record, err := r.updateRecord(ctx, func(*coordinator.Record) error { return nil })
	if err != nil {
		return err // The history stays as it is while etcd is down.
	}
	// Without a record the copy may well be current, and then its sessions go on.
	r.displaced = displacement{}
	self, err := r.markCopyForced()
	if err != nil || record.Epoch != 0 {
		if err = r.storage.AcceptRollback(); err == nil {
			self, err = r.markCopyForced()
		}
	}
	if err != nil {
		return err
	}
	_, err = r.updateRecord(ctx, func(record *coordinator.Record) error {
		*record = coordinator.Record{Epoch: max(record.GetNextEpoch(), r.lastEpoch+1), Primary: self, MayHaveLease: true}
		return nil
	})
	if err == nil {
		r.logger.Warn("an administrator forced this replica to be the primary")
	}
	return err
}

// markCopyForced returns an error unless the closed disk has a complete copy.
// The mark keeps the other replica from replacing files that this one may lack.
func (r *role) markCopyForced() (self coordinator.Replica, err error) {
	standby, err := r.storage.OpenStandby()
	if err != nil {
		return self, err
	}
	if self = r.identify(standby); !standby.CanServe(protocol.Witness{}) {
		err = errors.New("the copy is incomplete")
	} else {
		err = standby.MarkForced()
	}
	return self, errors.Join(err, standby.Close())
}

func (r *role) updateRecord(ctx context.Context, change func(*coordinator.Record) error) (coordinator.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	record, err := r.manager.options.Store.UpdateRecord(ctx, r.getAssignment().key, change)
	if err == nil {
		r.noteRecord(&record)
	}
	return record, err
}

func (r *role) identify(opened Replica) coordinator.Replica {
	return coordinator.Replica{Server: r.manager.options.Name, ID: opened.GetReplicaID()}
}

func (r *role) getAssignment() assignment {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.assignment.applyRetirement(r.retired)
}

func (r *role) setAssignment(a assignment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a.outgoing != r.assignment.outgoing || a.successor.Name != r.assignment.successor.Name {
		r.retired = ""
	}
	if a != r.assignment {
		r.assignment = a
		r.wakeUp()
	}
}

func (r *role) wakeUp() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *role) getState() state {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

// setState adds next.TakeoverCount to the total.
func (r *role) setState(next state) {
	r.mu.Lock()
	previous, a := r.state, r.assignment.applyRetirement(r.retired)
	next.Peer, next.successor, next.TakeoverCount = a.peer.Name, a.getSuccessor(), next.TakeoverCount+previous.TakeoverCount
	r.state = next
	r.mu.Unlock()
	if next.Error != previous.Error && next.Error != "" && next.Role != RoleFailed {
		r.logger.Warn("mirroring is impaired", "role", next.Role, "cause", next.Error, "remedy", "see `nelfs status`")
	}
	if next.Role != previous.Role && next.Epoch != 0 {
		r.logger.Info("role changed", "role", next.Role, "epoch", next.Epoch)
	}
	if (next.Role == RoleUnmirrored) != (previous.Role == RoleUnmirrored) || next.term != previous.term || next.Peer != previous.Peer || next.successor != previous.successor {
		r.manager.notifyWaiters()
	}
}
