package spin

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestBackoffGrowsOnlyWhileItRepeats(t *testing.T) {
	defer backoffEnd.Store(0)
	now := time.Since(processStart) + time.Hour
	reportEvent := func(delay time.Duration) time.Duration {
		now = max(now, time.Duration(backoffEnd.Load())) + delay
		startBackoff(now, now)
		return time.Duration(backoffEnd.Load()) - now
	}
	for expected := minBackoff; expected <= 4*maxBackoff; expected *= 2 {
		assert.Equal(t, min(expected, maxBackoff), reportEvent(repeatTime/2))
	}
	assert.Equal(t, minBackoff, reportEvent(repeatTime))
	assert.False(t, Until(time.Hour, func() bool { return true }))
}

func TestAtMostHalfOfTheCPUsSpin(t *testing.T) {
	depth := 0
	var nest func() bool
	nest = func() bool {
		if Until(0, nest) {
			depth++
		}
		return true
	}
	nest()
	assert.Equal(t, min(runtime.NumCPU(), runtime.GOMAXPROCS(0))/2, depth)
}

func TestLockDoesNotWaitForAStalledHolder(t *testing.T) {
	var lock Lock
	var group sync.WaitGroup
	lock.Run(func() {
		group.Go(func() { lock.Run(func() {}) })
		group.Wait()
		assert.True(t, lock.IsInUse())
	})
	assert.False(t, lock.IsInUse())
}
