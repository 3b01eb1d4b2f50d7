package replica

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"net/rpc"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/sys/spin"
)

const (
	// A standby is dropped once it is silent, has no connection, or owes a flush, for these times.
	silenceTimeout       = 1200 * time.Millisecond
	disconnectionTimeout = 200 * time.Millisecond
	flushTimeout         = 3 * time.Second

	reviewInterval    = 50 * time.Millisecond
	membershipTimeout = 3 * time.Second // covers an election
)

// ErrDeposed is the result of SetStandby once another epoch has begun.
var ErrDeposed = errors.New("another replica has become the primary")

// ErrStandbyRefused is a result of SetStandby: the record does not name that server, and no earlier call can still add it.
// Unless that is the successor, the record has no standby.
var ErrStandbyRefused = errors.New("it is no longer a standby")

// Membership is the record of which replicas are in sync.
type Membership interface {
	// SetStandby records the in-sync standby, or none for ("", 0), if this primary's
	// epoch is current. After nil, no earlier call can still take effect. After any
	// error but ErrDeposed and ErrStandbyRefused, the outcome is unknown.
	SetStandby(ctx context.Context, server string, replicaID uint64) error
}

// recordState is what a primary knows of the record's standby.
type recordState uint8

const (
	recordsNone recordState = iota
	recordsUnknown
	recordsStandby
)

// Primary serves one standby at a time, and one successor of it.
//
// Invariant: unless the record is known to have no standby, every flush waits for
// the standby's, and every reply for its lease. Lock order: reviewMu, offerMu, mu.
type Primary struct {
	volume     *volume.Volume
	membership Membership
	logger     *slog.Logger
	ctx        context.Context // ends at Close, or when the volume stops
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	reviewMu sync.Mutex // held across changes to the record
	offerMu  sync.Mutex // held by ListSegments, before mu

	mu               spin.Mutex    // also guards the attachment's fields
	changed          chan struct{} // closed and replaced when a batch can be fetched, payloads are synced, or an attachment ends
	record           recordState
	standby          *attachment // or nil
	successor        succession
	connectionCounts map[string]int // by server
	disconnectedAt   time.Duration
	monitor          *health.Monitor // may be nil
	judge            health.Judge
}

// NewPrimary requires that the record has no standby. v may be serving calls.
func NewPrimary(v *volume.Volume, membership Membership, logger *slog.Logger) *Primary {
	p := &Primary{volume: v, membership: membership, logger: logger, changed: make(chan struct{}), connectionCounts: map[string]int{}}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.goroutines.Go(func() {
		defer p.cancel()
		for {
			select {
			case <-p.ctx.Done():
				return
			case <-v.Done():
				return
			case <-time.After(reviewInterval):
				p.reviewMu.Lock()
				p.review()
				p.reviewMu.Unlock()
			}
		}
	})
	return p
}

// ServeConnection serves a connection from server, which is the volume's standby or its successor, until it ends.
func (p *Primary) ServeConnection(socket net.Conn, server string) {
	p.mu.Lock()
	if p.ctx.Err() != nil {
		p.mu.Unlock()
		_ = socket.Close()
		return
	}
	p.connectionCounts[server]++
	p.goroutines.Add(1)
	p.mu.Unlock()
	defer p.goroutines.Done()
	defer context.AfterFunc(p.ctx, func() { _ = socket.Close() })()
	onEnd := sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.connectionCounts[server], p.disconnectedAt = p.connectionCounts[server]-1, p.volume.ReadClock()
	})
	defer onEnd()
	service, firstByte := &Service{p, server}, make([]byte, 1)
	if _, err := io.ReadFull(socket, firstByte); err != nil {
		_ = socket.Close()
		return
	}
	if firstByte[0] == logStreamMarker {
		service.serveLogStream(socket)
		return
	}
	calls := rpc.NewServer()
	if err := calls.Register(service); err != nil {
		panic(err) // it depends on the type alone
	}
	calls.ServeConn(&watchedSocket{socket, io.MultiReader(bytes.NewReader(firstByte), socket), onEnd})
}

// watchedSocket reports its end at once; ServeConn first waits for the running calls.
type watchedSocket struct {
	net.Conn
	input io.Reader
	onEnd func()
}

func (s *watchedSocket) Read(buffer []byte) (int, error) {
	count, err := s.input.Read(buffer)
	if err != nil {
		s.onEnd()
	}
	return count, err
}

func (s *watchedSocket) Close() error {
	s.onEnd()
	return s.Conn.Close()
}

// PrimaryStatus describes the standby.
type PrimaryStatus struct {
	Standby  string // empty if there is none
	IsInSync bool
	HasLease bool          // no other replica can have taken over
	Lag      time.Duration // the age of the batch that it has yet to flush
	Slowness error         // why the standby should take over, or nil
}

