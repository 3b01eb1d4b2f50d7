package callqueue

import (
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A disk serves its queue in order, so one user's 200 reads would delay everybody's next read or flush by 200. They wait in
// the Queue instead: each user may run only as many as keep the disk at its limit. That depth differs between
// disks and changes with their load, so it is searched for while the disk is busy. See journal/fair-shares.md.

const (
	// minRegulatedCount running reads start the search.
	minRegulatedCount = 16
	minDepth          = 2
	// minDiskWait is the duration from which a call counts as served by the disk.
	minDiskWait = 200 * time.Microsecond
	// A depth is sufficient if it gives minRateShare of the best rate.
	minRateShare = 0.9
	// A sample is minSampleCount calls, unless maxSampleTime passes first.
	minSampleCount, maxSampleTime = 128, time.Second
	sampleInterval                = 50 * time.Millisecond
	// depthHoldTime separates two searches, each of which tries an insufficient depth.
	depthHoldTime = 5 * time.Second
)

// depthRegulator sets the limit for each user of a Queue. It has a goroutine only while many calls run.
type depthRegulator struct {
	queue *Queue
	done  <-chan struct{}
	// readSectorCount returns how much the process has read from all disks.
	readSectorCount func() int64

	isRunning     atomic.Bool
	slowCallCount atomic.Int64 // that have finished after minDiskWait
}

// RegulateDepth makes q search for the depth of the disk, until done is closed. It precedes any other use of q.
func (q *Queue) RegulateDepth(done <-chan struct{}) {
	q.regulator = &depthRegulator{queue: q, done: done, readSectorCount: readProcessSectorCount}
}

func readProcessSectorCount() int64 {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return usage.Inblock
}

// noteRunningCount never blocks. A nil regulator does nothing.
func (r *depthRegulator) noteRunningCount(count int) {
	if r != nil && count >= minRegulatedCount && r.isRunning.CompareAndSwap(false, true) {
		go r.run()
	}
}

func (r *depthRegulator) noteDuration(duration time.Duration) {
	if r != nil && duration >= minDiskWait {
		r.slowCallCount.Add(1)
	}
}

func (r *depthRegulator) run() {
	defer r.isRunning.Store(false)
	defer r.queue.setUserLimit(0)
	rate := r.measureRate(0)
	_, depth := r.queue.GetCounts()
	for isNeeded := rate > 0 && depth >= minDepth; isNeeded; isNeeded = r.holdDepth(depth, rate) {
		depth, rate = r.searchDepth(depth)
	}
}

// holdDepth returns after depthHoldTime or a change of the load, and reports whether depth still applies.
func (r *depthRegulator) holdDepth(depth int, rate float64) bool {
	userLimit := depth
	for end := time.Now().Add(depthHoldTime); time.Now().Before(end); {
		isSteady := r.measureRate(userLimit) > rate/2 // calls that wait for a lock, and not for the disk, can fill a user's limit
		waitingCount, runningCount := r.queue.GetCounts()
		if !isSteady || userLimit == 0 && runningCount > 2*depth {
			return false
		}
		if waitingCount == 0 { // the search has measured the demand, and not the disk
			userLimit = 0
		}
	}
	return userLimit != 0
}

// searchDepth halves depth while that loses little, and then adds half of it while that gains. The
// second part also corrects a first one during which the rate has risen by itself. No single sample ends either.
func (r *depthRegulator) searchDepth(depth int) (_ int, rate float64) {
	initialRate := r.measureMedianRate(depth)
	for failureCount := 0; initialRate > 0 && depth/2 >= minDepth && failureCount < 2; {
		if r.measureRate(depth/2) >= minRateShare*initialRate {
			depth, failureCount = depth/2, 0
		} else {
			failureCount++
		}
	}
	for rate = r.measureMedianRate(depth); depth*3/2 <= r.queue.Capacity; depth = depth * 3 / 2 {
		deeperRate := r.measureMedianRate(depth * 3 / 2)
		if rate >= minRateShare*deeperRate {
			break
		}
		rate = deeperRate
	}
	return depth, rate
}

func (r *depthRegulator) measureMedianRate(userLimit int) float64 {
	var rates [3]float64
	for index := range rates {
		if rates[index] = r.measureRate(userLimit); rates[index] == 0 {
			return 0
		}
	}
	slices.Sort(rates[:])
	return rates[1]
}

// measureRate sets the limit, and returns the slow calls per second. It returns zero if those read little from a disk.
func (r *depthRegulator) measureRate(userLimit int) float64 {
	if excessCount := r.queue.setUserLimit(userLimit); excessCount > 0 {
		r.waitForSlowCalls(int64(excessCount))
	}
	start, initialSectorCount := time.Now(), r.readSectorCount()
	count := r.waitForSlowCalls(minSampleCount)
	if count == 0 || r.readSectorCount()-initialSectorCount < count { // a block has 8 sectors
		return 0
	}
	return float64(count) / time.Since(start).Seconds()
}

// waitForSlowCalls returns how many have finished meanwhile, or zero once the volume has stopped.
func (r *depthRegulator) waitForSlowCalls(minCount int64) (count int64) {
	initialCount := r.slowCallCount.Load()
	for end := time.Now().Add(maxSampleTime); count < minCount && time.Now().Before(end); count = r.slowCallCount.Load() - initialCount {
		select {
		case <-time.After(sampleInterval):
		case <-r.done:
			return 0
		}
	}
	return count
}
