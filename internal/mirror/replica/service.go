package replica

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// A catch-up's last round holds mutations back for up to pauseTimeout, and less if a call would then have waited
	// for over maxTotalDelay, but for at least minPauseTimeout. Of that, it waits up to drainTimeout for the running ones.
	drainTimeout    = 500 * time.Millisecond
	pauseTimeout    = 1100 * time.Millisecond
	maxTotalDelay   = 1800 * time.Millisecond
	minPauseTimeout = maxTotalDelay - mirroring.MaxCopyDelay
	// stalledPauseTimeout replaces those for a RoundRequest with IsStalled.
	stalledPauseTimeout = 1900 * time.Millisecond
	// comparisonDrainTimeout is drainTimeout for a comparison.
	comparisonDrainTimeout = 2 * time.Second
	pollTimeout            = time.Second
)

var errDetached = errors.New("the primary has dropped this standby, or has restarted")

// Service has the methods that a standby calls. It is exported for net/rpc.
type Service struct {
	primary *Primary
	server  string
}

// runLocked runs action on the attachment that token names.
func (s *Service) runLocked(token uint64, action func(*attachment) error) error {
	p := s.primary
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, a := range [...]*attachment{p.standby, p.successor.attachment} {
		if a != nil && a.token == token && a.server == s.server && p.volume.Err() == nil {
			return action(a)
		}
	}
	return errDetached
}

// Join starts an attachment.
func (s *Service) Join(request *JoinRequest, reply *JoinReply) error {
	p, v := s.primary, s.primary.volume
	if request.Version != version {
		return fmt.Errorf("the standby has replication version %d and the primary %d; upgrade the older one", request.Version, version)
	}
	if request.FormatVersion < record.FormatVersion {
		return fmt.Errorf("the standby cannot read the primary's log, which has format version %d; upgrade the standby", record.FormatVersion)
	}
	p.reviewMu.Lock()
	defer p.reviewMu.Unlock()
	// The standby will give up its copy on this word, so it must not come from a
	// deposed primary, or from one whose disk was rolled back.
	if err := v.CheckStandby(s.server, request.Witness); err != nil {
		return err
	}
	isSuccessor, err := p.checkPeer(s.server)
	if err == nil && !isSuccessor {
		err = p.prepareJoin(request)
	} else if err == nil && !v.HasLease() {
		err = errors.New("the primary cannot confirm its role")
	}
	if err != nil {
		return err
	}
	usage, err := v.GetTree().GetUsage()
	if err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ctx.Err() != nil {
		return errDetached
	}
	a := &attachment{
		primary: p, token: rand.Uint64(), replicaID: request.ReplicaID, server: s.server, isSuccessor: isSuccessor, has32BitTimes: request.Has32BitTimes,
		heardAt: v.ReadClock(), tracker: v.TrackChanges(),
	}
	if isSuccessor {
		p.detachSuccessorLocked()
		p.successor.attachment = a
	} else if p.standby = a; !request.HasJournal {
		v.GetJournal().Discard(errors.New("the standby keeps no journal of changes"))
	}
	v.Set32BitTimes(p.standby != nil && p.standby.has32BitTimes || p.successor.attachment != nil && p.successor.attachment.has32BitTimes)
	*reply = JoinReply{
		Token: a.token, Primary: v.GetIdentity(), TotalFileCount: usage.FileCount - usage.FreeFileCount, TotalByteCount: (usage.BlockCount - usage.FreeBlockCount) * usage.BlockSize,
		PayloadQueueCount: payloadQueueCount, AwaitsApplication: true, HasLogStream: true, HasJournal: v.GetJournal().IsEnabled(), EpochNonce: v.GetEpochNonce(), IsSuccessor: isSuccessor,
	}
	return nil
}

