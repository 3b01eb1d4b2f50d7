package caller

import (
	"slices"
	"sync"
	"time"
)

// A clock read in the BPF program would slow every system call of the host. So the mounts advance a
// counter, which the program copies at each call, and each process remembers when it has advanced it.

const (
	minTickInterval = 500 * time.Millisecond
	// maxTickCount covers over a minute, which is longer than any call's timeout.
	maxTickCount = 128
)

// tick says that trackerMemory.tick was below value at a time.
type tick struct {
	value uint32
	time  time.Time
}

var ownTicks struct {
	mu    sync.Mutex
	ticks []tick // oldest first
}

// AdvanceTick must be called periodically. Its period is the precision of GetEarliestCallStart.
func AdvanceTick() {
	tracker, err := getTracker()
	if err != nil {
		return
	}
	ownTicks.mu.Lock()
	defer ownTicks.mu.Unlock()
	now, ticks := time.Now(), ownTicks.ticks
	if len(ticks) == 0 || now.Sub(ticks[len(ticks)-1].time) >= minTickInterval {
		ticks = append(ticks, tick{tracker.tick.Add(1), now})
		ownTicks.ticks = ticks[max(len(ticks)-maxTickCount, 0):]
	}
}

// GetEarliestCallStart returns a time that is not after the start of the
// thread's latest system call. It is zero if none is known. It makes no system call.
func GetEarliestCallStart(threadID uint32) time.Time {
	tracker, err := getTracker()
	if err != nil || threadID == 0 {
		return time.Time{}
	}
	ownTicks.mu.Lock()
	defer ownTicks.mu.Unlock()
	entryTick := tracker.threads[threadID].entryTick.Load()
	current := tracker.tick.Load()
	for _, own := range slices.Backward(ownTicks.ticks) {
		if current-own.value >= current-entryTick { // as ages, since the counter wraps
			return own.time
		}
	}
	return time.Time{}
}
