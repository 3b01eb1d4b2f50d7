package volume

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/state/session"
)

// A volume makes progress while its oldest running calls keep ending, or a long
// call keeps completing steps. Other calls prove nothing: cached reads go on
// beside a hung disk. See journal/overload.md.

const progressSampleInterval = 100 * time.Millisecond

// callGeneration counts the running calls that started between two samples.
type callGeneration struct {
	runningCount atomic.Int32
	sampledCount int32 // guarded by progressTracker.mu
}

// progressTracker has no goroutine: reading it takes the samples.
type progressTracker struct {
	current atomic.Pointer[callGeneration]
	hasStep atomic.Bool // since the last sample

	mu           sync.Mutex        // never held while blocking
	older        []*callGeneration // oldest first; each had running calls at the last sample
	sampleTime   time.Duration
	progressTime time.Duration
}

func (t *progressTracker) addCall() *callGeneration {
	for {
		generation := t.current.Load()
		if generation == nil {
			t.current.CompareAndSwap(nil, new(callGeneration))
			continue
		}
		generation.runningCount.Add(1)
		if t.current.Load() == generation {
			return generation
		}
		generation.runningCount.Add(-1) // a sample may have dropped it as empty
	}
}

// readProgressTime returns the latest time at which the volume is known to have made progress.
func (t *progressTracker) readProgressTime(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	if now-t.sampleTime < progressSampleInterval {
		return t.progressTime
	}
	hasStep := t.hasStep.Swap(false)
	if hasStep || len(t.older) == 0 || t.older[0].runningCount.Load() < t.older[0].sampledCount {
		t.progressTime = t.sampleTime
	}
	latest := t.current.Swap(new(callGeneration))
	if latest != nil {
		t.older = append(t.older, latest)
	}
	for _, generation := range t.older {
		generation.sampledCount = generation.runningCount.Load()
	}
	t.older = slices.DeleteFunc(t.older, func(generation *callGeneration) bool { return generation.sampledCount == 0 })
	t.sampleTime = now
	if len(t.older) == 0 {
		t.progressTime = now
	}
	return t.progressTime
}

// ReadProgressTime returns the latest time, by ReadClock, at which the volume is
// known to have made progress. isServing is false while it may send no reply.
func (v *Volume) ReadProgressTime() (progressTime time.Duration, isServing bool) {
	return v.progress.readProgressTime(v.ReadClock()), v.hasLease()
}

// A client that waits for its handshake cannot be heard. Its session is unknown
// and the wait unauthenticated, so all leases run slower, and none stops.
const leaseSlowdown, leaseSlowdownTime = 6, 5 * time.Second

// SlowLeases notes that a client is waiting for the server to accept its connection.
func (v *Volume) SlowLeases() {
	v.slowLeaseEnd.Store(int64(v.ReadClock() + leaseSlowdownTime))
}

// ageLeases runs at each tick, and returns the sessions that have just expired.
func (v *Volume) ageLeases(tick int) []*session.Session {
	if tick%leaseSlowdown != 0 && v.ReadClock() < time.Duration(v.slowLeaseEnd.Load()) {
		return nil
	}
	return v.sessions.Tick(int64(v.options.getSessionLease() / tickInterval))
}

// beginWork counts the call as running until EndWork.
func (c *Call) beginWork(tracker *progressTracker) {
	c.tracker = tracker
	c.resumeWork()
}

// resumeWork counts the call as running again after a wait for another client.
func (c *Call) resumeWork() {
	if c.generation == nil && c.tracker != nil {
		c.generation = c.tracker.addCall()
	}
}

// maxResumedCallCount bounds the calls that run again at once after a wait that any number
// may share. They have given up the tokens which otherwise bound the server's threads.
const maxResumedCallCount = 64

// EndWork stops counting the call as running. BeforeClientWait must call it,
// since a volume whose oldest call waits for a client is not hung.
func (c *Call) EndWork() {
	if c.resumeTokens != nil {
		<-c.resumeTokens
		c.resumeTokens = nil
	}
	if c.generation != nil {
		c.generation.removeCall()
		c.generation = nil
	}
}

func (c *Call) acquireResumeToken(tokens chan struct{}) {
	if c.resumeTokens == nil {
		tokens <- struct{}{}
		c.resumeTokens = tokens
	}
}

func (t *progressTracker) recordStep() { t.hasStep.Store(true) }

func (g *callGeneration) removeCall() { g.runningCount.Add(-1) }
