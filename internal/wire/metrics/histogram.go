package metrics

import (
	"sync/atomic"
	"time"
)

// BucketBounds are the inclusive upper bounds of a Histogram's buckets. One more
// bucket takes the longer durations.
var BucketBounds = [...]time.Duration{
	25 * time.Microsecond, 50 * time.Microsecond, 100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond, 10 * time.Millisecond, 25 * time.Millisecond,
	100 * time.Millisecond, 250 * time.Millisecond, time.Second, 5 * time.Second, 25 * time.Second,
}

// Histogram counts durations. It is safe for concurrent use, and its zero value is empty.
type Histogram struct {
	counts [len(BucketBounds) + 1]atomic.Uint64
	sum    atomic.Int64
}

// Distribution is a copy of one or more Histograms. Counts are not cumulative.
type Distribution struct {
	Counts [len(BucketBounds) + 1]uint64
	Sum    time.Duration
}

// Record counts one duration.
func (h *Histogram) Record(duration time.Duration) {
	index := 0
	for index < len(BucketBounds) && duration > BucketBounds[index] {
		index++
	}
	h.counts[index].Add(1)
	h.sum.Add(int64(duration))
}

// Add adds the current counts of histogram.
func (d *Distribution) Add(histogram *Histogram) {
	for index := range d.Counts {
		d.Counts[index] += histogram.counts[index].Load()
	}
	d.Sum += time.Duration(histogram.sum.Load())
}

// Timer is a Histogram of operations that never overlap, and the age of the running one.
type Timer struct {
	Histogram
	start atomic.Int64 // zero between operations
}

// Start begins an operation.
func (t *Timer) Start() { t.start.Store(int64(ReadClock())) }

// Stop records the operation that Start began.
func (t *Timer) Stop() { t.Record(ReadClock() - time.Duration(t.start.Swap(0))) }

// GetAge returns how long the current operation has run, or zero if there is none.
func (t *Timer) GetAge() time.Duration {
	if start := t.start.Load(); start != 0 {
		return ReadClock() - time.Duration(start)
	}
	return 0
}
