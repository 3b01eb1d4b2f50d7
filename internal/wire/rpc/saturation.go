package rpc

import (
	"runtime/metrics"
	"sync/atomic"
	"time"
)

// A goroutine that polls keeps its P, and the kernel cannot tell that other
// goroutines are waiting for one. So polling stops for saturationPause whenever
// the process has more to run than it has Ps (journal/hot-server.md).
const saturationSampleInterval, saturationPause = time.Millisecond, 20 * time.Millisecond

var (
	processStart         = time.Now()
	nextSaturationSample atomic.Int64 // since processStart
	wasSaturated         atomic.Bool
)

// IsSaturated reports whether goroutines have recently been waiting for a P.
func IsSaturated() bool {
	now, due := time.Since(processStart), nextSaturationSample.Load()
	if int64(now) >= due && nextSaturationSample.CompareAndSwap(due, int64(now+saturationSampleInterval)) {
		samples := []metrics.Sample{{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/gomaxprocs:threads"}}
		metrics.Read(samples)
		runnableCount := samples[0].Value.Uint64()
		if overload.hasBacklog.Swap(false) {
			runnableCount += minOverloadCount
		}
		overload.addSample(now, runnableCount)
		if wasSaturated.Store(runnableCount+samples[1].Value.Uint64() > samples[2].Value.Uint64()); wasSaturated.Load() {
			nextSaturationSample.Store(int64(now + saturationPause))
		}
	}
	return wasSaturated.Load()
}
