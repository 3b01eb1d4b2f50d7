package replica

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/test/crash/machine"
)

const hangTimeout = 2 * time.Minute

// fakeMembership stands for etcd.
type fakeMembership struct {
	isDown    atomic.Bool
	standbyID atomic.Uint64
}

func (m *fakeMembership) SetStandby(_ context.Context, _ string, replicaID uint64) error {
	if m.isDown.Load() {
		return errors.New("etcd is down")
	}
	m.standbyID.Store(replicaID)
	return nil
}

// pair is a primary, and a standby that may be stopped, each on its own disk.
type pair struct {
	t          testing.TB
	disks      [2]*machine.Machine // the primary's, then the standby's
	membership *fakeMembership
	clock      *faultClock
	volume     *volume.Volume
	primary    *Primary
	standby    *volume.Standby
	follower   *Follower

	followerOptions FollowerOptions

	lastFollower atomic.Pointer[Follower] // follower, for other goroutines
	isCut        atomic.Bool              // set under mu

	mu      sync.Mutex
	sockets []net.Conn
}

// newPair applies configure to the options of each disk.
func newPair(t testing.TB, fileSystem string, configure ...func(*volume.Options)) *pair {
	return newFormattedPair(t, fileSystem, nil, configure...)
}

func newFormattedPair(t testing.TB, fileSystem string, mkfsArguments []string, configure ...func(*volume.Options)) *pair {
	p := &pair{t: t}
	p.followerOptions = FollowerOptions{Dial: p.dial, Logger: slog.New(slog.DiscardHandler)}
	p.clock = &faultClock{hasFault: p.hasFault, lastRead: time.Now()}
	for index := range p.disks {
		disk := machine.New(t, fileSystem, mkfsArguments...)
		disk.Options.KeepsIdleMarks = false
		disk.Options.FlushDelay, disk.Options.SyncInterval, disk.Options.LogSize = 0, 300*time.Millisecond, 16<<20
		disk.Options.MaxAliasChanges, disk.Options.PairingMargin, disk.Options.Clock = 32, time.Millisecond, p.clock.read
		for _, change := range configure {
			change(&disk.Options)
		}
		p.disks[index] = disk
	}
	p.disks[0].Initialize()
	require.NoError(t, os.Mkdir(p.disks[1].Options.ExportDirectory, 0o700))
	opened, err := volume.Open(p.disks[0].Options)
	require.NoError(t, err)
	p.serve(opened)
	t.Cleanup(func() {
		p.stopStandby()
		p.stopPrimary()
	})
	return p
}

// hasFault reports whether the network is cut, or the standby is not running.
func (p *pair) hasFault() bool {
	follower := p.lastFollower.Load()
	if follower == nil {
		return true
	}
	select {
	case <-follower.done:
		return true
	default:
		return p.isCut.Load()
	}
}

func (p *pair) serve(v *volume.Volume) {
	p.volume, p.membership = v, new(fakeMembership)
	p.primary = NewPrimary(v, p.membership, p.disks[0].Options.Logger)
}

func (p *pair) dial(context.Context) (net.Conn, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isCut.Load() {
		return nil, errors.New("the network is cut")
	}
	socket, primarySocket := net.Pipe()
	p.sockets = append(p.sockets, socket)
	go p.primary.ServeConnection(primarySocket, "standby")
	return socket, nil
}

// resetConnections also sets whether new ones are refused.
func (p *pair) resetConnections(isCut bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, socket := range p.sockets {
		_ = socket.Close()
	}
	p.sockets = nil
	p.isCut.Store(isCut)
}

func (p *pair) startStandby(bytesPerSecond int64) {
	var err error
	p.standby, err = volume.OpenStandby(p.disks[1].Options)
	require.NoError(p.t, err)
	p.followerOptions.BytesPerSecond = bytesPerSecond
	p.follower = NewFollower(p.standby, p.followerOptions)
	p.lastFollower.Store(p.follower)
}

func (p *pair) waitUntil(description string, condition func() bool) {
	p.t.Helper()
	for deadline := time.Now().Add(hangTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		require.NoError(p.t, p.standby.Err())
		require.True(p.t, time.Now().Before(deadline), "timeout until %s; the standby has %+v", description, p.follower.GetStatus())
	}
}

func (p *pair) waitUntilInSync() {
	p.t.Helper()
	p.waitUntil("the standby is in sync", func() bool { return p.follower.GetStatus().IsFollowing && p.primary.GetStatus().IsInSync })
}

func (p *pair) stopStandby() {
	if p.standby != nil {
		p.follower.Close()
		_ = p.standby.Close() // a test may have cut its power
		p.standby = nil
	}
}

func (p *pair) stopPrimary() {
	if p.volume != nil {
		p.primary.Close()
		_ = p.volume.Close() // it may have been failed
		p.volume = nil
	}
}

// promoteStandby swaps the disks' roles, and leaves the new standby stopped.
func (p *pair) promoteStandby() {
	p.follower.Close()
	p.stopPrimary()
	require.True(p.t, p.standby.CanServe(p.standby.GetWitness()))
	promoted, err := p.standby.Promote()
	require.NoError(p.t, err)
	p.standby, p.disks[0], p.disks[1] = nil, p.disks[1], p.disks[0]
	p.serve(promoted)
}

func (p *pair) verify() Report {
	p.t.Helper()
	report, err := p.follower.Verify(p.t.Context())
	require.NoError(p.t, err)
	return report
}

func (p *pair) requireIdentical() {
	p.t.Helper()
	report := p.verify()
	require.Empty(p.t, report.Differences)
	require.Zero(p.t, report.BusyCount)
	require.Equal(p.t, p.disks[0].CountOrphans(), p.disks[1].CountOrphans())
}
