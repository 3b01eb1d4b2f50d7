package server

import (
	"maps"
	"slices"

	"nelmark.example/nelfs/internal/wire/cachewire"
)

// CacheStatistics describe the caches of one volume. Counts are since this server became its primary.
type CacheStatistics struct {
	Advertised []string // empty unless the volume is hot
	// ExecutedCount is the calls that the primary has executed, forwarded ones and mutations included. ValidatedCount
	// is the replies of caches that it has let pass. The primary's share of all calls is the first over their sum.
	ExecutedCount, ValidatedCount uint64
	Caches                        []CacheState // each that has reported, by name
}

// CacheState is what one server has reported of its cache. Its hit rate is HitCount over HitCount plus ForwardCount.
type CacheState struct {
	Server string
	cachewire.Report
	IsConnected bool
	MountCount  int
}

func (h *cacheHub) recordReport(peer *cachePeer, report cachewire.Report) {
	h.mu.Lock()
	defer h.mu.Unlock()
	total, previous := h.totals[peer.key.host], peer.report
	if total == nil {
		total = new(cachewire.Report)
		h.totals[peer.key.host] = total
	}
	total.HitCount += report.HitCount - previous.HitCount
	total.ForwardCount += report.ForwardCount - previous.ForwardCount
	total.FillCount += report.FillCount - previous.FillCount
	total.HitSize += report.HitSize - previous.HitSize
	peer.report = report
}

// ReadCacheStatistics has an element for each volume of ListVolumes.
func (s *Server) ReadCacheStatistics() map[string]CacheStatistics {
	s.mu.Lock()
	defer s.mu.Unlock()
	statistics := map[string]CacheStatistics{}
	for name, served := range s.volumes {
		if served.Volume != nil && served.Err() == nil {
			statistics[name] = served.caches.readStatistics()
		}
	}
	return statistics
}

func (h *cacheHub) readStatistics() CacheStatistics {
	statistics := CacheStatistics{Advertised: *h.advertised.Load(), ValidatedCount: h.validatedCount.Load()}
	statistics.ExecutedCount, _, _ = h.volume.CountCalls()
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, host := range slices.Sorted(maps.Keys(h.totals)) {
		state := CacheState{Server: host, Report: *h.totals[host]}
		for key, peer := range h.peers {
			if key.host == host && peer.ctx.Err() == nil {
				peer.mu.RLock()
				state.IsConnected, state.MemorySize, state.MountCount = true, state.MemorySize+peer.report.MemorySize, state.MountCount+len(peer.clients)
				peer.mu.RUnlock()
			}
		}
		statistics.Caches = append(statistics.Caches, state)
	}
	return statistics
}
