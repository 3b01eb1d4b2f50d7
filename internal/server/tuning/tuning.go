// Package tuning adapts Go's collector and scheduler to a server's load.
package tuning

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/blocking"
)

// CPUCount is the CPUs that the process may use, and so its event loops.
var CPUCount = runtime.GOMAXPROCS(0)

// Calls queue while the collector marks, so a p99 needs that to take well under 1% of the time. The
// heap may therefore grow between collections by an amount that follows the rate of requests.
const (
	minHeadroom, maxHeadroom = 32 << 20, 1 << 30
	headroomPerRequestRate   = 8 << 10 // bytes for each request a second
	// maxGCPercent bounds the heap if its live part grows suddenly.
	minGCPercent, maxGCPercent = 100, 800
)

// A server is read-bound while each loop gets minReadBoundRate requests a second, and at most one in minRequestsPerJob needs a
// goroutine. That ends at half of either. A loop then never waits for a P, since there are two for each CPU, and it polls
// instead of sleeping. With more jobs, the kernel would preempt lock holders on those Ps. See journal/tail-latency.md.
const minReadBoundRate, minRequestsPerJob = 6000, 32

// Tuner is the load of one server. Its zero value is ready.
type Tuner struct {
	isReadBound            atomic.Bool
	_                      cpu.CacheLinePad
	requestCount, jobCount atomic.Uint64 // in the current second
	_                      cpu.CacheLinePad
}

// AddLoad counts requests that loops have received, and the goroutines that they have started for those.
func (t *Tuner) AddLoad(requestCount, jobCount int) {
	t.requestCount.Add(uint64(requestCount))
	t.jobCount.Add(uint64(jobCount))
}

// IsReadBound reports whether the server is; see minReadBoundRate.
func (t *Tuner) IsReadBound() bool { return t.isReadBound.Load() }

// Run changes the settings of the whole process, until ctx ends.
func (t *Tuner) Run(ctx context.Context) {
	growDescriptorTable()
	percent := minGCPercent
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		requestRate, jobRate := t.requestCount.Swap(0), t.jobCount.Swap(0)
		if os.Getenv("GOGC") == "" {
			percent = paceCollector(requestRate, percent)
		}
		t.setReadBound(isReadBound(requestRate/uint64(CPUCount), jobRate/uint64(CPUCount), t.IsReadBound()))
	}
}

// growDescriptorTable makes room for thousands of clients in one step. Each time that the kernel doubles the table
// by itself, every accept and open waits for an RCU grace period (expand_fdtable in Linux).
func growDescriptorTable() {
	const tableSize = 16 << 10
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, tableSize-1); err == nil { // it fails under a lower limit
		unix.Close(descriptor)
	}
}

// isReadBound takes the rates of one loop.
func isReadBound(requestRate, jobRate uint64, wasReadBound bool) bool {
	if wasReadBound {
		requestRate *= 2
	}
	return requestRate >= max(minReadBoundRate, minRequestsPerJob*jobRate)
}

func (t *Tuner) setReadBound(isReadBound bool) {
	switch wasReadBound := t.isReadBound.Swap(isReadBound); {
	case isReadBound && !wasReadBound:
		blocking.SetProcessorCount(2 * CPUCount)
	case wasReadBound && !isReadBound:
		blocking.SetProcessorCount(CPUCount)
	}
}

// paceCollector returns the new GOGC.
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
