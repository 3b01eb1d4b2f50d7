package crash

import (
	"context"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mirror/replica"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/test/crash/machine"
)

// pair is the two replicas of a volume, with the test instead of etcd. Their
// clocks stand still, so no lease ends and no standby is dropped by a timeout.
type pair struct {
	// These are roles: SwapDisks exchanges their disks, and clients stay with Primary.
	Primary, Standby *machine.Machine

	volume   *volume.Volume // nil while it is stopped, like replica
	shipper  *replica.Primary
	Replica  *volume.Standby
	follower *replica.Follower

	t         testing.TB
	isSwapped bool
	mu        sync.Mutex // guards shipper against dial
}

// newPair returns two machines that have no volume yet.
func newPair(t testing.TB, fileSystem string) *pair {
	p := &pair{t: t, Primary: machine.New(t, fileSystem), Standby: machine.New(t, fileSystem)}
	for _, m := range []*machine.Machine{p.Primary, p.Standby} {
		m.Options.Clock = func() time.Duration { return time.Hour }
	}
	t.Cleanup(func() {
		p.StopStandby()
		if p.StopPrimary(); p.isSwapped {
			p.SwapDisks()
		}
	})
	return p
}

// SwapDisks requires that the primary is stopped. A standby that is open can then be promoted.
func (p *pair) SwapDisks() {
	a, b := p.Primary, p.Standby
	a.Image, a.Options, b.Image, b.Options, p.isSwapped = b.Image, b.Options, a.Image, a.Options, !p.isSwapped
}

// EraseStandby leaves it an empty export, and the state of a new replica.
func (p *pair) EraseStandby() {
	options := &p.Standby.Options
	require.NoError(p.t, os.RemoveAll(options.ExportDirectory))
	require.NoError(p.t, os.RemoveAll(options.StateDirectory))
	require.NoError(p.t, os.Mkdir(options.ExportDirectory, 0o700))
	p.Standby.InterceptSteps(nil) // an intercepted log cannot create its files
	require.NoError(p.t, p.OpenStandby())
	p.StopStandby()
}

type acceptingMembership struct{}

func (acceptingMembership) SetStandby(context.Context, string, uint64) error { return nil }

// OpenStandby recovers the standby's disk, and does not connect it.
func (p *pair) OpenStandby() (err error) {
	p.Replica, err = volume.OpenStandby(p.Standby.Options)
	return err
}

// StartPrimary recovers the primary's disk, in either role, and serves from it.
func (p *pair) StartPrimary() (err error) {
	if p.Replica, err = volume.OpenStandby(p.Primary.Options); err != nil {
		return err
	}
	return p.Promote()
}

// Promote serves from the open standby, whose disk Primary must have by now.
func (p *pair) Promote() (err error) {
	p.stopFollowing()
	opened := p.Replica
	p.Replica = nil
	if p.volume, err = opened.Promote(); err != nil {
		return err
	}
	p.mu.Lock()
	p.shipper = replica.NewPrimary(p.volume, acceptingMembership{}, p.Primary.Options.Logger)
	p.mu.Unlock()
	p.Primary.Serve(p.volume)
	return nil
}

// dial makes a connection that the crash of either machine ends.
func (p *pair) dial(context.Context) (net.Conn, error) {
	socket, primarySocket := net.Pipe()
	if !p.Standby.AddSocket(socket) || !p.Primary.AddSocket(primarySocket) {
		return nil, unix.ECONNREFUSED
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	go p.shipper.ServeConnection(primarySocket, "standby")
	return socket, nil
}

// Follow connects the open standby, which then catches up.
func (p *pair) Follow() {
	p.Standby.Serve(nil)
	p.follower = replica.NewFollower(p.Replica, replica.FollowerOptions{Dial: p.dial, Logger: p.Standby.Options.Logger})
}

// WaitForSync returns false if isCancelled returns true first.
func (p *pair) WaitForSync(isCancelled func() bool) bool {
	for start := time.Now(); !p.IsInSync() || !p.follower.GetStatus().IsFollowing; time.Sleep(2 * time.Millisecond) {
		err, status := p.Replica.Err(), p.follower.GetStatus()
		if isCancelled() {
			return false
		}
		require.NoError(p.t, err)
		require.Less(p.t, time.Since(start), 2*time.Minute, "the standby has not caught up: %+v", status)
	}
	return true
}

// IsInSync reports whether the primary counts on its standby, and so whether that may be promoted.
func (p *pair) IsInSync() bool { return p.shipper.GetStatus().IsInSync }

// DropStandby lets the primary go on alone.
func (p *pair) DropStandby() { p.shipper.DropStandby() }

// Verify runs the product's comparison of the replicas.
func (p *pair) Verify() (replica.Report, error) { return p.follower.Verify(p.t.Context()) }

func (p *pair) stopFollowing() {
	if p.Standby.Stop(); p.follower != nil {
		p.follower.Close()
		p.follower = nil
	}
}

// StopStandby is Machine.Stop for the standby.
func (p *pair) StopStandby() {
	if p.stopFollowing(); p.Replica != nil {
		_ = p.Replica.Close() // it repeats the injected failure
		p.Replica = nil
	}
}

// StopPrimary is Machine.Stop for the primary.
func (p *pair) StopPrimary() {
	if p.Primary.Disconnect(); p.volume != nil {
		p.shipper.Close() // calls may be waiting for the standby
		p.Primary.Stop()
		_ = p.volume.Close() // it repeats the injected failure
		p.volume = nil
	}
}
