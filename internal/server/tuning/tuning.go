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

// A server is read-bound while each loop gets minReadBoundRate requests a second, at most one in minRequestsPerJob needs a goroutine, and
// half of them leave their loop no backlog. That ends at half of any of these. A loop then never waits for a P, since there are two for each CPU,
// and it polls instead of sleeping. With more jobs or without idle CPUs, the kernel would preempt the jobs on those Ps. See journal/tail-latency.md.
const minReadBoundRate, minRequestsPerJob = 6000, 32

// Load is what loops have done.
type Load struct {
	JobCount     uint64 // goroutines for requests
	requestCount uint64
	backlogCount uint64 // requests of the batches after which connections were still waiting
}

// maxLocalRequestCount requests are added to a Tuner at a time, since all loops write that.
const maxLocalRequestCount = 256

// Tuner is the load of one server. Its zero value is ready.
type Tuner struct {
	isReadBound                          atomic.Bool
	_                                    cpu.CacheLinePad
	requestCount, jobCount, backlogCount atomic.Uint64 // in the current second
	_                                    cpu.CacheLinePad
}

// AddBatch counts a loop's batch in local, which belongs to that loop, and sometimes moves all of local to t.
func (t *Tuner) AddBatch(local *Load, requestCount int, hasBacklog bool) {
	if local.requestCount += uint64(requestCount); hasBacklog {
		local.backlogCount += uint64(requestCount)
	}
	if local.requestCount >= maxLocalRequestCount {
		t.requestCount.Add(local.requestCount)
		t.jobCount.Add(local.JobCount)
		t.backlogCount.Add(local.backlogCount)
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
	percent := minGCPercent
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		load := Load{JobCount: t.jobCount.Swap(0), requestCount: t.requestCount.Swap(0), backlogCount: t.backlogCount.Swap(0)}
		if os.Getenv("GOGC") == "" {
			percent = paceCollector(load.requestCount, percent)
		}
		t.setReadBound(load.isReadBound(uint64(CPUCount), t.IsReadBound()))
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

// isReadBound judges the load of one second.
func (l Load) isReadBound(loopCount uint64, wasReadBound bool) bool {
	factor := uint64(1)
	if wasReadBound {
		factor = 2
	}
	return factor*l.requestCount >= max(minReadBoundRate*loopCount, minRequestsPerJob*l.JobCount) &&
		2*factor*l.backlogCount <= (2*factor-1)*l.requestCount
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
