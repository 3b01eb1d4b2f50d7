package tuning

import (
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/sys/spin"
)

// On a busy machine, Linux wakes a thread on an occupied CPU instead of searching for an idle one, and then leaves
// it there for milliseconds. Go moves a loop to another thread at least every 10 ms. So loops often share a CPU while
// another is idle, and each of their calls waits for a time slice. See journal/tail-latency.md.

// A yield that exceeds maxYieldTime has probably given a time slice to another program.
// The loop then does not yield for yieldBackoffFactor times as long.
const maxYieldTime, yieldBackoffFactor = time.Millisecond, 16

const maxCPUCount = 8 * int(unsafe.Sizeof(unix.CPUSet{}))

// cpuTable has true for each CPU that a CPUClaim has.
type cpuTable [maxCPUCount]atomic.Bool

// CPUClaim is the CPU on which one loop runs, and no other loop of its Tuner. It belongs to that loop. Its zero value has none.
type CPUClaim struct {
	slot          *atomic.Bool // in a cpuTable; nil without a CPU
	cpu           int
	nextYieldTime time.Duration // by monotime.Now
}

// Release gives up the CPU, if c has one.
func (c *CPUClaim) Release() {
	if c.slot != nil {
		c.slot.Store(false)
		c.slot = nil
	}
}

func (c *CPUClaim) tryReplace(table *cpuTable, cpu int) bool {
	if table[cpu].Load() || table[cpu].Swap(true) {
		return false
	}
	c.Release()
	c.slot, c.cpu = &table[cpu], cpu
	return true
}

// ShareCPUs follows each batch of a read-bound server. It moves the calling thread
// off another loop's CPU, and lets any thread run that waits for this one.
func (t *Tuner) ShareCPUs(claim *CPUClaim) {
	claim.leaveOtherCPU(&t.claimedCPUs, getCPU())
	if start := monotime.Now(); start >= claim.nextYieldTime {
		spin.Yield()
		if duration := monotime.Now() - start; duration > maxYieldTime {
			claim.nextYieldTime = start + yieldBackoffFactor*duration
		}
	}
}

// leaveOtherCPU does not move a thread whose currentCPU no other claim has. It leaves the thread's affinity unchanged.
func (c *CPUClaim) leaveOtherCPU(table *cpuTable, currentCPU int) {
	if c.slot != nil && c.cpu == currentCPU || currentCPU >= maxCPUCount || c.tryReplace(table, currentCPU) {
		return
	}
	runtime.LockOSThread() // which also keeps the runtime from cloning this thread, with its narrow affinity
	defer runtime.UnlockOSThread()
	var allowed, target unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return
	}
	for cpu := 0; c.slot == nil || !allowed.IsSet(c.cpu); cpu++ {
		if cpu == maxCPUCount { // the process has fewer CPUs than at its start
			return
		} else if allowed.IsSet(cpu) {
			c.tryReplace(table, cpu)
		}
	}
	if target.Set(c.cpu); unix.SchedSetaffinity(0, &target) == nil {
		_ = unix.SchedSetaffinity(0, &allowed) // fails only if its cgroup has lost all of those, upon which the kernel sets another
	}
}

func getCPU() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0) // fails only for an invalid address
	return int(cpu)
}
