package spin

import (
	"runtime/pprof"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitersOfManyMutexesShareFewThreads(t *testing.T) {
	const mutexCount, waiterCount = 2000, 3
	mutexes, counts := make([]Mutex, mutexCount), make([]int, mutexCount)
	var started, finished sync.WaitGroup
	for index := range mutexes {
		mutexes[index].Lock()
		started.Add(waiterCount)
		for range waiterCount {
			finished.Go(func() {
				started.Done()
				mutexes[index].Lock()
				defer mutexes[index].Unlock()
				counts[index]++
			})
		}
	}
	started.Wait()
	for index := range mutexes {
		mutexes[index].Unlock()
	}
	finished.Wait()
	for _, count := range counts {
		require.Equal(t, waiterCount, count)
	}
	require.Less(t, pprof.Lookup("threadcreate").Count(), mutexCount/2)
}
