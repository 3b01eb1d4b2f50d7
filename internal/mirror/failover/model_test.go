package failover

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	tickInterval    = 50 * time.Millisecond
	catchUpDuration = 300 * time.Millisecond
)

// model is two servers, etcd and log shipping, in virtual time. A volume's content
// is the number of its writes. Every attached volume that may answer gets a read
// and a write at each tick, and must have all acknowledged writes.
type model struct {
	t *testing.T
	// unflushedStopCount is how often a primary has dropped its deferred writes.
	unflushedStopCount atomic.Int64

	mu           sync.Mutex // guards everything in this file
	random       *rand.Rand
	clusterMap   config.ClusterMap
	servers      map[string]*modelServer
	record       coordinator.Record
	revision     int
	isStoreFlaky bool // writes can fail, and land later
	// lateDelay, unless it is zero, makes the next write land that late, and its outcome unknown if isLateUnknown.
	lateDelay     time.Duration
	isLateUnknown bool
	isLinkCut     bool
	writeCount    uint64
	lastWrite     time.Time
}

type modelDisk struct {
	id, writeCount uint64
	isComplete     bool
	isForced       bool
	marker         string
}

type modelServer struct {
	name           string
	disk           modelDisk
	isStoreCut     bool
	failsPromotion bool
	process        *modelProcess // nil while it is down
}

// modelProcess implements Store and Storage.
type modelProcess struct {
	*model
	server   *modelServer
	manager  *Manager
	isDead   bool
	attached *modelReplica
	follower *modelFollower
}

func (m *model) lock() (unlock func()) {
	m.mu.Lock()
	return m.mu.Unlock
}

func (m *model) start(name string) {
	p := &modelProcess{model: m, server: m.servers[name]}
	p.manager = NewManager(Options{
		Name: name, Store: p, Dial: p.dial, Logger: slog.New(slog.DiscardHandler),
		NewStorage: func(string, config.ServerVolume) Storage { return p },
	})
	m.change(func() { p.server.process = p })
	p.configure()
}

func (m *model) change(apply func()) {
	defer m.lock()()
	apply()
}

func (p *modelProcess) configure() {
	p.manager.Configure(map[string]config.ServerVolume{"volume": {}}, p.clusterMap)
}

func (m *model) stop(name string, isCrash bool) {
	if p := m.servers[name].process; p != nil {
		m.change(func() { p.isDead = isCrash })
		if isCrash {
			go p.manager.Close()
		} else if err := p.manager.Close(); err != nil {
			m.t.Error(err)
		}
		m.change(func() { p.isDead, p.server.process = true, nil })
	}
}

func (m *model) issueCalls(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(tickInterval) {
		m.change(func() {
			for _, s := range m.servers {
				if s.process != nil && !s.process.isDead && s.process.attached != nil {
					s.process.attached.answerCalls()
				}
			}
		})
	}
}

var errUnreachable = errors.New("unreachable")

func (p *modelProcess) UpdateRecord(ctx context.Context, _ string, change func(*coordinator.Record) error) (none coordinator.Record, _ error) {
	for ctx.Err() == nil {
		time.Sleep(2 * time.Millisecond)
		p.mu.Lock()
		current, revision, isCut := p.record, p.revision, p.isDead || p.server.isStoreCut
		delay, isUnknown := 2*time.Millisecond, p.isStoreFlaky && p.random.IntN(3) == 0
		if isUnknown {
			delay = time.Duration(p.random.Int64N(int64(4 * time.Second)))
		}
		p.mu.Unlock()
		changed := current
		if isCut {
			time.Sleep(tickInterval)
			continue
		} else if err := change(&changed); err != nil || changed == current {
			return current, err
		}
		p.change(func() {
			if p.lateDelay != 0 {
				delay, isUnknown, p.lateDelay = p.lateDelay, p.isLateUnknown, 0
			}
		})
		swap := func() bool {
			time.Sleep(delay)
			defer p.lock()()
			if p.revision != revision {
				return false
			}
			p.record, p.revision = changed, revision+1
			return true
		}
		if isUnknown {
			go swap()
			return none, errUnreachable
		} else if swap() {
			return changed, nil
		}
	}
	return none, ctx.Err()
}

