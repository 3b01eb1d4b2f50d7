package simulation

import (
	"context"
	"os"
	"time"

	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/storage/wal/memdisk"
	"nelmark.example/nelfs/test/workload"
)

// mirrorFaults add to the others, which strike the primary. Repetition is weight.
var mirrorFaults = []fault{
	{"standby crashes", func(s *simulation, _ *host, duration time.Duration) { s.restartMachine(s.getStandby(), duration) }},
	{"standby pauses", func(s *simulation, _ *host, duration time.Duration) { s.pauseMachine(s.getStandby(), duration) }},
	{"standby disk hangs", func(s *simulation, _ *host, duration time.Duration) { s.hangMachineDisk(s.getStandby(), duration) }},
	{"crashes of both replicas", (*simulation).restartBoth},
	{"server partitions", (*simulation).partitionServers},
	{"server partitions", (*simulation).partitionServers},
	{"server partitions", (*simulation).partitionServers},
	{"split brains", (*simulation).splitBrain},
	{"split brains", (*simulation).splitBrain},
	{"replication resets", (*simulation).resetReplication},
	{"etcd outages", (*simulation).stopStore},
	{"switches", (*simulation).switchPrimary},
	{"lost disks", (*simulation).loseDisk},
}

func (s *simulation) blockRoutes(a, b node, duration time.Duration) {
	s.extendStall(&s.blockedUntil[a][b], duration)
	s.extendStall(&s.blockedUntil[b][a], duration)
}

func (s *simulation) restartBoth(_ *host, duration time.Duration) {
	standby := s.getStandby()
	s.startTask(&s.faults, func() {
		s.sleep(s.drawDuration(choose(s, 1, s.networkLatency, duration/2+1)))
		s.restartMachine(standby, s.drawDuration(duration/2+1))
	})
	s.restartMachine(s.server, duration)
}

// partitionServers blocks a random set of directions among the replicas and etcd.
func (s *simulation) partitionServers(_ *host, duration time.Duration) {
	for from := range firstHostNode {
		for to := range firstHostNode {
			if s.drawPercent(40) {
				s.extendStall(&s.blockedUntil[from][to], duration)
			}
		}
	}
	s.sleep(duration)
}

// splitBrain leaves the host that only reads, and h, with a primary that the standby replaces.
func (s *simulation) splitBrain(h *host, duration time.Duration) {
	if s.isMild { // h must reach the new primary in time for its replay
		duration /= 2
	}
	primary, standby := s.server.node, s.getStandby().node
	s.blockRoutes(primary, storeNode, duration)
	for _, to := range s.chooseDirections() {
		s.extendStall(map[direction]*time.Duration{toServer: &s.blockedUntil[standby][primary], toClient: &s.blockedUntil[primary][standby]}[to], duration)
	}
	s.blockRoutes(h.node, standby, duration)
	s.blockRoutes(s.hosts[hostCount-1].node, standby, duration)
	s.sleep(duration)
}

// resetReplication ends one direction of a recent connection now. What is in flight may arrive much later.
func (s *simulation) resetReplication(_ *host, duration time.Duration) {
	if len(s.peerQueues) > 0 {
		index := s.random.IntN(len(s.peerQueues))
		s.truncate(s.peerQueues[index], false)
		s.extendStall(&s.peerQueues[index^1].stalledUntil, s.drawDuration(duration))
	}
}

func (s *simulation) stopStore(_ *host, duration time.Duration) {
	for _, m := range s.machines {
		s.blockRoutes(m.node, storeNode, duration)
	}
	s.sleep(duration)
}

func (s *simulation) switchPrimary(_ *host, duration time.Duration) {
	if p := s.server.process; s.server.isRunning() {
		ctx, cancel := context.WithTimeout(context.Background(), duration)
		defer cancel()
		s.runUnlocked(func() { _ = p.manager.Switch(ctx, volumeName) }) // it is refused without a standby
	}
}

// loseDisk erases the primary's disk, unless that holds the only copy that is in sync.
func (s *simulation) loseDisk(_ *host, duration time.Duration) {
	m := s.server
	s.restartMachineAfter(m, func() {
		s.sleep(max(duration, 3*time.Second)) // enough for a takeover
		if record := s.store.record; record.Primary.Server == m.name || record.Standby != (coordinator.Replica{}) {
			return
		}
		s.counts["erased disks"]++
		workload.MustSucceed(os.RemoveAll(m.options.ExportDirectory))
		workload.MustSucceed(os.RemoveAll(m.options.StateDirectory))
		m.disk = &memdisk.Disk{}
	})
}
