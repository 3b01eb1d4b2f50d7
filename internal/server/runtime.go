package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// loopCount is the CPUs that the process may use.
var loopCount = runtime.GOMAXPROCS(0)

// Calls queue while the collector marks, so a p99 needs that to take well under 1% of the time. The
// heap may therefore grow between collections by an amount that follows the rate of requests.
const (
	minHeadroom, maxHeadroom = 32 << 20, 1 << 30
	headroomPerRequestRate   = 8 << 10 // bytes for each request a second
	// maxGCPercent bounds the heap if its live part grows suddenly.
	minGCPercent, maxGCPercent = 100, 800
)

// TuneRuntime adapts Go's collector to s, until ctx ends. It is for a process that only serves.
func (s *Server) TuneRuntime(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		go s.paceCollector(ctx)
	}
}

func (s *Server) paceCollector(ctx context.Context) {
	liveSize, percent := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}, minGCPercent
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		metrics.Read(liveSize)
		// A change stops the world, so small ones are not made.
		if target := computeGCPercent(s.requestCount.Swap(0), liveSize[0].Value.Uint64()); target > percent*3/2 || target < percent*2/3 || target == minGCPercent && percent != target {
			percent = target
			debug.SetGCPercent(percent)
		}
	}
}

func computeGCPercent(requestRate, liveSize uint64) int {
	headroom := min(max(requestRate*headroomPerRequestRate, minHeadroom), maxHeadroom)
	return int(min(max(100*headroom/max(liveSize, 1), minGCPercent), maxGCPercent))
}
