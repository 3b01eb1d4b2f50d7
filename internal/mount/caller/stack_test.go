package caller

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each garbage collection stops the goroutines, which may then resume on other threads.
func TestStackProbeSurvivesMigration(t *testing.T) {
	var probes sync.WaitGroup
	var isStopped atomic.Bool
	var failureCount atomic.Int32
	for range 16 {
		probes.Go(func() {
			for !isStopped.Load() {
				if !CanReadKernelStacks() {
					failureCount.Add(1)
				}
			}
		})
	}
	for range 20 {
		runtime.GC()
	}
	isStopped.Store(true)
	probes.Wait()
	require.Zero(t, failureCount.Load())
}
