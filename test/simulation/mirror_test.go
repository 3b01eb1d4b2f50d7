package simulation

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/test/workload"
)

// A mirrored run has two machines with the real data plane and failover state
// machine. Only etcd is a model: one record with compare-and-swap.

// node is an index in simulation.blockedUntil. The machines come first.
type node int

const (
	storeNode     node = 2
	firstHostNode node = 3
	nodeCount          = firstHostNode + hostCount
)

var clusterMap = config.ClusterMap{
	EtcdEndpoints: []string{"model"},
	Volumes:       map[string]config.Route{volumeName: {Servers: []string{"server0", "server1"}}},
}

func (s *simulation) isMirrored() bool { return len(s.machines) > 1 }

func (s *simulation) getStandby() *serverMachine { return s.machines[1-s.server.node] }

func (s *simulation) findMachine(endpoint config.Endpoint) *serverMachine {
	return s.machines[slices.IndexFunc(s.machines, func(m *serverMachine) bool { return m.name == endpoint.Name })]
}

// startManager makes p take whatever role the record gives it.
func (s *simulation) startManager(p *serverProcess, options server.Options) {
	disk := failover.Disk{Name: volumeName, Options: options.Volumes[volumeName]}
	options.Volumes = nil
	disk.Server = workload.MustGet(server.New(options))
	manager := failover.NewManager(failover.Options{
		Name: p.machine.name, Store: storeClient{s, p}, Logger: s.logger,
		Dial:       func(ctx context.Context, peer config.Endpoint) (net.Conn, error) { return s.dialPeer(ctx, p, peer) },
		NewStorage: func(string, config.ServerVolume) failover.Storage { return observedDisk{disk, s, p} },
	})
	s.runUnlocked(func() { manager.Configure(map[string]config.ServerVolume{volumeName: {}}, clusterMap) })
	p.server, p.manager = disk.Server, manager
}

// observedDisk tells the simulation when its replica starts to serve.
type observedDisk struct {
	failover.Disk
	simulation *simulation
	process    *serverProcess
}

type observedStandby struct {
	failover.Standby
	disk observedDisk
}

func (d observedDisk) OpenStandby() (failover.Standby, error) {
	standby, err := d.Disk.OpenStandby()
	return observedStandby{standby, d}, err
}

func (o observedStandby) Promote() (failover.Volume, error) {
	promoted, err := o.Standby.Promote()
	waitForFileClockTick()
	s, p := o.disk.simulation, o.disk.process
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil && !p.hasCrashed {
		s.logEvent("%s is promoted", p.machine.name)
		s.counts[map[bool]string{true: "failovers", false: "promotions of the same replica"}[p.machine != s.server]]++
		s.updateLeases()
		s.server, p.readyAt = p.machine, s.getTime()
	} else if !p.hasCrashed {
		s.reportViolation("promotion failed on %s: %v", p.machine.name, err)
	}
	return promoted, err
}

// recordStore is the model of etcd.
type recordStore struct {
	record   coordinator.Record
	revision int
	requests sync.WaitGroup
}

type storeClient struct {
	*simulation
	process *serverProcess
}

// UpdateRecord has the semantics of coordinator.Coordinator's.
func (c storeClient) UpdateRecord(ctx context.Context, _ string, change func(*coordinator.Record) error) (coordinator.Record, error) {
	type swapResult struct {
		record    coordinator.Record
		revision  int
		isSwapped bool
	}
	// swap only reads if the revision is not current.
	swap := func(revision int, next coordinator.Record) (swapResult, error) {
		results := make(chan swapResult, 1)
		c.sendToStore(ctx, func() func() {
			store, result := &c.store, swapResult{}
			if revision == store.revision {
				c.logEvent("%s writes epoch %d, primary %s, standby %q, released %t", c.process.machine.name, next.Epoch, next.Primary.Server, next.Standby.Server, next.IsReleased)
				store.record, store.revision = next, revision+1
				result.isSwapped = !c.drawPercent(c.lossPercent) // or else a duplicate's reply arrives first
			}
			result.record, result.revision = store.record, store.revision
			return func() { results <- result }
		})
		select {
		case result := <-results:
			return result, nil
		case <-ctx.Done():
			return swapResult{}, ctx.Err()
		case <-c.process.crashed:
			return swapResult{}, errCrashed
		}
	}
	current, err := swap(-1, coordinator.Record{})
	for err == nil && !current.isSwapped {
		changed := current.record
		if err := change(&changed); err != nil || changed == current.record {
			return current.record, err
		}
		if current, err = swap(current.revision, changed); current.isSwapped {
			return changed, nil
		}
	}
	return coordinator.Record{}, err
}

