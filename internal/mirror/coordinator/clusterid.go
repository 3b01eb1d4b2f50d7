package coordinator

import (
	"context"
	"slices"
)

// Coordinators that all lack data found a new etcd, while the former ones may keep
// running theirs. Records in two clusters could choose two primaries. So a member
// gives up data of another cluster than that of the coordinators' majority, and one
// that the map has left out serves no client until it has compared itself again.

func (m *member) setClusterID(id uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.generations.ClusterID = id
}

// compareWithPeers returns the current coordinators and the states of the others, and
// whether a majority of them votes in another etcd than that of this member's data.
func (m *member) compareWithPeers(ctx context.Context) (coordinators []string, peers []peerState, isSuperseded bool) {
	omissionCount := m.omissionCount.Load()
	coordinators = m.coordinator.getMap().Coordinators
	peers = m.exchangeStates(ctx, coordinators)
	m.mu.Lock()
	own := m.generations.ClusterID
	m.mu.Unlock()
	voterCounts := map[uint64]int{}
	for _, peer := range peers {
		if own != 0 && peer.IsVoter && peer.ClusterID != 0 && peer.ClusterID != own {
			voterCounts[peer.ClusterID]++
			isSuperseded = isSuperseded || voterCounts[peer.ClusterID] > len(coordinators)/2
		}
	}
	if len(voterCounts) == 0 && slices.Contains(coordinators, m.name) {
		m.comparedOmissionCount.Store(omissionCount)
	}
	return coordinators, peers, isSuperseded
}

// isCompared reports whether no coordinator was seen in another etcd after the map last left this member out.
func (m *member) isCompared() bool { return m.comparedOmissionCount.Load() == m.omissionCount.Load() }
