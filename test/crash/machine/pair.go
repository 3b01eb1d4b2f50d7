package machine

import (
	"context"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/replica"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/volume"
)

// Pair is the two replicas of a volume, with the test in the place of etcd. Their
// clocks stand still, so no lease ends and no standby is dropped by a timeout.
type Pair struct {
	// These are roles: SwapDisks exchanges their disks, and clients stay with Primary.
	Primary, Standby *Machine

	volume   *volume.Volume // nil while it is stopped, like replica
	shipper  *replica.Primary
	Replica  *volume.Standby
	follower *replica.Follower

	isSwapped bool
	mu        sync.Mutex // guards shipper against dial
}

// NewPair returns two machines that have no volume yet.
func NewPair(t testing.TB, fileSystem string) *Pair {
	p := &Pair{Primary: New(t, fileSystem), Standby: New(t, fileSystem)}
	for _, m := range []*Machine{p.Primary, p.Standby} {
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
func (p *Pair) SwapDisks() {
	a, b := p.Primary, p.Standby
	a.Image, a.Options, b.Image, b.Options, p.isSwapped = b.Image, b.Options, a.Image, a.Options, !p.isSwapped
}

// EraseStandby leaves it an empty export, and the state of a new replica.
func (p *Pair) EraseStandby() {
	options := &p.Standby.Options
	require.NoError(p.Standby.t, os.RemoveAll(options.ExportDirectory))
	require.NoError(p.Standby.t, os.RemoveAll(options.StateDirectory))
	require.NoError(p.Standby.t, os.Mkdir(options.ExportDirectory, 0o700))
	p.Standby.InterceptSteps(nil) // an intercepted log cannot create its files
	require.NoError(p.Standby.t, p.OpenStandby())
	p.StopStandby()
}

// startEmptyServer makes the machine reachable.
func (m *Machine) startEmptyServer(v *volume.Volume) {
	var err error
	m.server, err = server.New(server.Options{Identity: identity.NewClientResolver(), RootHosts: []string{"*"}, Logger: m.Options.Logger})
	require.NoError(m.t, err)
	if v != nil {
		m.server.Attach(volumeName, v)
	}
	m.network.setServer(m.server)
}

type acceptingMembership struct{}

func (acceptingMembership) SetStandby(context.Context, string, uint64) error { return nil }

// OpenStandby recovers the standby's disk, and does not connect it.
func (p *Pair) OpenStandby() (err error) {
	p.Replica, err = volume.OpenStandby(p.Standby.Options)
	return err
}

// StartPrimary recovers the primary's disk, in either role, and serves from it.
func (p *Pair) StartPrimary() (err error) {
	if p.Replica, err = volume.OpenStandby(p.Primary.Options); err != nil {
		return err
	}
	return p.Promote()
}

// Promote serves from the open standby, whose disk Primary must have by now.
func (p *Pair) Promote() (err error) {
	p.stopFollowing()
	opened := p.Replica
	p.Replica = nil
	if p.volume, err = opened.Promote(); err != nil {
		return err
	}
	p.mu.Lock()
	p.shipper = replica.NewPrimary(p.volume, acceptingMembership{}, p.Primary.Options.Logger)
	p.mu.Unlock()
	p.Primary.startEmptyServer(p.volume)
	return nil
}

// dial makes a connection that the crash of either machine ends.
func (p *Pair) dial(context.Context) (net.Conn, error) {
	socket, primarySocket := net.Pipe()
	if !p.Standby.network.addSocket(socket) || !p.Primary.network.addSocket(primarySocket) {
		return nil, unix.ECONNREFUSED
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	go p.shipper.ServeConnection(primarySocket, "standby")
	return socket, nil
}

func (n *network) addSocket(socket net.Conn) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sockets = append(n.sockets, socket)
	return n.server != nil
}

// Follow connects the open standby, which then catches up.
func (p *Pair) Follow() {
	p.Standby.startEmptyServer(nil)
	p.follower = replica.NewFollower(p.Replica, replica.FollowerOptions{Dial: p.dial, Logger: p.Standby.Options.Logger})
}

// WaitForSync returns false if isCancelled returns true first.
func (p *Pair) WaitForSync(isCancelled func() bool) bool {
	for start := time.Now(); !p.IsInSync() || !p.follower.GetStatus().IsFollowing; time.Sleep(2 * time.Millisecond) {
		err, status := p.Replica.Err(), p.follower.GetStatus()
		if isCancelled() {
			return false
		}
		require.NoError(p.Standby.t, err)
		require.Less(p.Standby.t, time.Since(start), hangTimeout, "the standby has not caught up: %+v", status)
	}
	return true
}

// IsInSync reports whether the primary counts on its standby, and so whether that may be promoted.
func (p *Pair) IsInSync() bool { return p.shipper.GetStatus().IsInSync }

// DropStandby lets the primary go on alone.
func (p *Pair) DropStandby() { p.shipper.DropStandby() }

// Verify runs the product's comparison of the replicas.
func (p *Pair) Verify() (replica.Report, error) { return p.follower.Verify(p.Standby.t.Context()) }

func (p *Pair) stopFollowing() {
	if p.Standby.Stop(); p.follower != nil {
		p.follower.Close()
		p.follower = nil
	}
}

// StopStandby is Machine.Stop for the standby.
func (p *Pair) StopStandby() {
	if p.stopFollowing(); p.Replica != nil {
		_ = p.Replica.Close() // it repeats the injected failure
		p.Replica = nil
	}
}

// StopPrimary is Machine.Stop for the primary.
func (p *Pair) StopPrimary() {
	if p.Primary.Disconnect(); p.volume != nil {
		p.shipper.Close() // calls may be waiting for the standby
		p.Primary.Stop()
		_ = p.volume.Close() // it repeats the injected failure
		p.volume = nil
	}
}

// ForgetWitness keeps the client from reporting the calls that a test has undone on purpose.
func (c *Client) ForgetWitness() { c.hello.Witness = protocol.Witness{} }
