// Package failover decides what a server does with each of its volumes: serve it
// unmirrored, be its primary, or follow the primary. docs/guide/mirroring.md describes
// the behaviour, and these rules make it safe:
//
//   - A replica serves only after it has swapped the volume's coordinator.Record to
//     a new epoch with itself as the only in-sync replica. It may do so only if it
//     was in the in-sync set, and its disk contains the record's floor.
//   - A standby that has done so stops granting leases, and waits for the last one
//     to end, unless the primary had recorded that it has stopped.
//   - A replica follows only a primary whose epoch is at least that of a record
//     which it has read since it last served.
//   - A copy that has been mirrored has a marker on its disk, and never serves
//     that volume without its record, whatever servers the cluster map lists.
package failover

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/locate"
)

// maxHandOverTime keeps a hung disk from delaying the stop of the volumes on other disks.
const maxHandOverTime = 5 * time.Second

// Options configure a Manager.
type Options struct {
	Name  string // of this server
	Store Store
	// Dial connects to the ServeStandby of another server.
	Dial       func(context.Context, config.Endpoint) (net.Conn, error)
	NewStorage func(name string, settings config.ServerVolume) Storage
	Logger     *slog.Logger
}

// Manager runs the volumes of one server.
type Manager struct {
	options Options
	failure chan error

	configureMu sync.Mutex // held by Configure, and taken before mu
	isClosing   bool       // guarded by configureMu

	// mu is never held during I/O, and is taken before a role's.
	mu        sync.Mutex
	roles     map[string]*role
	closeErrs map[string]error // role.closeErr of each volume that has been stopped
	hasDuties bool             // the server is needed even if none of its volumes works
	changed   chan struct{}    // closed when a volume's role, term or peer changes
	// servingAtClose has the roles that answered calls when Close began.
	servingAtClose []*role
}

// NewManager returns a Manager without volumes.
func NewManager(options Options) *Manager {
	return &Manager{options: options, failure: make(chan error, 1), roles: map[string]*role{}, closeErrs: map[string]error{}, changed: make(chan struct{})}
}

// Configure starts and stops volumes, and returns once each new unmirrored one
// serves or has failed. Once Close has begun, it starts none.
func (m *Manager) Configure(volumes map[string]config.ServerVolume, clusterMap config.ClusterMap) {
	m.configureMu.Lock()
	defer m.configureMu.Unlock()
	if err := m.stopRoles(func(r *role) bool {
		settings, ok := volumes[r.name]
		return !ok || settings != r.settings || m.findAssignment(r.name, clusterMap).key != r.getAssignment().key
	}); err != nil {
		m.options.Logger.Error("cannot close a volume", "error", err)
	}
	var started []*role
	m.mu.Lock()
	m.hasDuties = clusterMap.Authority != "" || len(clusterMap.Coordinators)+len(clusterMap.EtcdEndpoints) > 0
	for name, settings := range volumes {
		if r := m.roles[name]; r != nil {
			r.setAssignment(m.findAssignment(name, clusterMap))
		} else if !m.isClosing {
			m.roles[name] = startRole(m, name, settings, m.findAssignment(name, clusterMap))
			started = append(started, m.roles[name])
		}
	}
	m.mu.Unlock()
	for _, r := range started {
		<-r.started
	}
}

// assignment is what the cluster map says about one replica.
type assignment struct {
	key     string          // in etcd; empty if the map does not give the volume to this server
	peer    config.Endpoint // zero unless the volume is mirrored
	isFirst bool            // its copy is the original
	replacement
}

func (m *Manager) findAssignment(name string, clusterMap config.ClusterMap) (a assignment) {
	route := clusterMap.Volumes[name]
	index := slices.Index(route.ListMembers(), m.options.Name)
	if index < 0 {
		return a
	}
	a.key, a.isFirst = fmt.Sprintf("%s@%d", name, route.ID), index == 0
	if outgoing, successor := route.GetReplacement(); outgoing != "" {
		if a.replacement = (replacement{outgoing, clusterMap.GetEndpoint(successor)}); successor == m.options.Name {
			index = slices.Index(route.Servers, outgoing)
		}
	}
	if len(route.Servers) > 1 {
		a.peer = clusterMap.GetEndpoint(route.Servers[1-index])
	}
	return a
}

// HandOver precedes Close. It stops each replica whose volume another server can serve, while the other volumes
// still answer calls, so that their outage is shorter. It reports whether no replica that needs etcd is left.
func (m *Manager) HandOver() (isEtcdUnused bool) {
	ctx, cancel := context.WithTimeout(context.Background(), maxHandOverTime)
	defer cancel()
	var stopping []*role
	isEtcdUnused = true
	for _, r := range m.getRoles() {
		switch current := r.getState(); {
		case current.follower != nil, current.term != nil && current.term.primary.GetStatus().IsInSync:
			r.cancel()
			stopping = append(stopping, r)
		case current.term != nil || r.getAssignment().peer.Name != "":
			isEtcdUnused = false
		}
	}
	for _, r := range stopping {
		select {
		case <-r.done:
		case <-ctx.Done():
			return false
		}
	}
	return isEtcdUnused
}