// sendToStore runs execute at the store, perhaps long after ctx has ended, and then its result at the caller.
func (c storeClient) sendToStore(ctx context.Context, execute func() (deliver func())) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.process.hasCrashed {
		return
	}
	own := c.process.machine.node
	c.startTask(&c.store.requests, func() {
		c.waitForRoute(context.Background(), own, storeNode)
		if ctx.Err() == nil || c.drawPercent(50) {
			deliver := execute()
			c.waitForRoute(context.Background(), storeNode, own)
			deliver()
		}
	})
}

// waitForRoute takes as long as a packet, and returns false if ctx ends first.
func (s *simulation) waitForRoute(ctx context.Context, from, to node) bool {
	for remaining := s.drawDuration(s.networkLatency); remaining > 0 && ctx.Err() == nil; remaining = s.blockedUntil[from][to] - s.getTime() {
		s.waitForSignal(ctx.Done(), remaining)
	}
	return ctx.Err() == nil
}

// peerEndpoint is one end of a connection between the machines.
type peerEndpoint struct {
	net.Conn // nil; the product needs only the methods below
	*simulation
	process       *serverProcess
	input, output *queue
}

func (s *simulation) dialPeer(ctx context.Context, p *serverProcess, peer config.Endpoint) (net.Conn, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	target := s.findMachine(peer)
	if !s.waitForRoute(ctx, p.machine.node, target.node) || !s.waitForRoute(ctx, target.node, p.machine.node) || p.hasCrashed || !target.isRunning() {
		return nil, unix.ECONNREFUSED
	}
	forward, backward := newQueue(p.machine.node, target.node), newQueue(target.node, p.machine.node)
	own := &peerEndpoint{simulation: s, process: p, input: backward, output: forward}
	other := &peerEndpoint{simulation: s, process: target.process, input: forward, output: backward}
	for _, end := range []*peerEndpoint{own, other} {
		end.process.inputs, end.process.outputs = append(end.process.inputs, end.input), append(end.process.outputs, end.output)
	}
	s.peerQueues = append(s.peerQueues[max(len(s.peerQueues)-2, 0):], forward, backward)
	go target.process.manager.ServeStandby(other, p.machine.name)
	return own, nil
}

func (e *peerEndpoint) Read(buffer []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.readQueue(e.input, buffer, new(time.Duration))
}

func (e *peerEndpoint) Write(data []byte) (int, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.input.isClosed {
		return 0, net.ErrClosed
	}
	e.send(e.output, slices.Clone(data))
	e.noteEvent(replicationEvent)
	return len(data), nil
}

func (e *peerEndpoint) SetDeadline(time.Time) error { return nil }

func (e *peerEndpoint) Close() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.input.closeReader()
	e.send(e.output, nil)
	return nil
}

// waitForSync reports whether the standby has come into sync in time.
func (s *simulation) waitForSync(timeout time.Duration) bool {
	for deadline := s.getTime() + timeout; s.getTime() < deadline; s.sleep(100 * time.Millisecond) {
		if primary, standby := s.getStatus(s.server), s.getStatus(s.getStandby()); primary.Role == failover.RolePrimary && primary.IsInSync && standby.Role == failover.RoleStandby {
			return true
		}
	}
	return false
}

func (s *simulation) getStatus(m *serverMachine) (status failover.Status) {
	if manager := m.process.manager; m.isRunning() {
		s.runUnlocked(func() { status = manager.GetStatus()[volumeName] })
	}
	return status
}

// auditReplicas runs while no call does.
func (s *simulation) auditReplicas(t *testing.T) {
	if !s.waitForSync(2 * time.Minute) {
		s.reportViolation("no catch-up: the primary is %+v, and the standby %+v", s.getStatus(s.server), s.getStatus(s.getStandby()))
		return
	}
	manager := s.getStandby().process.manager
	var differences []string
	s.runUnlocked(func() {
		report, err := manager.Compare(t.Context(), volumeName)
		if differences = report.Differences; err != nil {
			differences = append(differences, err.Error())
		}
	})
	own, other := workload.DescribeTree(t, s.machines[0].options.ExportDirectory), workload.DescribeTree(t, s.machines[1].options.ExportDirectory)
	if len(differences) > 0 || !slices.Equal(own, other) {
		subtract := func(a, b []string) []string {
			return slices.DeleteFunc(slices.Clone(a), func(line string) bool { return slices.Contains(b, line) })
		}
		s.reportViolation("replicas differ: %q; only server0 has %q; only server1 has %q", differences, subtract(own, other), subtract(other, own))
	}
}
