package main

import (
	_ "embed"
	"fmt"
	"strings"
	"time"
)

// measuredCosts has lines of a full run's report. It affects only the schedule, so a change to the
// tests need not update it. `make update-test-costs` rewrites it.
//
//go:embed costs.txt
var measuredCosts string

// resources is an amount of what jobs share. Descriptors are limited for each process,
// and the kernel creates loop devices on demand.
type resources struct {
	CPUs      float64 // the mean
	MemoryMiB float64 // the peaks of anonymous memory and of the job's tmpfs
	Threads   float64 // the peak; each takes a process ID
}

type cost struct {
	duration time.Duration
	resources
}

// defaultCost exceeds the cost of nine jobs in ten, so a new job starts early and has spare resources.
var defaultCost = cost{time.Minute, resources{CPUs: 1.5, MemoryMiB: 1024, Threads: 200}}

const costPrintFormat, costScanFormat = "%s %s %.1f s %.2f CPUs %.0f MiB %.0f threads", "%s %s %f s %f CPUs %f MiB %f threads"

func formatCost(j *job, c cost) string {
	return fmt.Sprintf(costPrintFormat, j.packagePath, j.name, c.duration.Seconds(), c.CPUs, c.MemoryMiB, c.Threads)
}

// costTable has each cost under its job's package and name, and under the name alone.
type costTable map[costKey]cost

type costKey struct{ packagePath, name string }

func parseCosts(text string) (costTable, error) {
	table := costTable{}
	for line := range strings.Lines(text) {
		var key costKey
		var c cost
		var seconds float64
		if _, err := fmt.Sscanf(line, costScanFormat, &key.packagePath, &key.name, &seconds, &c.CPUs, &c.MemoryMiB, &c.Threads); err != nil {
			return nil, fmt.Errorf("line %q of costs.txt: %w", line, err)
		}
		c.duration = time.Duration(seconds * float64(time.Second))
		table[key], table[costKey{name: key.name}] = c, c
	}
	return table, nil
}

// getCost also finds a job that has moved to another package.
func (t costTable) getCost(j *job) cost {
	for _, key := range []costKey{{j.packagePath, j.name}, {name: j.name}} {
		if c, exists := t[key]; exists {
			return c
		}
	}
	c := defaultCost
	c.CPUs = max(c.CPUs, cpuShare*float64(j.cpuCount))
	return c
}