// GetStatus never waits for the network or a disk.
func (p *Primary) GetStatus() (status PrimaryStatus) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if a := p.standby; a != nil {
		status = PrimaryStatus{Standby: a.server, IsInSync: p.record == recordsStandby && a.dropCause == nil, Lag: a.getLagLocked()}
	}
	status.Slowness = p.judge.GetPrimarySlowness()
	status.HasLease = p.volume.HasLease() && (p.record == recordsNone || p.standby != nil)
	return status
}

// DropStandby ends the attachment. It returns once that is recorded, or an attempt has failed.
func (p *Primary) DropStandby() {
	p.reviewMu.Lock()
	defer p.reviewMu.Unlock()
	p.dropStandby(errors.New("it was removed"))
}

// dropStandby requires reviewMu.
func (p *Primary) dropStandby(cause error) {
	p.mu.Lock()
	if p.standby != nil {
		p.standby.dropCause = cmp.Or(p.standby.dropCause, cause)
	}
	p.mu.Unlock()
	p.review()
}

// Close stops the volume too, unless the record is known to have no standby. It precedes the volume's Close.
func (p *Primary) Close() {
	p.mu.Lock()
	p.cancel()
	p.mu.Unlock()
	p.reviewMu.Lock()
	p.mu.Lock()
	if p.record != recordsNone {
		_ = p.volume.Fail(errors.New("it is no longer the primary"))
	}
	p.detachLocked()
	p.detachSuccessorLocked()
	p.volume.Set32BitTimes(false)
	p.mu.Unlock()
	p.reviewMu.Unlock()
	p.goroutines.Wait()
}

// review brings the record in line with the standby's health, and detaches a
// standby that is unwell and not in it. It requires reviewMu.
func (p *Primary) review() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.reviewHealthLocked()
	p.reviewSuccessorLocked()
	a := p.standby
	if a == nil || p.ctx.Err() != nil {
		return
	}
	if p.record == recordsStandby && a.isOwnWriteOverdueLocked() {
		_ = p.volume.Fail(fmt.Errorf("a write to its log has taken over %v, which the standby's disk has not", flushTimeout))
		return
	}
	switch fault := a.findFaultLocked(); {
	case fault == nil && a.isReady && p.record != recordsStandby:
		if p.changeRecordLocked(a.server, a.replicaID, recordsStandby) {
			p.logger.Info("the standby is in sync", "standby", a.server)
		}
	case fault != nil && (p.record == recordsNone || p.changeRecordLocked("", 0, recordsNone)):
		p.logger.Warn("going on without the standby, which must catch up", "standby", a.server, "cause", fault)
		p.detachLocked()
	}
}

// changeRecordLocked releases mu while it waits, and reports whether the change is known to be made.
func (p *Primary) changeRecordLocked(server string, replicaID uint64, state recordState) bool {
	p.record = recordsUnknown
	p.updateLeaseLocked()
	p.mu.Unlock()
	err := p.setStandby(server, replicaID)
	p.mu.Lock()
	switch {
	case err == nil:
		p.record = state
	case errors.Is(err, ErrStandbyRefused):
		p.record = recordsNone
	}
	p.updateLeaseLocked()
	return err == nil
}

func (p *Primary) setStandby(server string, replicaID uint64) error {
	ctx, cancel := context.WithTimeout(p.ctx, membershipTimeout)
	defer cancel()
	err := p.membership.SetStandby(ctx, server, replicaID)
	if errors.Is(err, ErrDeposed) {
		return p.volume.Fail(err)
	}
	return err
}

func (p *Primary) updateLeaseLocked() {
	end := volume.NoLease
	if p.record != recordsNone && p.standby == nil { // the volume has stopped
		return
	} else if p.record != recordsNone {
		end = p.standby.leaseEnd
	}
	if p.successor.isSwapping {
		end = min(end, p.successor.attachment.leaseEnd)
	}
	p.volume.SetLeaseEnd(end)
}

// detachLocked requires that the record has no standby, or that the volume has stopped.
func (p *Primary) detachLocked() {
	if a := p.standby; a != nil {
		p.standby = nil
		p.volume.RemoveMirror()
		a.tracker.Stop()
		a.resumeLocked(nil)
		a.replaceSenderLocked(nil, 0)
		a.noteFlushedLocked(math.MaxUint64)
		a.noteAppliedLocked(math.MaxUint64)
		p.notifyLocked()
	}
}

func (p *Primary) notifyLocked() {
	close(p.changed)
	p.changed = make(chan struct{})
}

// waitLocked releases mu until a change, the timeout, which may be nil, or the volume's stop.
// It returns false unless there was a change.
func (p *Primary) waitLocked(timeout <-chan time.Time) bool {
	changed := p.changed
	p.mu.Unlock()
	defer p.mu.Lock()
	select {
	case <-changed:
		return true
	case <-timeout:
	case <-p.volume.Done():
	}
	return false
}
