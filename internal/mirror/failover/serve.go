package failover

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
)

// floorInterval is how often a primary records its position, and so how far back
// its disk can go before the record shows it.
const floorInterval = time.Second

// service is a replica that answers calls.
type service struct {
	*role
	volume Volume
	term   *term // nil while the volume is unmirrored
}

// serve answers calls from opened, and closes it. epoch is zero for an unmirrored volume.
func (r *role) serve(ctx context.Context, opened Volume, epoch uint64) error {
	s := &service{role: r, volume: opened}
	r.displaced = displacement{}
	if epoch != 0 {
		s.startTerm(epoch)
	}
	opened.Attach()
	s.publishState(nil)
	r.markStarted()
	cause := s.run(ctx)
	if errors.Is(cause, replica.ErrDeposed) {
		r.logger.Warn("another replica has taken over")
		cause = errNotPrimary
	}
	if err := s.stop(cause); !errors.Is(err, errNotPrimary) {
		return err
	}
	return nil
}

// run returns why the service must end, which is nil if ctx has ended.
func (s *service) run(ctx context.Context) error {
	for {
		err := s.reconcile(ctx)
		if errors.Is(err, replica.ErrDeposed) || errors.Is(err, errNotPrimary) {
			return err
		} else if ctx.Err() == nil {
			s.publishState(err)
		}
		if s.prepareSlownessSwitch(ctx) {
			s.flushBeforeHandover()
			return errNotPrimary
		}
		var timer <-chan time.Time
		if s.term != nil || err != nil {
			timer = time.After(floorInterval)
		}
		select {
		case <-ctx.Done():
			s.flushBeforeHandover()
			return nil
		case <-s.volume.Done():
			return s.volume.Err()
		case <-s.wake:
		case <-timer:
		case request := <-s.commands:
			err := s.prepareCommand(ctx, request.isForce)
			if request.result <- err; err == nil {
				s.flushBeforeHandover()
				return errNotPrimary
			}
		}
	}
}

// prepareSlownessSwitch reports whether the standby is to take over, since it is much faster than this replica.
func (s *service) prepareSlownessSwitch(ctx context.Context) bool {
	const minSwitchInterval = time.Minute
	if s.term == nil {
		return false
	}
	cause := s.term.primary.GetStatus().Slowness
	if cause == nil || !s.slownessSwitches.HasElapsed(time.Now()) || s.prepareCommand(ctx, false) != nil {
		return false
	}
	s.slownessSwitches.Increase(time.Now(), minSwitchInterval)
	s.logger.Warn("handing the volume over to the standby", "cause", cause, "remedy", "repair this server, and see `nelfs status`")
	return true
}

// flushBeforeHandover keeps a planned stop from being a crash for deferred writes. It
// outwaits the removal of a silent standby. After its timeout, they depend on their replay.
func (s *service) flushBeforeHandover() {
	const flushTimeout = replica.LeaseDuration + storeTimeout
	if s.term == nil { // Close flushes.
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = s.volume.EndDeferral() // An error has stopped the volume.
	}()
	select {
	case <-done:
	case <-time.After(flushTimeout):
		s.logger.Warn("stopping without a flush of the log, so the latest writes depend on their clients' replay", "timeout", flushTimeout,
			"remedy", "check this disk, the standby and etcd with `nelfs status`")
	}
}

// reconcile brings the record, and whether there is one, in line with the cluster map.
func (s *service) reconcile(ctx context.Context) error {
	a := s.getAssignment()
	switch {
	case s.term == nil && a.peer.Name == "":
		return nil
	case s.term == nil:
		return s.startMirroring(ctx, a)
	}
	s.term.setPeers(a.peer.Name, a.getSuccessor())
	if a.peer.Name == "" && s.term.closeIfAlone() {
		return s.stopMirroring(ctx)
	}
	return s.recordFloor(ctx)
}

func (s *service) recordFloor(ctx context.Context) error {
	floor := s.volume.GetWitness()
	return s.term.updateRecord(ctx, func(record *coordinator.Record) {
		record.Floor, record.MayHaveLease = floor, false
		a := s.getAssignment()                                                                                            // after the record was read, so that it has any replacement that the record reflects
		if !slices.Contains([]string{a.peer.Name, a.outgoing, a.successor.Name, record.Standby.Server}, record.Retired) { // It has left the map, and the in-sync set.
			record.Retired = ""
		}
	})
}

// startMirroring creates the record of a volume that is in use.
func (s *service) startMirroring(ctx context.Context, a assignment) error {
	self := s.identify(s.volume)
	record, err := s.updateRecord(ctx, func(record *coordinator.Record) error {
		if record.Epoch == 0 && !a.isFirst {
			return errors.New("the cluster map must list the server that has the original first")
		} else if record.Epoch == 0 || a.isFirst && isOutlived(record, self) {
			*record = coordinator.Record{Epoch: max(record.GetNextEpoch(), s.lastEpoch+1), Primary: self}
		}
		return nil
	})
	if err == nil && record != (coordinator.Record{Epoch: record.Epoch, Primary: self}) {
		err = errNotPrimary // As a candidate it obeys that record.
	} else if err == nil {
		err = s.storage.WriteMarker(a.key)
	}
	if err == nil {
		s.startTerm(record.Epoch)
	}
	return err
}

