package rpc

import (
	"sync/atomic"
	"time"
)

const (
	// minOverloadCount goroutines that wait for a CPU can delay a frame by seconds.
	minOverloadCount = 128
	// maxOverloadInterval between two samples means that the process was idle or paused.
	maxOverloadInterval = 2 * time.Second
)

// overloadMeter adds up the time in which the process runs with a long queue for
// its CPUs. It has no lock, whose holder would wait in that queue.
type overloadMeter struct {
	lastSample, total atomic.Int64
	isOverloaded      atomic.Bool // at the last sample
	hasBacklog        atomic.Bool // since the last sample
}

var overload overloadMeter

// ReportBacklog notes that an event loop has more connections with input than one batch takes.
// Those wait for a CPU as runnable goroutines do.
func ReportBacklog() {
	if !overload.hasBacklog.Load() {
		overload.hasBacklog.Store(true)
	}
}

// addSample ignores a sample that a later one has overtaken.
func (m *overloadMeter) addSample(now time.Duration, runnableCount uint64) {
	m.isOverloaded.Store(runnableCount >= minOverloadCount)
	last := m.lastSample.Load()
	interval := now - time.Duration(last)
	if interval > 0 && m.lastSample.CompareAndSwap(last, int64(now)) && runnableCount >= minOverloadCount && interval < maxOverloadInterval {
		m.total.Add(int64(interval))
	}
}

// IsOverloaded reports whether the process has a long queue for its CPUs.
func IsOverloaded() bool { return IsSaturated() && overload.isOverloaded.Load() }

// ReadOverloadTime returns the total time for which the process has been
// overloaded. Only this and IsSaturated take samples.
func ReadOverloadTime() time.Duration {
	IsSaturated()
	return time.Duration(overload.total.Load())
}