func (p *modelProcess) dial(_ context.Context, server config.Endpoint) (net.Conn, error) {
	defer p.lock()()
	peer := p.servers[server.Name].process
	if p.isDead || p.isLinkCut || peer == nil || peer.isDead {
		return nil, errUnreachable
	}
	near, far := net.Pipe()
	go peer.manager.ServeStandby(far, p.server.name)
	return near, nil
}

func (p *modelProcess) open() (*modelReplica, error) {
	defer p.lock()()
	if p.isDead {
		return nil, errUnreachable
	}
	r := &modelReplica{modelProcess: p, id: p.server.disk.id}
	r.ctx, r.cancel = context.WithCancelCause(context.Background())
	return r, nil
}

func (p *modelProcess) Open() (Volume, error)         { return p.open() }
func (p *modelProcess) OpenStandby() (Standby, error) { return p.open() }

func (p *modelProcess) Detach(error) {
	time.Sleep(tickInterval) // Running calls finish.
	p.change(func() { p.attached = nil })
}

func (p *modelProcess) AcceptRollback() error {
	p.change(func() { p.server.disk.isComplete = true })
	return nil
}

func (p *modelProcess) ReadMarker() (string, error) {
	defer p.lock()()
	return p.server.disk.marker, nil
}

func (*modelProcess) StopMonitor() {}

func (p *modelProcess) WriteMarker(key string) error {
	defer p.lock()()
	if p.isDead {
		return errUnreachable
	}
	p.server.disk.marker = key
	return nil
}

// modelReplica implements Volume, Standby and Primary.
type modelReplica struct {
	*modelProcess
	id     uint64
	ctx    context.Context
	cancel context.CancelCauseFunc

	hasEndedDeferral atomic.Bool
	stopShipping     context.CancelFunc
	standby          *modelFollower // connected
	synced           *modelFollower // must acknowledge each write, until the record has no standby
	isInSync         bool
	leaseEnd         time.Time
}

func (r *modelReplica) GetReplicaID() uint64  { return r.id }
func (r *modelReplica) Done() <-chan struct{} { return r.ctx.Done() }
func (r *modelReplica) Err() error            { return context.Cause(r.ctx) }
func (r *modelReplica) Close() error          { _ = r.Fail(errors.New("closed")); return nil }
func (r *modelReplica) EndLargeWrites()       {}
func (r *modelReplica) ResumeLargeWrites()    {}
func (r *modelReplica) Attach()               { r.change(func() { r.attached = r }) }

func (r *modelReplica) Promote() (Volume, error) {
	defer r.lock()()
	if r.server.failsPromotion {
		return nil, r.Fail(errors.New("the disk has failed"))
	}
	return r, nil
}

func (r *modelReplica) MarkForced() error {
	r.change(func() { r.server.disk.isForced = true })
	return nil
}

func (r *modelReplica) EndDeferral() error {
	r.hasEndedDeferral.Store(true)
	return nil
}

func (r *modelReplica) Fail(cause error) error {
	if errors.Is(cause, errNotPrimary) && !r.hasEndedDeferral.Load() {
		r.unflushedStopCount.Add(1)
	}
	r.cancel(cause)
	return r.Err()
}

func (r *modelReplica) GetWitness() protocol.Witness {
	defer r.lock()()
	return protocol.Witness{Position: r.server.disk.writeCount}
}

func (r *modelReplica) CanServe(floor protocol.Witness) bool {
	defer r.lock()()
	return r.server.disk.isComplete && r.server.disk.writeCount >= floor.Position
}

func (r *modelReplica) canReach(f *modelFollower) bool {
	return f != nil && f == r.standby && !f.isClosed && !f.isDead && !r.isDead && !r.isLinkCut
}

func (r *modelReplica) answerCalls() {
	if r.canReach(r.synced) {
		r.synced.lastGrant, r.leaseEnd = time.Now(), time.Now().Add(replica.LeaseDuration)
	}
	if r.Err() != nil || r.synced != nil && time.Now().After(r.leaseEnd) {
		return
	}
	if disk := r.server.disk; disk.writeCount != r.writeCount || !disk.isComplete {
		r.t.Errorf("%s answers from %+v after %d writes; the record is %+v", r.server.name, disk, r.writeCount, r.record)
		r.cancel(errUnreachable)
	} else if r.synced == nil || r.canReach(r.synced) {
		r.writeCount, r.lastWrite = r.writeCount+1, time.Now()
		if r.server.disk.writeCount++; r.synced != nil {
			r.synced.server.disk.writeCount++
		}
	}
}