// prepareJoin returns nil once the record has no standby, and the one that sent request may join. It requires reviewMu.
func (p *Primary) prepareJoin(request *JoinRequest) error {
	if p.dropStandby(errors.New("it has started again")); p.GetStatus().Standby != "" {
		return errors.New("the primary cannot record that the standby is out of sync; check etcd")
	}
	if err := p.checkHealth(request.Health); err != nil {
		return err
	}
	if err := p.setStandby("", 0); err != nil {
		return fmt.Errorf("the primary cannot confirm its role: %w", err)
	}
	return nil
}

// Renew takes a lease, and returns the next Renewal after renewInterval.
func (s *Service) Renew(request *Request[Renewal], reply *Renewal) error {
	p, v, granted := s.primary, s.primary.volume, &request.Argument
	err := s.runLocked(request.Token, func(a *attachment) error {
		if a.heardAt, a.health = v.ReadClock(), granted.Health; !granted.PrimaryTime.IsZero() {
			a.leaseEnd, a.isReady = max(a.leaseEnd, granted.PrimaryClock+primaryLease), a.isReady || granted.IsReady && a.isAttached
			p.updateLeaseLocked()
		}
		if a != p.standby {
			return nil
		}
		if v.GetJournal().NotePeerBaseline(granted.Baseline); granted.IsPaired {
			v.NotePairing(volume.Pairing{PeerID: a.replicaID, PeerFloor: granted.StandbyFloor, OwnFloor: granted.PrimaryFloor})
		}
		return nil
	})
	if err == nil && v.ReadClock() < granted.PrimaryClock+renewInterval { // a late one is replaced at once
		time.Sleep(renewInterval)
	}
	return s.runLocked(request.Token, func(a *attachment) error {
		*reply = Renewal{PrimaryClock: v.ReadClock(), PrimaryTime: time.Now(), PrimaryFloor: v.GetClockFloor(), IsPaired: a == p.standby && p.record == recordsStandby && a.getLagLocked() < time.Second}
		reply.Baseline = v.GetJournal().GetSavedBaseline()
		return nil
	})
}

// StartRound returns the changes since the previous round.
func (s *Service) StartRound(request *Request[RoundRequest], changes *treecopy.Changes) error {
	var a *attachment
	round, v := &request.Argument, s.primary.volume
	if err := s.runLocked(request.Token, func(found *attachment) error { a = found; return nil }); err != nil {
		return err
	}
	a.offer.Store(new(journalOffer)) // the standby has read it
	a.roundMu.Lock()
	defer a.roundMu.Unlock()
	if round.Number > a.roundNumber {
		_ = s.runLocked(request.Token, func(*attachment) error { a.resumeLocked(nil); return nil })
		if s.primary.isAwaited(a) {
			a.tracker.LimitMutations(round.MutationLimit, round.IsStalled)
		} else {
			a.tracker.LimitMutations(rate.Inf, false)
		}
		timeout := min(max(maxTotalDelay-a.tracker.GetLongestWait(), minPauseTimeout), pauseTimeout)
		if round.IsStalled {
			timeout = stalledPauseTimeout
		}
		if round.PreparesPause && s.primary.mayPause(a) {
			a.tracker.HoldLargeWrites(timeout)
		}
		if round.Pauses && s.primary.mayPause(a) && a.tracker.PreparePause(timeout) {
			s.pause(a, v, timeout)
		} else if round.Pauses { // for SwapStandby, or for large writes to end
			time.Sleep(shortRound / 8)
		}
		a.roundNumber, a.round = round.Number, a.tracker.Take()
	}
	*changes = a.round
	return nil
}

// pause may fail, which the standby learns from GetPausedState.
func (s *Service) pause(a *attachment, v *volume.Volume, timeout time.Duration) {
	start := time.Now()
	resume, err := v.Pause(drainTimeout)
	if err != nil {
		return
	}
	state := v.GetPausedState()
	if s.runLocked(a.token, func(*attachment) error {
		hasResumed := false
		a.paused, a.resume = state, func(mirror volume.Mirror) {
			a.pauseTimer.Stop()
			hasResumed = true
			resume(mirror)
		}
		a.pauseTimer = time.AfterFunc(timeout-min(time.Since(start), drainTimeout), func() {
			s.primary.mu.Lock()
			defer s.primary.mu.Unlock()
			if !hasResumed {
				a.resumeLocked(nil)
			}
		})
		return nil
	}) != nil {
		resume(nil)
	}
}

