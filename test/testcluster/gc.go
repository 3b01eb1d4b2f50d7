package testcluster

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"
)

// Go starts a program with vfork, in which the runtime cannot stop the parent's
// thread. The child meanwhile closes inherited descriptors, in dup3 and on some
// kernels in execve, and closing one on a mount can wait for the server. A garbage
// collection would then stop every goroutine of every test, including the Proxy
// or the restart that the child waits for, until calls time out.
// See journal/vfork-in-tests.md.

// minProcessorCount is the lowest GOMAXPROCS. Each thread in vfork keeps its P, so with one P no other goroutine would run.
const minProcessorCount = 4

var gcSetup sync.Once

// KeepAutomaticGC, called before the first Start, leaves garbage collection to the
// runtime. It is for tests that overload their own process, and so need its pacing.
func KeepAutomaticGC() { gcSetup.Do(func() {}) }

// serializeGCWithForks makes this process collect garbage only while it is not forking.
func serializeGCWithForks() {
	gcSetup.Do(func() {
		if runtime.GOMAXPROCS(0) < minProcessorCount {
			runtime.GOMAXPROCS(minProcessorCount)
		}
		debug.SetGCPercent(-1)
		go runGarbageCollector()
	})
}

// runGarbageCollector collects whenever the heap has doubled.
func runGarbageCollector() {
	const minHeapSize, checkInterval = 32 << 20, 10 * time.Millisecond
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}}
	for range time.Tick(checkInterval) {
		metrics.Read(samples)
		heapSize, liveSize := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		// A waiting RLock would queue all later forks behind a blocked one.
		if heapSize > max(2*liveSize, minHeapSize) && syscall.ForkLock.TryRLock() {
			runtime.GC()
			syscall.ForkLock.RUnlock()
		}
	}
}
