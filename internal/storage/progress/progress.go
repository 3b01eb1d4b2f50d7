// Package progress tells an overloaded volume from a hung one. See journal/overload.md.
//
// Invariant: a volume makes progress while its oldest running calls keep ending, or a long call
// keeps completing steps. Other calls prove nothing: cached reads go on beside a hung disk.
//
// Tracker.mu is taken last, and never held while blocking.
package progress

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const sampleInterval = 100 * time.Millisecond

// Generation counts the running calls that started between two samples.
type Generation struct {
	runningCount atomic.Int32
	sampledCount int32 // guarded by Tracker.mu
}

// Tracker samples the progress of one volume. It has no goroutine: ReadProgressTime takes the samples. Its zero value
// is ready to use.
type Tracker struct {
	current atomic.Pointer[Generation]
	hasStep atomic.Bool // since the last sample

	mu           sync.Mutex    // never held while blocking
	older        []*Generation // oldest first; each had running calls at the last sample
	sampleTime   time.Duration
	progressTime time.Duration
}

// AddCall counts a call as running, until RemoveCall on the result.
func (t *Tracker) AddCall() *Generation {
	for {
		generation := t.current.Load()
		if generation == nil {
			t.current.CompareAndSwap(nil, new(Generation))
			continue
		}
		generation.runningCount.Add(1)
		if t.current.Load() == generation {
			return generation
		}
		generation.runningCount.Add(-1) // a sample may have dropped it as empty
	}
}

// RemoveCall ends the count of a call that AddCall has started.
func (g *Generation) RemoveCall() { g.runningCount.Add(-1) }

// RecordStep counts a completed I/O step of a call that may take many seconds as progress.
func (t *Tracker) RecordStep() { t.hasStep.Store(true) }

// ReadProgressTime returns the latest time at which the volume is known to have made progress.
func (t *Tracker) ReadProgressTime(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.sampleTime < sampleInterval {
		return t.progressTime
	}
	hasStep := t.hasStep.Swap(false)
	if hasStep || len(t.older) == 0 || t.older[0].runningCount.Load() < t.older[0].sampledCount {
		t.progressTime = t.sampleTime
	}
	latest := t.current.Swap(new(Generation))
	if latest != nil {
		t.older = append(t.older, latest)
	}
	for _, generation := range t.older {
		generation.sampledCount = generation.runningCount.Load()
	}
	t.older = slices.DeleteFunc(t.older, func(generation *Generation) bool { return generation.sampledCount == 0 })
	t.sampleTime = now
	if len(t.older) == 0 {
		t.progressTime = now
	}
	return t.progressTime
}