type modelPrimary struct{ *modelReplica }

func (r *modelReplica) NewPrimary(membership replica.Membership) Primary {
	var ctx context.Context
	ctx, r.stopShipping = context.WithCancel(r.ctx)
	go r.shipLog(ctx, membership)
	return modelPrimary{r}
}

func (r *modelReplica) shipLog(ctx context.Context, membership replica.Membership) {
	setStandby := func(server string, id uint64) bool {
		for ; ctx.Err() == nil; time.Sleep(tickInterval) {
			if err := membership.SetStandby(ctx, server, id); err == nil {
				return true
			} else if errors.Is(err, replica.ErrDeposed) {
				r.cancel(err)
			}
		}
		return false
	}
	var copied time.Duration
	for ; ctx.Err() == nil; time.Sleep(tickInterval) {
		r.mu.Lock()
		f, isLost := r.standby, r.synced != nil && (r.synced != r.standby || time.Now().After(r.leaseEnd))
		isJoining := false
		if !r.canReach(f) || isLost {
			copied = 0
		} else if r.synced == nil {
			copied += tickInterval
			isJoining = copied >= catchUpDuration
			if f.server.disk.writeCount, f.server.disk.isComplete = r.server.disk.writeCount, isJoining; isJoining {
				r.synced = f
			}
		}
		if r.canReach(f) && !isLost {
			f.lastGrant, r.leaseEnd = time.Now(), time.Now().Add(replica.LeaseDuration)
		}
		r.isInSync = r.isInSync && !isLost
		r.mu.Unlock()
		if isJoining && setStandby(f.server.name, f.id) {
			r.change(func() { r.isInSync = true })
		} else if isLost && setStandby("", 0) {
			r.change(func() { r.synced = nil })
		}
	}
}

func (p modelPrimary) Close() { p.stopShipping() }

func (modelPrimary) Rescan() error                             { return errors.ErrUnsupported }
func (modelPrimary) SetPeers(replica.PeerFunc)                 {}
func (modelPrimary) SwapStandby(context.Context, string) error { return errors.ErrUnsupported }

func (p modelPrimary) GetStatus() replica.PrimaryStatus {
	defer p.lock()()
	return replica.PrimaryStatus{IsInSync: p.isInSync}
}

func (p modelPrimary) ServeConnection(socket net.Conn, server string) {
	defer context.AfterFunc(p.ctx, func() { socket.Close() })()
	var f *modelFollower
	p.change(func() {
		if process := p.servers[server].process; process != nil {
			if f, p.standby = process.follower, process.follower; f != nil && p.synced != nil && p.synced.id == f.id {
				p.synced = f
			}
		}
	})
	_, _ = io.Copy(io.Discard, socket)
	p.change(func() {
		if p.standby == f {
			p.standby = nil
		}
	})
}

type modelFollower struct {
	*modelReplica
	stop      context.CancelFunc
	isClosed  bool
	lastGrant time.Time
}

func (r *modelReplica) NewFollower(dial func(context.Context) (net.Conn, error)) Follower {
	ctx, cancel := context.WithCancel(context.Background())
	f := &modelFollower{modelReplica: r, stop: cancel, lastGrant: time.Now()}
	r.change(func() { r.follower = f })
	go func() {
		for ; ctx.Err() == nil; time.Sleep(tickInterval) {
			if socket, err := dial(ctx); err == nil {
				stop := context.AfterFunc(ctx, func() { socket.Close() })
				_, _ = io.Copy(io.Discard, socket)
				stop()
			}
		}
	}()
	return f
}

func (f *modelFollower) GetSilence() time.Duration {
	defer f.lock()()
	return time.Since(f.lastGrant)
}

func (f *modelFollower) Close() {
	f.change(func() { f.isClosed = true })
	f.stop()
}

func (f *modelFollower) WaitForLeaseEnd() {
	time.Sleep(replica.LeaseDuration + time.Millisecond - f.GetSilence())
}

func (f *modelFollower) GetStatus() replica.FollowerStatus { return replica.FollowerStatus{} }

func (f *modelFollower) Verify(context.Context) (replica.Report, error) {
	return replica.Report{}, fmt.Errorf("the model has no files: %w", errors.ErrUnsupported)
}
