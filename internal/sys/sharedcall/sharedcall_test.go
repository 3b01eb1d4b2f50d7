package sharedcall

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	_ "nelmark.example/nelfs/internal/sys/stoptimer"
)

func TestExecutionsDoNotOverlapAndCoverEveryCaller(t *testing.T) {
	var gate Gate
	var requestCount, coveredCount, runningCount atomic.Int64
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			for range 200 {
				number := requestCount.Add(1)
				isDone := func() bool { return coveredCount.Load() >= number }
				if gate.Enter(isDone) {
					assert.EqualValues(t, 1, runningCount.Add(1))
					assert.False(t, isDone())
					count := requestCount.Load()
					runtime.Gosched()
					coveredCount.Store(count)
					runningCount.Add(-1)
					gate.Leave()
				}
				assert.True(t, isDone())
			}
		})
	}
	callers.Wait()
}
