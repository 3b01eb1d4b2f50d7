package main

import (
	"slices"
	"time"
)

const (
	// cpuShare leaves CPUs for bursts above the jobs' means, and for the kernel's threads.
	cpuShare = 0.75
	// A job that mostly waits still has bursts, so it counts as minJobCPUs. Most have their
	// largest at the start, so it counts as startupCPUs for startupDuration, or as a quarter of its affinity.
	minJobCPUs      = 0.2
	startupCPUs     = 1
	startupDuration = 2 * time.Second
	// memoryShare and threadShare are fractions of the usable memory and of kernel.pid_max. The
	// claims are peaks, which rarely coincide: the whole machine used 36 GiB while they came to 53.
	memoryShare, threadShare = 0.75, 0.75
)

// claim is a job's share of the machine, or a request for it.
type claim struct {
	resources
	RunnerID    string
	Affinity    []int // of the runner; sorted
	IsExclusive bool
	StartTime   time.Time // zero while the job waits
}

func (c claim) getCPUs(now time.Time) float64 {
	if c.StartTime.IsZero() || now.Sub(c.StartTime) < startupDuration {
		return max(c.CPUs, min(startupCPUs, float64(len(c.Affinity))/4))
	}
	return max(c.CPUs, minJobCPUs)
}

// canAdmit reports whether request fits beside others. capacity.CPUs limits the jobs of its own runner.
// A request that exceeds a limit by itself is admitted when no other claim counts against that limit.
func canAdmit(request claim, others []claim, capacity resources, now time.Time) bool {
	if len(others) == 0 {
		return true
	}
	total := request.resources
	for _, other := range others {
		if request.IsExclusive || other.IsExclusive {
			return false
		}
		total.MemoryMiB += other.MemoryMiB
		total.Threads += other.Threads
	}
	if total.MemoryMiB > capacity.MemoryMiB || total.Threads > capacity.Threads {
		return false
	}
	fitsBeside := func(isCounted func(claim) bool, limit float64) bool {
		var load float64
		for _, other := range others {
			if isCounted(other) {
				load += other.getCPUs(now)
			}
		}
		return load == 0 || load+request.getCPUs(now) <= limit
	}
	// The kernel moves a job within its affinity, so a set of CPUs is overloaded only by the jobs that are confined to it.
	for _, cpus := range listOverlappingSets(request, others) {
		isConfined := func(other claim) bool { return isSubset(other.Affinity, cpus) }
		if !fitsBeside(isConfined, max(capacity.CPUs, cpuShare*float64(len(cpus)))) {
			return false
		}
	}
	return fitsBeside(func(other claim) bool { return other.RunnerID == request.RunnerID }, capacity.CPUs)
}

// listOverlappingSets returns the request's affinity, and its distinct unions with those that overlap it.
func listOverlappingSets(request claim, others []claim) [][]int {
	sets := [][]int{request.Affinity}
	for _, other := range others {
		union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(request.Affinity, other.Affinity))))
		isDisjoint := len(union) == len(request.Affinity)+len(other.Affinity)
		if !isDisjoint && !slices.ContainsFunc(sets, func(set []int) bool { return slices.Equal(set, union) }) {
			sets = append(sets, union)
		}
	}
	return sets
}

func isSubset(subset, sortedSet []int) bool {
	return !slices.ContainsFunc(subset, func(cpu int) bool {
		_, exists := slices.BinarySearch(sortedSet, cpu)
		return !exists
	})
}
