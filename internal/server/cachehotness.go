package server

import (
	"slices"
	"time"

	"nelmark.example/nelfs/internal/server/tuning"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A call through a cache takes a further round trip. So the primary advertises caches only while the volume is hot:
// while several mounts read from it, at a rate that loads its CPUs or may load its network. See journal/change-feed.md.
const (
	hotnessInterval = 100 * time.Millisecond
	// bytesPerLoadUnit take about as long to read and send as a call without data, which is one unit.
	bytesPerLoadUnit = 8 << 10
	// A few mounts make a volume hot with hotLoadPerCPU units a second for each of the primary's CPUs.
	minReaderCount, hotLoadPerCPU = 4, 15_000
	// A farm does so with hotFarmLoad, which is 80 MB/s. Its load grows faster than caches fill, and the link's speed is unknown.
	minFarmReaderCount, hotFarmLoad = 32, 10_000
	// The volume stays hot until it has had less than coldLoad, or than minReaderCount mounts, for coolingTime.
	coldLoad, coolingTime = 5_000, 30 * time.Second
)

// loadSample is the state of a volume at one time.
type loadSample struct {
	time        time.Duration
	totalLoad   uint64 // units since the volume was attached, those of caches included
	readerCount int    // at least this many connections have read since the previous sample
	cpuCount    int
}

// hotnessMeter decides whether a volume is hot. Its zero value is cold.
type hotnessMeter struct {
	previous loadSample
	hotUntil time.Duration
}

// addSample reports whether the volume is hot.
func (m *hotnessMeter) addSample(sample loadSample) bool {
	if interval := sample.time - m.previous.time; m.previous.time != 0 && interval > 0 {
		load := float64(sample.totalLoad-m.previous.totalLoad) / interval.Seconds()
		if sample.time < m.hotUntil && sample.readerCount >= minReaderCount && load >= coldLoad ||
			sample.readerCount >= minReaderCount && load >= float64(hotLoadPerCPU*sample.cpuCount) ||
			sample.readerCount >= minFarmReaderCount && load >= hotFarmLoad {
			m.hotUntil = sample.time + coolingTime
		}
	}
	m.previous = sample
	return sample.time < m.hotUntil
}

func (h *cacheHub) takeLoadSample() loadSample {
	_, callCount, readSize := h.volume.CountCalls()
	h.mu.Lock()
	for _, total := range h.totals {
		readSize += total.HitSize
	}
	h.mu.Unlock()
	return loadSample{
		time: metrics.ReadClock(), totalLoad: callCount + h.validatedCount.Load() + readSize/bytesPerLoadUnit,
		readerCount: h.volume.TakeReaderCount(), cpuCount: tuning.CPUCount,
	}
}

// advertise sends servers to each mount that uses caches, unless they have that list.
func (h *cacheHub) advertise(servers []string) {
	servers = servers[:min(len(servers), protocol.MaxCacheCount)]
	if slices.Equal(servers, *h.advertised.Load()) {
		return
	}
	h.advertiseMu.Lock()
	defer h.advertiseMu.Unlock()
	h.advertised.Store(&servers)
	var mains []*connection
	h.server.mu.Lock()
	for _, main := range h.volume.mainConnections {
		if main.usesCaches.Load() {
			mains = append(mains, main)
		}
	}
	h.server.mu.Unlock()
	for _, main := range mains {
		main.enqueueFrame(&protocol.Reply{Caches: &protocol.CacheList{Servers: servers}})
		go main.stream.Flush()
	}
}

// startUsingCaches follows the reassertion of a main connection whose client has protocol.FeatureCaches.
func (c *connection) startUsingCaches() {
	h := c.volume.caches
	h.advertiseMu.Lock()
	defer h.advertiseMu.Unlock()
	if c.usesCaches.Store(true); len(*h.advertised.Load()) > 0 {
		c.enqueueFrame(&protocol.Reply{Caches: &protocol.CacheList{Servers: *h.advertised.Load()}})
	}
}