// isOutlived reports whether record is left from before the last standby's removal, and self, which
// has served without a record since, has replaced its only replica, as `volume accept-rollback` does.
func isOutlived(record *coordinator.Record, self coordinator.Replica) bool {
	return record.Primary.Server == self.Server && record.Primary != self && (record.Standby.Server == "" || record.Standby.Server == record.Retired)
}

// stopMirroring makes the only in-sync replica independent of etcd.
func (s *service) stopMirroring(ctx context.Context) error {
	if err := s.recordFloor(ctx); err != nil { // This confirms the epoch.
		return err
	}
	if err := s.storage.WriteMarker(""); err != nil {
		return err
	}
	ended := s.term
	ended.primary.Close()
	s.term = nil
	s.logger.Info("the volume is no longer mirrored")
	// A record that remains costs a restart of the volume when it is mirrored again.
	_ = ended.updateRecord(ctx, func(record *coordinator.Record) { *record = coordinator.Record{LastEpoch: record.Epoch} })
	return nil
}

// prepareCommand returns nil if the service is to end for an administrator's command.
func (s *service) prepareCommand(ctx context.Context, isForce bool) error {
	switch {
	case s.term == nil:
		return errors.New("the volume is not mirrored; give it a standby with `nelfs volume add-replica`")
	case !isForce && !s.term.primary.GetStatus().IsInSync:
		return errors.New("the standby is not in sync; see `nelfs volume wait-sync`")
	case !isForce:
		return s.recordFloor(ctx) // No switch is begun while etcd is down.
	}
	_, err := s.updateRecord(ctx, func(record *coordinator.Record) error {
		if record.Epoch < s.term.epoch {
			*record = coordinator.Record{Epoch: s.term.epoch, Primary: s.term.self}
		}
		return nil
	})
	return err
}

// stop closes the volume, after offering it to the standby if there is one.
func (s *service) stop(cause error) error {
	isServing := (s.term == nil || s.term.closeIfAlone()) && cause == nil
	next := state{Status: Status{Role: RoleWaiting}}
	if isServing {
		next = state{Status: s.getState().Status, term: s.term, isStopping: true}
		next.TakeoverCount = 0 // setState adds it to the total
	}
	s.setState(next)
	if s.term != nil {
		// Calls may be waiting for the standby, and none may be answered without it.
		if !isServing {
			_ = s.volume.Fail(errNotPrimary) // It returns the first cause.
			defer s.release(cause == nil)()
		}
		s.term.primary.Close()
	}
	if cause == nil { // The role is canceled, so this is its last stop.
		s.serveDuringUndos()
	}
	s.setState(state{Status: Status{Role: RoleWaiting}})
	s.storage.Detach(cmp.Or(cause, errNotPrimary))
	failure := s.volume.Err()
	err := s.volume.Close()
	s.closeErr = cmp.Or(failure, err)
	if err != nil && failure == nil {
		return err
	}
	return cause
}

// serveDuringUndos returns once the large writes that the stop has found are undone, or another replica
// has taken over. Close waits for every volume, or else this one would be down until the process has restarted.
func (s *service) serveDuringUndos() {
	if s.volume.Err() != nil { // It is handed over, and recovery undoes its writes.
		close(s.largeWritesEnded)
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		s.volume.EndLargeWrites()
		close(s.largeWritesEnded)
		// A refused write has no timeout while its volume answers, and another volume's disk may hang.
		s.manager.waitForLargeWrites(s.volume.ResumeLargeWrites)
	}()
	for {
		select {
		case <-done:
			return
		case <-s.volume.Done():
			return
		case <-time.After(floorInterval):
			if s.term != nil && errors.Is(s.recordFloor(context.Background()), replica.ErrDeposed) {
				s.logger.Warn("another replica has taken over")
				_ = s.volume.Fail(errNotPrimary) // It returns the first cause.
				return
			}
		}
	}
}

// release lets the standby take over without waiting for the lease. If isFinal,
// the result waits until it has, because it may need this server's etcd member.
func (s *service) release(isFinal bool) (wait func()) {
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	isOffered := false
	setReleased := func(record *coordinator.Record) {
		isOffered = record.Standby != coordinator.Replica{}
		record.IsReleased = isOffered
	}
	err := s.term.updateRecord(ctx, setReleased)
	return func() {
		defer cancel()
		for isFinal && isOffered && err == nil {
			time.Sleep(urgentPollInterval)
			err = s.term.updateRecord(ctx, setReleased)
		}
	}
}

func (s *service) startTerm(epoch uint64) {
	s.lastEpoch = epoch
	s.term = &term{role: s.role, epoch: epoch, self: s.identify(s.volume), peer: s.getAssignment().peer.Name, sockets: map[net.Conn]string{}}
	s.term.primary = s.volume.NewPrimary(s.term)
	s.term.setPeers(s.term.peer, s.getAssignment().getSuccessor())
	s.term.primary.SetPeers(func() (standby, successor string) {
		a := s.getAssignment()
		return a.peer.Name, a.getSuccessor()
	})
}

func (s *service) publishState(err error) {
	next := state{Status: Status{Role: RoleUnmirrored}, term: s.term}
	if s.term != nil {
		next.Role, next.Epoch = RolePrimary, s.term.epoch
	}
	if err != nil {
		next.Error = err.Error()
	}
	s.setState(next)
}