// GetPausedState returns a zero state if the volume is not paused.
func (s *Service) GetPausedState(request *Request[bool], state *volume.PausedState) error {
	return s.runLocked(request.Token, func(a *attachment) error {
		*state = a.paused
		return nil
	})
}

// Attach ends the pause, and ships the log from there on. It reports false if the pause had timed out.
func (s *Service) Attach(request *Request[bool], isAttached *bool) error {
	return s.runLocked(request.Token, func(a *attachment) error {
		if a.resume != nil && a == s.primary.standby {
			s.primary.volume.GetJournal().Establish(a.token, a.paused.Position)
			a.attachLocked(a.paused.Position)
		}
		*isAttached = a.isAttached
		return nil
	})
}

// Fetch serves a standby without a log stream. It returns the log from a position on, or nothing
// after pollTimeout. Asking for the end of a batch says that the standby has flushed that batch.
func (s *Service) Fetch(request *Request[wal.Position], part *Part) error {
	p, position := s.primary, request.Argument
	timeout := time.NewTimer(pollTimeout)
	defer timeout.Stop()
	return s.runLocked(request.Token, func(a *attachment) error {
		if slices.ContainsFunc(a.unflushedParts, func(part Part) bool { return part.Batch.End == position }) {
			a.noteFlushedLocked(position)
		}
		for len(a.unflushedParts) == 0 || position >= a.unflushedParts[0].Batch.End {
			if !p.waitLocked(timeout.C) || p.standby != a {
				return nil
			}
		}
		*part = a.unflushedParts[0].getPart(position, record.MaxShippedSize)
		part.Batch.Retain() // for good, since net/rpc does not tell when it has encoded the reply
		return nil
	})
}

// ReportApplied serves a standby without a log stream, whose tree has the records up to a position.
func (s *Service) ReportApplied(request *Request[wal.Position], _ *bool) error {
	return s.runLocked(request.Token, func(a *attachment) error {
		a.noteAppliedLocked(request.Argument)
		return nil
	})
}

// Flush returns once the standby has flushed the outcome of every mutation that has begun.
func (s *Service) Flush(request *Request[bool], _ *bool) error {
	resume, err := s.primary.volume.Pause(comparisonDrainTimeout)
	if err == nil {
		resume(nil)
	}
	return cmp.Or(s.checkToken(request.Token), err)
}

func (s *Service) checkToken(token uint64) error {
	return s.runLocked(token, func(*attachment) error { return nil })
}

func serveTree[A, R any](s *Service, method func(A, *R) error, request *Request[A], reply *R) error {
	if err := s.checkToken(request.Token); err != nil {
		return err
	}
	return method(request.Argument, reply)
}

// List serves treecopy.Source.
func (s *Service) List(request *Request[*treecopy.ListRequest], listing *treecopy.Listing) error {
	return serveTree(s, s.primary.volume.GetTree().List, request, listing)
}

// Read serves treecopy.Source.
func (s *Service) Read(request *Request[*treecopy.ReadRequest], content *treecopy.Content) error {
	return serveTree(s, s.primary.volume.GetTree().Read, request, content)
}

// FindLive serves treecopy.Source.
func (s *Service) FindLive(request *Request[[]protocol.FileID], isLive *[]bool) error {
	return serveTree(s, s.primary.volume.GetTree().FindLive, request, isLive)
}

// Summarize serves treecopy.Source.
func (s *Service) Summarize(request *Request[[]protocol.FileID], summaries *[]treecopy.Summary) error {
	return serveTree(s, s.primary.volume.GetTree().Summarize, request, summaries)
}
