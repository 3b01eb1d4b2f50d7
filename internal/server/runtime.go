package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"nelmark.example/nelfs/internal/wire/protocol"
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

// The loops are pinned from these loads for each of them on, until half of that. One mount has
// fewer connections, and its serial callers gain more from a loop that runs their calls itself.
const minPinnedRequestRate, minPinnedSocketCount = 3000, 16

// TuneRuntime adapts Go's collector and scheduler to the load of s, until ctx ends. It is for a process that only serves.
func (s *Server) TuneRuntime(ctx context.Context) {
	go func() {
		percent, isPinned := minGCPercent, false
		for ticks := time.Tick(time.Second); ; {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
			requestRate := s.requestCount.Swap(0)
			if os.Getenv("GOGC") == "" {
				percent = paceCollector(requestRate, percent)
			}
			if loopCount == runtime.NumCPU() { // under a CPU quota, the CPUs are other processes' too
				isPinned = s.updatePinning(requestRate, isPinned)
			}
		}
	}()
}

func (s *Server) updatePinning(requestRate uint64, wasPinned bool) (isPinned bool) {
	isPinned = needsPinning(int(requestRate), int(s.socketCount.Load()), loopCount, wasPinned)
	if isPinned {
		runtime.GOMAXPROCS(loopCount + max(loopCount/2, 2))
	}
	s.loops.SetPinned(isPinned)
	if wasPinned && !isPinned {
		runtime.GOMAXPROCS(loopCount)
	}
	return isPinned
}

func needsPinning(requestRate, socketCount, loopCount int, isPinned bool) bool {
	if isPinned {
		requestRate, socketCount = 2*requestRate, 2*socketCount
	}
	return loopCount > 1 && requestRate >= minPinnedRequestRate*loopCount && socketCount >= max(minPinnedSocketCount*loopCount, 4*protocol.MaxSecondaryCount)
}

// paceCollector returns the collector's new percentage.
func paceCollector(requestRate uint64, percent int) int {
	liveSize := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(liveSize)
	// A change stops the world, so small ones are not made.
	if target := computeGCPercent(requestRate, liveSize[0].Value.Uint64()); target > percent*3/2 || target < percent*2/3 || target == minGCPercent && percent != target {
		debug.SetGCPercent(target)
		return target
	}
	return percent
}

func computeGCPercent(requestRate, liveSize uint64) int {
	headroom := min(max(requestRate*headroomPerRequestRate, minHeadroom), maxHeadroom)
	return int(min(max(100*headroom/max(liveSize, 1), minGCPercent), maxGCPercent))
}
