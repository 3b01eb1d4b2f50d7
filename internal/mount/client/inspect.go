package client

import (
	"cmp"
	"slices"

	"nelmark.example/nelfs/internal/mount/cacheroute"
)

// State describes a Client.
type State struct {
	Volume, Server string
	IsConnected    bool
	// PendingCount is the unanswered calls, of which AbandonedCount have timed out.
	PendingCount, AbandonedCount int
	BusySlotCount, HoldCount     int
	RetainedSize                 int // bytes that were acknowledged and are not yet durable
	// CacheCount is the caches that the primary advertises.
	CacheCount    int
	CacheCounters *cacheroute.Counters
}

// ListClients returns the state of each open Client, in the order of their volumes.
func (m *Monitor) ListClients() (states []State) {
	for listed := range m.clients.Range {
		states = append(states, listed.(*Client).readState())
	}
	slices.SortFunc(states, func(a, b State) int { return cmp.Compare(a.Volume, b.Volume) })
	return states
}

func (c *Client) readState() State {
	c.mu.Lock()
	defer c.mu.Unlock()
	cacheCount := 0
	if c.connection != nil {
		cacheCount = len(c.connection.caches.servers)
	}
	return State{
		Volume: c.options.Volume, Server: c.log.GetServer(), IsConnected: c.connection != nil,
		PendingCount: len(c.calls), AbandonedCount: len(c.outage.abandoned), BusySlotCount: c.admission.CountBusySlots(),
		HoldCount: c.holds.Count(), RetainedSize: c.retained.GetSize(), CacheCount: cacheCount, CacheCounters: &c.cacheCounters,
	}
}

// IsAvailable reports whether a new call would go to the server.
func (s State) IsAvailable() bool { return s.IsConnected && s.AbandonedCount == 0 }
