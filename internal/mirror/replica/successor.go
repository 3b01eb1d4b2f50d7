package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
)

// A successor is a third replica that is to replace the standby. It catches up beside the standby, and repeats
// its rounds until SwapStandby is called. Its last round, its checkpoints and the change of the record then all
// fall into one pause. Both are identical to the primary throughout, so whichever the record names can take over.

const (
	// swapHoldTimeout is how long a pause lasts after HoldPause, for the successor's checkpoints.
	swapHoldTimeout = 2 * time.Second
	// maxRequestGap without a call of SwapStandby means that the command has been interrupted.
	maxRequestGap = 10 * time.Second
)

// errNotSwapped ends the attachment of a successor whose copy has succeeded.
var errNotSwapped = errors.New("it has not replaced the standby")

// succession is guarded by Primary.mu.
type succession struct {
	getPeers     PeerFunc    // nil admits any server as the standby
	attachment   *attachment // or nil
	requestCount int         // of running calls of SwapStandby
	requestedAt  time.Time   // when the latest began
	isSwapping   bool        // the record may name the standby or the successor
}

// PeerFunc returns the servers that may now be the standby and its successor, which may be empty.
// It runs under the Primary's lock, and must reflect a swap once Membership.SetStandby has made it.
type PeerFunc func() (standby, successor string)

// SetPeers precedes the first connection.
func (p *Primary) SetPeers(getPeers PeerFunc) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.successor.getPeers = getPeers
}

// SwapStandby returns nil once the record names server, which is the successor, as the standby.
func (p *Primary) SwapStandby(ctx context.Context, server string) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.successor.requestCount, p.successor.requestedAt = p.successor.requestCount+1, time.Now()
	defer func() { p.successor.requestCount-- }()
	for p.standby == nil || p.standby.server != server || p.record != recordsStandby {
		if ctx.Err() != nil || p.ctx.Err() != nil {
			return cmp.Or(p.findSuccessorSlownessLocked(), fmt.Errorf("%s has not caught up yet", server))
		}
		p.waitLocked(time.After(reviewInterval))
	}
	return nil
}

func (p *Primary) findSuccessorSlownessLocked() error {
	if a := p.successor.attachment; a != nil {
		return health.FindSlowness("successor", a.health, p.monitor.ReadReport())
	}
	return nil
}

// checkPeer reports whether a Join of server starts a successor. It requires reviewMu, so the record does not name such a server.
func (p *Primary) checkPeer(server string) (isSuccessor bool, _ error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.successor.getPeers == nil {
		return false, nil
	}
	standby, successor := p.successor.getPeers()
	if server != standby && server != successor {
		return false, fmt.Errorf("%s is no longer the primary's standby", server)
	}
	return server == successor && (p.standby == nil || p.standby.server != server), nil
}

// isAwaited is false for a successor that nobody asks to swap in, and which therefore must not slow the volume down.
func (p *Primary) isAwaited(a *attachment) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return a != p.successor.attachment || p.successor.requestCount > 0 || time.Since(p.successor.requestedAt) < maxRequestGap
}

// mayPause reports whether a's next round may hold mutations back.
func (p *Primary) mayPause(a *attachment) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return a != p.successor.attachment || p.successor.requestCount > 0 && p.findSuccessorSlownessLocked() == nil
}

// reviewSuccessorLocked requires reviewMu.
func (p *Primary) reviewSuccessorLocked() {
	a := p.successor.attachment
	if a == nil {
		return
	}
	_, successor := p.successor.getPeers()
	if fault := a.findFaultLocked(); fault != nil || a.server != successor {
		p.logger.Warn("going on without the standby's successor", "successor", a.server, "cause", cmp.Or(fault, errors.New("it was removed")))
		p.detachSuccessorLocked()
	}
}

func (p *Primary) detachSuccessorLocked() {
	if a := p.successor.attachment; a != nil {
		p.successor.attachment = nil
		a.tracker.Stop()
		a.resumeLocked(nil)
	}
}

// HoldPause prolongs the pause of a successor's last round. It reports false if that pause had timed out.
func (s *Service) HoldPause(request *Request[bool], isHeld *bool) error {
	v := s.primary.volume
	s.primary.offerMu.Lock()
	defer s.primary.offerMu.Unlock()
	var paused volume.PausedState
	err := s.runLocked(request.Token, func(a *attachment) error {
		if *isHeld = a.resume != nil && a.pauseTimer.Stop(); *isHeld {
			a.pauseTimer.Reset(swapHoldTimeout)
			paused = a.paused
		}
		return nil
	})
	if *isHeld { // so that a swap which fails costs no second scan
		v.GetJournal().BeginCatchUp(request.Token, v.GetEpochNonce(), false)
		v.GetJournal().Establish(request.Token, paused.Position)
	}
	return err
}

// Swap is Attach for a successor whose copy is complete and durable.
func (s *Service) Swap(request *Request[bool], isAttached *bool) error {
	p := s.primary
	p.reviewMu.Lock()
	defer p.reviewMu.Unlock()
	return s.runLocked(request.Token, func(a *attachment) (err error) {
		if a == p.successor.attachment && a.resume != nil && a.pauseTimer.Stop() {
			err = p.swapLocked(a)
		}
		*isAttached = a.isAttached
		return err
	})
}

// swapLocked releases mu while it changes the record. The volume stays paused until the result is known.
func (p *Primary) swapLocked(a *attachment) error {
	resume, position := a.resume, a.paused.Position
	a.resume, p.successor.isSwapping = nil, true
	p.updateLeaseLocked()
	p.mu.Unlock()
	err := p.setStandby(a.server, a.replicaID)
	for err != nil && !errors.Is(err, ErrStandbyRefused) && p.ctx.Err() == nil && p.volume.Err() == nil {
		time.Sleep(reviewInterval)
		err = p.setStandby(a.server, a.replicaID)
	}
	p.mu.Lock()
	defer p.updateLeaseLocked()
	if p.successor.isSwapping = false; err != nil {
		if !errors.Is(err, ErrStandbyRefused) { // the record may name either
			err = p.volume.Fail(errors.New("it is no longer the primary"))
		}
		resume(nil)
		return err
	}
	p.detachLocked()
	p.standby, p.record, p.successor.attachment = a, recordsStandby, nil
	a.resume, a.isReady = resume, true
	a.attachLocked(position)
	p.logger.Info("the successor has replaced the standby", "standby", a.server)
	return nil
}

// swapSuccessor is attachStandby for a successor, whose copy must be durable before the record names it.
func (f *Follower) swapSuccessor(primary *remote, copier *treecopy.Copier, paused *volume.PausedState) (isAttached bool, _ error) {
	var isHeld bool
	if err := callRemote(primary, "HoldPause", true, &isHeld); err != nil || !isHeld {
		return false, err
	}
	if err := f.finishCopy(primary, copier, paused); err != nil {
		return false, err
	}
	if err := f.makeCopyDurable(); err != nil {
		return false, err
	}
	if err := callRemote(primary, "Swap", true, &isAttached); err != nil || !isAttached {
		return false, fmt.Errorf("%w: %w", errNotSwapped, cmp.Or(err, fmt.Errorf("its checkpoints have taken over %v", swapHoldTimeout)))
	}
	return true, nil
}
