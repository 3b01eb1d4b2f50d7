package loadgen

import (
	"sync"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

// Timeline groups latencies into intervals by each operation's scheduled start.
type Timeline struct {
	start    time.Time
	interval time.Duration

	intervals sync.Map // of *histogram.Histogram, by index
}

// NewTimeline starts a timeline now. Each interval takes 30 KB.
func NewTimeline(interval time.Duration) *Timeline {
	return &Timeline{start: time.Now(), interval: interval}
}

func (t *Timeline) getInterval(instant time.Time) *histogram.Histogram {
	index := int(instant.Sub(t.start) / t.interval)
	value, exists := t.intervals.Load(index)
	if !exists {
		value, _ = t.intervals.LoadOrStore(index, new(histogram.Histogram))
	}
	interval, _ := value.(*histogram.Histogram)
	return interval
}

// Summarize describes the completed operations that were scheduled between
// start and end. Both are rounded down to the start of an interval.
func (t *Timeline) Summarize(start, end time.Time) histogram.Summary {
	var merged histogram.Histogram
	for last := t.getInterval(end); start.Before(end) && t.getInterval(start) != last; start = start.Add(t.interval) {
		merged.Merge(t.getInterval(start))
	}
	return merged.Summarize()
}