// Close stops every volume. A primary first offers its volume to the standby.
func (m *Manager) Close() error {
	m.configureMu.Lock()
	m.isClosing = true
	m.mu.Lock()
	for _, r := range m.roles {
		if r.getState().isServing() {
			m.servingAtClose = append(m.servingAtClose, r)
		}
	}
	m.mu.Unlock()
	m.configureMu.Unlock()
	return m.stopRoles(func(*role) bool { return true })
}

// waitForLargeWrites returns once no volume has a large write to undo for Close, and at once before Close.
// It calls onDelay once if that takes longer than maxRefusalTime.
func (m *Manager) waitForLargeWrites(onDelay func()) {
	const maxRefusalTime = time.Second
	timer := time.NewTimer(maxRefusalTime)
	defer timer.Stop()
	m.mu.Lock()
	roles := m.servingAtClose
	m.mu.Unlock()
	for len(roles) > 0 {
		select {
		case <-roles[0].largeWritesEnded:
			roles = roles[1:]
		case <-roles[0].done:
			roles = roles[1:]
		case <-timer.C:
			onDelay()
		}
	}
}

func (m *Manager) stopRoles(isSelected func(*role) bool) (err error) {
	selected := m.getRoles()
	maps.DeleteFunc(selected, func(_ string, r *role) bool { return !isSelected(r) })
	for _, r := range selected {
		r.cancel()
	}
	for name, r := range selected {
		<-r.done
		err = errors.Join(err, r.runErr)
		m.mu.Lock()
		delete(m.roles, name)
		m.closeErrs[name] = r.closeErr
		m.mu.Unlock()
	}
	return err
}

// ConfirmClose returns nil if this process has stopped the named volume, and left
// every acknowledged call durable in its tree.
func (m *Manager) ConfirmClose(name string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	err, isStopped := m.closeErrs[name]
	if !isStopped || m.roles[name] != nil {
		return fmt.Errorf("this server has not closed volume %q since it started", name)
	}
	return err
}

func (m *Manager) getRoles() map[string]*role {
	m.mu.Lock()
	defer m.mu.Unlock()
	return maps.Clone(m.roles)
}

// Failure receives the cause once every volume has failed, on a server that is
// not needed for anything else. Other servers keep reopening a failed volume.
func (m *Manager) Failure() <-chan error { return m.failure }

// reportFailure returns whether the volume is to be opened again.
func (m *Manager) reportFailure(name string, cause error) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !m.hasDuties && !slices.ContainsFunc(slices.Collect(maps.Values(m.roles)), func(r *role) bool { return r.getState().Role != RoleFailed }) {
		select {
		case m.failure <- fmt.Errorf("volume %s: %w", name, cause):
		default:
		}
	}
	return m.hasDuties
}

func (m *Manager) notifyWaiters() {
	m.mu.Lock()
	defer m.mu.Unlock()
	close(m.changed)
	m.changed = make(chan struct{})
}

// waitForState returns the named volume's state once isExpected holds.
func (m *Manager) waitForState(ctx context.Context, name string, isExpected func(state) bool) (state, error) {
	for {
		m.mu.Lock()
		r, changed := m.roles[name], m.changed
		m.mu.Unlock()
		if r != nil {
			if current := r.getState(); isExpected(current) {
				return current, nil
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return state{}, ctx.Err()
		}
	}
}

// AdmitClient answers a client's search once this server serves its volume. After
// an error it has closed socket.
func (m *Manager) AdmitClient(socket net.Conn) error {
	return locate.Answer(socket, m.WaitUntilServing)
}

// WaitUntilServing returns the named volume's epoch once this server serves it unmirrored, or in minEpoch or a later one.
func (m *Manager) WaitUntilServing(ctx context.Context, name string, minEpoch uint64) (uint64, error) {
	current, err := m.waitForState(ctx, name, func(s state) bool { return s.Role == RoleUnmirrored || s.term != nil && s.Epoch >= minEpoch })
	return current.Epoch, err
}

// ServeStandby serves the named server's replica once this one is its primary.
func (m *Manager) ServeStandby(socket net.Conn, server string) {
	var current state
	if locate.Answer(socket, func(ctx context.Context, name string, minEpoch uint64) (_ uint64, err error) {
		current, err = m.waitForState(ctx, name, func(s state) bool {
			return s.term != nil && !s.isStopping && s.Epoch >= minEpoch && (s.Peer == server || s.successor == server)
		})
		return current.Epoch, err
	}) == nil {
		current.term.serveStandby(socket, server)
	}
}
