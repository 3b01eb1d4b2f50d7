package main

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdmission(t *testing.T) {
	now := time.Now()
	low, high, all := []int{0, 1, 2, 3}, []int{4, 5, 6, 7}, []int{0, 1, 2, 3, 4, 5, 6, 7}
	newClaim := func(cpus float64, affinity []int) claim {
		return claim{resources: resources{CPUs: cpus}, Affinity: affinity, StartTime: now.Add(-time.Minute)}
	}
	starting := claim{Affinity: low, StartTime: now}
	for name, test := range map[string]struct {
		request    claim
		others     []claim
		isAdmitted bool
	}{
		"fits":                           {newClaim(1, low), []claim{newClaim(2, low)}, true},
		"exceeds the CPUs":               {newClaim(1.5, low), []claim{newClaim(2, low)}, false},
		"disjoint affinity":              {newClaim(3, low), []claim{newClaim(3, high)}, true},
		"oversized and alone":            {newClaim(30, low), []claim{newClaim(3, high)}, true},
		"a wider job can move":           {newClaim(3, low), []claim{newClaim(3, all)}, true},
		"a wider job cannot move":        {newClaim(2, low), []claim{newClaim(3, all), newClaim(2, high)}, false},
		"narrower jobs count":            {newClaim(2, all), []claim{newClaim(3, low), newClaim(2, high)}, false},
		"idle jobs count for little":     {newClaim(2, low), []claim{newClaim(0, low), newClaim(0, low)}, true},
		"starting jobs count for more":   {newClaim(2, low), []claim{starting, starting}, false},
		"memory is shared by all CPUs":   {claim{resources: resources{MemoryMiB: 600}, Affinity: low}, []claim{{resources: resources{MemoryMiB: 600}, Affinity: high}}, false},
		"threads are shared by all CPUs": {claim{resources: resources{Threads: 600}, Affinity: low}, []claim{{resources: resources{Threads: 600}, Affinity: high}}, false},
		"oversized memory and alone":     {claim{resources: resources{MemoryMiB: 6000}, Affinity: low}, nil, true},
		"exclusive request":              {claim{IsExclusive: true, Affinity: low}, []claim{newClaim(0, high)}, false},
		"exclusive job":                  {newClaim(0, low), []claim{{IsExclusive: true, Affinity: high}}, false},
	} {
		test.request.RunnerID = "requester"
		capacity := resources{CPUs: cpuShare * float64(len(test.request.Affinity)), MemoryMiB: 1000, Threads: 1000}
		require.Equal(t, test.isAdmitted, canAdmit(test.request, test.others, capacity, now), name)
	}
}

func TestLowLimitCountsOnlyTheRunnersOwnJobs(t *testing.T) {
	newClaim := func(runnerID string) claim {
		return claim{resources: resources{CPUs: 2}, RunnerID: runnerID, Affinity: []int{0, 1, 2, 3, 4, 5, 6, 7}}
	}
	require.True(t, canAdmit(newClaim("own"), []claim{newClaim("other")}, resources{CPUs: 3}, time.Now()))
	require.False(t, canAdmit(newClaim("own"), []claim{newClaim("own")}, resources{CPUs: 3}, time.Now()))
}

func TestRunnersShareTheLedgerInOrder(t *testing.T) {
	directory := t.TempDir()
	var ledgers [3]*ledger
	for index := range ledgers {
		var err error
		ledgers[index], err = openLedger(directory, 4, false)
		require.NoError(t, err)
		ledgers[index].affinity = []int{0, 1, 2, 3}
	}
	tryClaim := func(index int, cpus float64) *os.File {
		file, err := ledgers[index].tryClaim(resources{CPUs: cpus})
		require.NoError(t, err)
		return file
	}
	first := tryClaim(0, 2)
	require.NotNil(t, first)
	require.Nil(t, tryClaim(1, 4))
	require.Nil(t, tryClaim(2, 1), "a small request must not pass an older one")
	require.NoError(t, first.Close()) // as at the death of its holder
	require.Nil(t, tryClaim(2, 1))
	second := tryClaim(1, 4)
	require.NotNil(t, second)
	require.Nil(t, tryClaim(2, 1))
	require.NoError(t, second.Close())
	require.NotNil(t, tryClaim(2, 1))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}

func TestExclusiveRunnerKeepsTheMachineBetweenItsJobs(t *testing.T) {
	directory := t.TempDir()
	exclusive, exclusiveErr := openLedger(directory, 0, true)
	other, otherErr := openLedger(directory, 0, false)
	require.NoError(t, errors.Join(exclusiveErr, otherErr))
	tryClaim := func(l *ledger) *os.File {
		file, err := l.tryClaim(resources{})
		require.NoError(t, err)
		return file
	}
	first := tryClaim(exclusive)
	require.Nil(t, tryClaim(other))
	require.Nil(t, tryClaim(exclusive))
	require.NoError(t, first.Close())
	require.Nil(t, tryClaim(other))
	require.NoError(t, tryClaim(exclusive).Close())
	require.NotNil(t, tryClaim(other))
}

func TestQueueIsLongestFirstWithCostsOfMovedAndNewTests(t *testing.T) {
	_, err := parseCosts(measuredCosts)
	require.NoError(t, err)
	costs, err := parseCosts("a TestSame 900.0 s 1.00 CPUs 5 MiB 6 threads\nb TestSame 0.1 s 1.00 CPUs 5 MiB 6 threads\nold TestMoved 800.0 s 2.50 CPUs 7 MiB 8 threads\n")
	require.NoError(t, err)
	short, added, moved, long := &job{packagePath: "b", name: "TestSame"}, &job{packagePath: "a", name: "TestNew"}, &job{packagePath: "new", name: "TestMoved"}, &job{packagePath: "a", name: "TestSame"}
	s := &scheduler{ledger: &ledger{}, costs: costs, runCount: 1}
	s.addJobs([]*job{short, added})
	s.addJobs([]*job{moved, long})
	require.Equal(t, []*job{long, moved, added, short}, s.queue)
	require.Equal(t, cost{800 * time.Second, resources{2.5, 7, 8}}, moved.cost)
	require.Equal(t, defaultCost, added.cost)
}

func TestConfinedJobGetsTheLeastLoadedCPUs(t *testing.T) {
	newExecution := func(load float64, cpus ...int) *execution {
		return &execution{job: &job{cost: cost{resources: resources{CPUs: load}}}, cpus: cpus}
	}
	s := &scheduler{ledger: &ledger{affinity: []int{2, 3, 4, 5, 6, 7}}, running: []*execution{newExecution(2, 2, 3), newExecution(0, 4, 5), newExecution(9)}}
	require.Equal(t, []int{6, 7, 4, 5}, s.selectCPUs(4))
	require.Len(t, s.selectCPUs(8), 6)
	require.Nil(t, s.selectCPUs(0))
}
