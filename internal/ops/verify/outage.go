package verify

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"
)

// A slow call of the workload proves no outage: its own mount may have been slow,
// or the other one, for whose recalls it waits. A lookup of a missing name involves
// only one mount and the server, so the server has stalled if both mounts' have.

// interval has times of metrics.ReadClock.
type interval struct{ start, end time.Duration }

// startProbers repeats such lookups on each mount until ctx ends.
func startProbers(ctx context.Context, directory views, running *sync.WaitGroup) (probers [2]*worker) {
	for index := range probers {
		prober := &worker{directory: views{directory[index]}}
		probers[index] = prober
		running.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				_ = prober.timeCall(func() error { // only its duration matters
					_, err := os.Lstat(fmt.Sprintf("%s/missing-%d-%d", directory[index], index, sequence))
					return err
				})
				time.Sleep(iterationPause)
			}
		})
	}
	return probers
}

// hasCommonStall reports whether probers, which have returned, waited together for minOutageDuration.
func hasCommonStall(probers [2]*worker) bool {
	for _, first := range probers[0].slowCalls {
		for _, second := range probers[1].slowCalls {
			if min(first.end, second.end)-max(first.start, second.start) >= minOutageDuration {
				return true
			}
		}
	}
	return false
}
