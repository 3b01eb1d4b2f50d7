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
	// Beyond maxUnscannedHeadroom, memory without pointers earns no headroom: holds and listings cost a collection
	// nothing. Below it, large transfers need the room for their buffers.
	maxUnscannedHeadroom = 128 << 20
	// maxGCPercent bounds the heap if its live part grows suddenly.
	minGCPercent, defaultGCPercent, maxGCPercent = 20, 100, 800
)

// A server is read-bound while each loop gets minReadBoundRate requests a second, and at most one in minRequestsPerJob needs a goroutine.
// That ends at half of either. A loop then never waits for a P, since there are two for each CPU. It polls instead of sleeping,
// and calls ShareCPUs. With more jobs, the kernel would preempt the jobs on those Ps. See journal/tail-latency.md.
const minReadBoundRate, minRequestsPerJob = 6000, 32

// A server is job-bound while it starts minJobBoundRate jobs a second for each CPU, for at least half of its requests. That ends at
// half of either. A job that sleeps in the kernel keeps its P for a while, so from minJobBoundCPUCount on, 30% of the CPUs
// would be idle. It then has two Ps for each CPU too. See journal/commit-targets.md.
const minJobBoundRate, minJobBoundCPUCount = 1000, 8

// Load is what loops have done.
type Load struct {
	JobCount     uint64 // goroutines for requests
	requestCount uint64
}

// maxLocalRequestCount requests are added to a Tuner at a time, since all loops write that.
const maxLocalRequestCount = 256

// Tuner is the load of one server. Its zero value is ready.
type Tuner struct {
	isReadBound            atomic.Bool
	_                      cpu.CacheLinePad
	requestCount, jobCount atomic.Uint64 // in the current second
	_                      cpu.CacheLinePad
	claimedCPUs            cpuTable
}

// AddBatch counts a loop's batch in local, which belongs to that loop, and sometimes moves all of local to t.
func (t *Tuner) AddBatch(local *Load, requestCount int) {
	if local.requestCount += uint64(requestCount); local.requestCount >= maxLocalRequestCount {
		t.requestCount.Add(local.requestCount)
		t.jobCount.Add(local.JobCount)
		*local = Load{}
	}
}

// AddRequest counts a request that is in no batch.
func (t *Tuner) AddRequest() { t.requestCount.Add(1) }

// IsReadBound reports whether the server is; see minReadBoundRate.
func (t *Tuner) IsReadBound() bool { return t.isReadBound.Load() }

// Run changes the settings of the whole process, until ctx ends.
func (t *Tuner) Run(ctx context.Context) {
	growDescriptorTable()
	percent, isJobBound, hasExtraPs := defaultGCPercent, false, false
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		load := Load{JobCount: t.jobCount.Swap(0), requestCount: t.requestCount.Swap(0)}
		if os.Getenv("GOGC") == "" {
			percent = paceCollector(load.requestCount, percent)
		}
		t.isReadBound.Store(load.isReadBound(uint64(CPUCount), t.IsReadBound()))
		if isJobBound = load.isJobBound(uint64(CPUCount), isJobBound); hasExtraPs != (isJobBound || t.IsReadBound()) {
			hasExtraPs = !hasExtraPs
			blocking.SetProcessorCount(getFactor(hasExtraPs) * CPUCount)
		}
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

// getFactor returns 2 if isDoubled, and otherwise 1.
func getFactor(isDoubled bool) int {
	if isDoubled {
		return 2
	}
	return 1
}

// isReadBound judges the load of one second.
func (l Load) isReadBound(loopCount uint64, wasReadBound bool) bool {
	return uint64(getFactor(wasReadBound))*l.requestCount >= max(minReadBoundRate*loopCount, minRequestsPerJob*l.JobCount)
}

// isJobBound judges the load of one second.
func (l Load) isJobBound(cpuCount uint64, wasJobBound bool) bool {
	return cpuCount >= minJobBoundCPUCount && uint64(getFactor(wasJobBound))*l.JobCount >= max(minJobBoundRate*cpuCount, l.requestCount/2)
}

// paceCollector returns the new GOGC.
func paceCollector(requestRate uint64, percent int) int {
	sizes := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	metrics.Read(sizes)
	// A change stops the world, so small ones are not made.
	if target := computeGCPercent(requestRate, sizes[0].Value.Uint64(), sizes[1].Value.Uint64()); target > percent*3/2 || target < percent*2/3 || target <= defaultGCPercent && percent > defaultGCPercent {
		debug.SetGCPercent(target)
		return target
	}
	return percent
}

func computeGCPercent(requestRate, liveSize, scannedSize uint64) int {
	headroom := max(min(requestRate*headroomPerRequestRate, maxHeadroom), minHeadroom, min(liveSize, max(scannedSize, maxUnscannedHeadroom)))
	return int(min(max(100*headroom/max(liveSize, 1), minGCPercent), maxGCPercent))
}
